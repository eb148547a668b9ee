#pragma once

#include "metadata/global_state.h"
#include "protocol/map.pb.h"

namespace petal {

inline void AddWriteBounds(const DiskState& disk, pb::DiskLayers& message) {
  pb::WriteBounds& bounds = *message.mutable_write_bounds();
  bounds.set_block_count(DivideRoundingUp(disk.record.size_bytes(), kBlockSize));
  bounds.set_slot_count(static_cast<uint32_t>(disk.segments.size()));
  bounds.set_head_layer(disk.record.head_layer());
  bounds.set_has_parent(disk.record.has_parent());
  bounds.set_allows_fill(disk.record.has_flatten());
}

}  // namespace petal
