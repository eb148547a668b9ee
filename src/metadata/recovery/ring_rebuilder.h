#pragma once

#include "metadata/recovery/disk_rebuilder.h"

namespace petal {

// Returns the ring under which most replicas in `evidence` are at home, so that little data moves.
// `planned` is a valid ring of the same size, which supplies the slots of missing stores.
DiskPlacement RebuildRing(const PlacementInput& input, const DiskEvidence& evidence,
                          const DiskPlacement& planned);

}  // namespace petal
