#pragma once

#include "metadata/global_state.h"

namespace petal {

// As ChooseSlotCount. Without a count in `request`, it returns a higher one if the slots of the
// filled disk would be so large beside the devices that they lowered the usable capacity.
uint32_t ChooseSlotCountForCluster(const GlobalState& state,
                                   const pb::AdminRequest::CreateDisk& request,
                                   uint32_t copy_count);

}  // namespace petal
