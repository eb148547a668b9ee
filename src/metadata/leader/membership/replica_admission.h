#pragma once

#include "metadata/global_state.h"

namespace petal {

// A replica takes metadata on its device before it is written, and more for each snapshot of its
// disk. The leader admits that metadata up to a fixed share of each device, so that empty disks and
// snapshots leave the capacity to data, also after spares and moves have added replicas.
//
// The functions fail with ResourceExhausted, and name the device and the remedy.

// `ring` is that of a disk that is not in `placement` yet.
Status AdmitDiskReplicas(const GlobalState& state, const PlacementInput& placement,
                         const DiskPlacement& ring);
Status AdmitSnapshot(const GlobalState& state, const DiskState& disk);
// `disk` has two copies.
Status AdmitThirdReplicas(const GlobalState& state, const DiskState& disk);

}  // namespace petal
