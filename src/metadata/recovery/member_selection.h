#pragma once

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// The pure rules that keep the stores and states of other installations out of a recovery.

// Also true if one of them has never had a store.
bool IsSameInstallation(const GlobalState& first, const GlobalState& second);

// Returns the stores that take part in the recovery of `state`. Those of another installation are
// omitted if `is_state_selected`, which means that the operator supplied `state`; otherwise they
// are an error.
StatusOr<SurveyedStores> SelectMembers(const GlobalState& state, const SurveyedStores& stores,
                                       bool is_state_selected);

// Fails if a store uses the disk identifiers of older stores, none of which confirms that it has
// joined. `members` must have their inventories.
Status CheckLaterMembers(const GlobalState& state, const SurveyedStores& members);

// A store without an installation ID may be foreign, and may have recorded too few terms to show a
// fork. Fails unless every such store shares a term with `state`, or every one with the newest
// store. The stores of `trusted_servers` are exempt.
Status CheckCommonHistory(const GlobalState& state, const SurveyedStores& members,
                          const std::set<std::string>& trusted_servers);

}  // namespace petal
