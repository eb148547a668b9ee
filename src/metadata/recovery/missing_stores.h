#pragma once

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// The stores that may hold data but have not answered, and those that were rolled back.
struct MissingStores {
  std::vector<std::string> descriptions;
  // False if all of them are known to have been removed.
  bool may_hold_data = false;
};

// `device_count` is the operator's count of the cluster's devices, or 0.
MissingStores FindMissingStores(const GlobalState& state, const SurveyedStores& members,
                                size_t device_count);

// Returns the highest store identifier that the cluster is known to have assigned.
StoreId GetLastStoreId(const GlobalState& state, const SurveyedStores& members);

// Returns whether `store` has older data than `record` shows.
bool IsRolledBack(const pb::StoreRecord& record, const SurveyedStore& store);

}  // namespace petal
