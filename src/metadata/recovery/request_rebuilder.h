#pragma once

#include "metadata/recovery/disk_rebuilder.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// Adds the requests that `stores` know to the stale `state`, which must still have its own disks.
// A request whose effect neither `state` nor `disks` shows is marked as undone.
void RebuildRequests(GlobalState& state, const SurveyedStores& stores,
                     const DiskEvidenceMap& disks);

}  // namespace petal
