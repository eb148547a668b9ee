#pragma once

#include "metadata/global_state.h"

namespace petal {

// As ChooseSlotCount. Without a count in `request`, it returns a higher one if the slots of the
// filled disk would be so large beside the devices that they lowered the usable capacity.
// `placement` also has the disks whose creation is not yet committed to `state`.
uint32_t ChooseSlotCountForCluster(const GlobalState& state, const PlacementInput& placement,
                                   const pb::AdminRequest::CreateDisk& request,
                                   uint32_t copy_count);

}  // namespace petal
