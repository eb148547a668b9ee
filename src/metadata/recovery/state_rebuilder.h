#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// The pure rules that reconcile a possibly stale global state with the content of the stores.

// What the operator states about a cluster whose stores ran 0.3.0 or 0.4.0, which did not record
// it.
struct StatedLayout {
  // 0 if not stated.
  size_t device_count = 0;
  std::map<DiskId, uint32_t> slot_counts;
  // Their stores belong to this installation, and have followed no other history.
  std::set<std::string> trusted_servers;
};

// Returns an epoch that the former group cannot have reached.
Epoch ChooseFenceEpoch(const GlobalState& state, const SurveyedStores& stores);

// Brings `state` up to date with `stores`, the result of SelectMembers, which are fenced at
// `fence_epoch`. Every disk gets a new generation, so each segment is sealed before it serves.
// Missing stores are removed for good.
Status RebuildState(GlobalState& state, SurveyedStores stores, Epoch fence_epoch,
                    const StatedLayout& layout, const OwnerReports& owner_reports);

}  // namespace petal
