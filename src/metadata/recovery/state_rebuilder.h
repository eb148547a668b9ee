#pragma once

#include <map>
#include <string>
#include <vector>

#include "metadata/global_state.h"

namespace petal {

// The pure rules that reconcile a possibly stale global state with the content of the stores.

// A recovery advances the epoch by this much, beyond every epoch that the former group can issue.
inline constexpr Epoch kRecoveryEpochGap = Epoch{1} << 32;

// A store that has answered during a recovery.
struct SurveyedStore {
  // Without `stores`.
  pb::RegisterServer server;
  pb::RegisterServer::Store description;
  pb::RecoveryHints hints;
  // Empty until the store is fenced.
  pb::StoreInventory inventory;
};

// By UUID.
using SurveyedStores = std::map<std::string, SurveyedStore>;

// Describes the stores that may hold data but are not in `stores`, and those that were rolled back.
std::vector<std::string> ListMissingStores(const GlobalState& state, const SurveyedStores& stores);

// Returns an epoch that the former group cannot have reached.
Epoch ChooseFenceEpoch(const GlobalState& state, const SurveyedStores& stores);

// Brings `state` up to date with `stores`, which are fenced at `fence_epoch`. Every disk gets a new
// generation, so each segment is sealed before it serves. Missing stores are removed for good.
Status RebuildState(GlobalState& state, const SurveyedStores& stores, Epoch fence_epoch);

}  // namespace petal
