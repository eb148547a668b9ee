#pragma once

#include <set>
#include <span>
#include <vector>

#include "storage/repair/record_fetch.h"
#include "storage/replica/change_log.h"

namespace petal {

// Records of the salvaging replica that those of replica number `source` replace. Without a source,
// they become zeros; such a step only frees space early, and precedes the others.
struct SalvageStep {
  std::optional<size_t> source;
  Replacement part;
};

// Returns the steps that give the first of `replicas` the newest version of each of `blocks`, in
// every live layer. They ascend by block. Each batch must include its history and span
// `blocks`. If two replicas differ in a block and either may be the newer one, it omits one whose
// index is in `given_up_indexes` for that block, or else fails with FailedPrecondition.
StatusOr<std::vector<SalvageStep>> PlanSalvageSteps(std::span<const RecordBatch> replicas,
                                                    const LayerSet& live_layers, BlockRange blocks,
                                                    const std::set<size_t>& given_up_indexes);

}  // namespace petal
