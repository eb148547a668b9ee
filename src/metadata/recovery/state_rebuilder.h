#pragma once

#include <map>

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// The pure rules that reconcile a possibly stale global state with the content of the stores.

// What the operator states about a cluster whose stores ran 0.3.0, which recorded neither.
struct StatedLayout {
  // 0 if not stated.
  size_t device_count = 0;
  std::map<DiskId, uint32_t> slot_counts;
};

// Returns an epoch that the former group cannot have reached.
Epoch ChooseFenceEpoch(const GlobalState& state, const SurveyedStores& stores);

// Brings `state` up to date with `stores`, the result of SelectMembers, which are fenced at
// `fence_epoch`. Every disk gets a new generation, so each segment is sealed before it serves.
// Missing stores are removed for good.
Status RebuildState(GlobalState& state, SurveyedStores stores, Epoch fence_epoch,
                    const StatedLayout& layout);

}  // namespace petal
