#pragma once

#include <optional>

#include "metadata/leader/command_log.h"
#include "metadata/rules/seal_rules.h"

namespace petal {

// The receiver must have been sent the config of `facts`.
void EncodeSeal(SegmentId id, const SegmentFacts& facts, pb::Seal::Segment& seal);

// These return nothing if the node has refused the seal with that `index` in its request.
std::optional<Version> DecodeWatermark(const pb::Response& response, int index);
// Completes `report`, which names the store, its incarnation and the source of a catch-up.
std::optional<ReplicaReport> DecodeReport(const LeaderContext& context,
                                          const pb::Response& response, int index,
                                          ReplicaReport report);

}  // namespace petal
