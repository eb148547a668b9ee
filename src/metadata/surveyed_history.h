#pragma once

#include "metadata/state.pb.h"

// Compares the position of a witness with the history that a metadata recovery has found.
namespace petal {

// Returns whether `history` lacks the term of `stamp`, or has ended it before that epoch.
bool LacksUpdate(const pb::SurveyedHistory& history, const pb::EpochStamp& stamp);

// Returns whether the stores of `history` can be old images that lack the change at `position`,
// which is that of a ChangeWitness.
bool LacksChange(const pb::SurveyedHistory& history, const pb::HistoryPosition& position);

// As LacksChange, for a host that the recovery has not consulted. `position` can have any age.
bool RefutesRecovery(const pb::SurveyedHistory& history, const pb::HistoryPosition& position);

}  // namespace petal
