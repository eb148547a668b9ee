#pragma once

#include <span>
#include <vector>

#include "storage/change_log.h"
#include "storage/record_fetch.h"

namespace petal {

// Records of the salvaging replica that those of replica number `source` replace. Without a source,
// they become zeros; such a step only frees space early, and precedes the others.
struct SalvageStep {
  std::optional<size_t> source;
  Replacement part;
};

// Returns the steps that give the first of `replicas` the newest version of each of `blocks`, in
// every live layer. They ascend by block. Each batch must include its history and span
// `blocks`. Fails with FailedPrecondition if replicas differ and either may be the newer one.
StatusOr<std::vector<SalvageStep>> PlanSalvageSteps(std::span<const RecordBatch> replicas,
                                                    const LayerSet& live_layers, BlockRange blocks);

}  // namespace petal
