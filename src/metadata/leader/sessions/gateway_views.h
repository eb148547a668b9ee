#pragma once

#include <string>

#include "metadata/global_state.h"

// What a gateway is told about disks and segments. Any thread may call these.
namespace petal {

// Without `is_in_shard`, the gateway thread only reads the disk for its clones.
pb::DiskView BuildDiskView(const GlobalState& state, const DiskState& disk,
                           const std::string& gateway, bool is_in_shard);

void EncodeSignedView(const GlobalState& state, SegmentId id, pb::SegmentView& message);

}  // namespace petal
