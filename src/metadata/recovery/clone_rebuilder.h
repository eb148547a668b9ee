#pragma once

#include "metadata/recovery/disk_rebuilder.h"

namespace petal {

// Call it before the disks are rebuilt. A clone proves that its parent snapshot was finished, also
// if the parent's stores have not heard of that.
void PinParentSnapshots(DiskEvidenceMap& disks);

// Call it after the disks are rebuilt.
void RebuildParentLinks(GlobalState& state);

}  // namespace petal
