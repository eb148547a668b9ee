#pragma once

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// Stores that have followed different histories of the global state may use the same generation
// for different data, and a higher generation need not contain the writes of a lower one.
//
// Removes from the inventories each replica whose version would hide the writes of another history.
// Fails unless the remaining replicas provably hold the changes of both histories.
Status ResolveForks(const GlobalState& state, SurveyedStores& members);

}  // namespace petal
