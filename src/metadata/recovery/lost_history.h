#pragma once

#include <map>
#include <string>

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// Fails if `stores` can be old images, because the recovering host or a gateway knows of a change
// that neither they nor `state` have. `host_position` is that of a ChangeWitness.
Status CheckNoHistoryIsLost(const GlobalState& state, const SurveyedStores& stores,
                            const pb::HistoryPosition& host_position,
                            const std::map<std::string, pb::HistoryPosition>& gateway_positions);

// Lets the hosts of the other members repeat that check when they join the recovered `state`. Call
// it after the check has passed, and before `state` is rebuilt.
void RecordSurveyedHistory(GlobalState& state, const SurveyedStores& stores,
                           const pb::HistoryPosition& host_position, Epoch fence_epoch);

}  // namespace petal
