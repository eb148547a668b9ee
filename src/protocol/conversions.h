#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "protocol/messages.pb.h"
#include "protocol/replica_progress.h"
#include "protocol/segment_config.h"

namespace petal {

// Conversions between protocol structs and their Protocol Buffers form. Decoding accepts any
// message, and returns a value that satisfies the invariants of its type.

pb::SegmentId Encode(SegmentId id);
SegmentId Decode(const pb::SegmentId& message);

pb::Version Encode(Version version);
Version Decode(const pb::Version& message);

pb::SegmentConfig Encode(const SegmentConfig& config);
SegmentConfig Decode(const pb::SegmentConfig& message);

pb::SegmentView Encode(const SegmentView& view);
SegmentView Decode(const pb::SegmentView& message);

pb::Gap Encode(const Gap& gap);
Gap Decode(const pb::Gap& message);

pb::ReplicaProgress Encode(const ReplicaProgress& progress);
ReplicaProgress Decode(const pb::ReplicaProgress& message);

pb::LayerSet Encode(const LayerSet& layers);
LayerSet Decode(const pb::LayerSet& message);

// `ranges` are ascending and disjoint.
pb::Ranges Encode(std::span<const BlockRange> ranges);
std::vector<BlockRange> Decode(const pb::Ranges& message);

pb::Error Encode(const Status& status);
Status Decode(const pb::Error& message);

// As Encode, into an empty `message`, which may be part of an ArenaMessage.
void EncodeInto(SegmentId id, pb::SegmentId& message);
void EncodeInto(Version version, pb::Version& message);
void EncodeInto(const SegmentConfig& config, pb::SegmentConfig& message);
void EncodeInto(const SegmentView& view, pb::SegmentView& message);

}  // namespace petal
