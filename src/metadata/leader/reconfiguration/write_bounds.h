#pragma once

#include "metadata/global_state.h"
#include "protocol/feature_level.h"
#include "protocol/map.pb.h"

namespace petal {

// Adds nothing while a gateway may be too old to pass newer bounds on to a storage server.
inline void AddWriteBounds(const GlobalState& state, const DiskState& disk,
                           pb::DiskLayers& message) {
  if (state.feature_level < kFeatureLevelV05) return;
  pb::WriteBounds& bounds = *message.mutable_write_bounds();
  bounds.set_block_count(DivideRoundingUp(disk.record.size_bytes(), kBlockSize));
  bounds.set_slot_count(static_cast<uint32_t>(disk.segments.size()));
  bounds.set_head_layer(disk.record.head_layer());
}

}  // namespace petal
