#pragma once

#include "metadata/global_state.h"

namespace petal {

// How a store that asks to register relates to a global state.
enum class StoreRelation {
  kBlank,     // It has never been registered.
  kMember,    // The state lists it, or lets it return.
  kRemoved,   // An operator removed it permanently.
  kUnlisted,  // It has the installation_id of the state, which has no record of it.
  kForeign,   // It belongs to another installation.
  kUnknown,   // kUnlisted or kForeign; the state has no installation_id.
};

StoreRelation ClassifyStore(const GlobalState& state, const pb::RegisterServer::Store& store);

// Returns why a store that was registered elsewhere cannot join; empty for any other store.
std::string GetStoreRefusal(const GlobalState& state, const pb::RegisterServer::Store& store);

// Returns the highest epoch of this installation that the sender of `request` has seen.
Epoch GetWitnessedEpoch(const GlobalState& state, const pb::RegisterServer& request);

// Returns whether a store of this installation in `request` has seen changes that `state` lacks.
bool ProvesStateRollback(const GlobalState& state, const pb::RegisterServer& request);

// The error of a leader that lacks changes which `witness` has seen.
Status MakeRollbackError(const std::string& witness);

// Returns whether host memory has shown a rollback of `store` since its last registration.
bool IsRefutedByHost(const pb::RegisterServer::Store& store);

}  // namespace petal
