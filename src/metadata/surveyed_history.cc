#include "metadata/surveyed_history.h"

#include <algorithm>

#include "metadata/recovery/surveyed_store.h"

namespace petal {
namespace {

// Returns null if `history` lacks that term.
const pb::SurveyedHistory::Term* FindTerm(const pb::SurveyedHistory& history, uint64_t term_id) {
  const auto term = std::ranges::find(history.terms(), term_id, &pb::SurveyedHistory::Term::id);
  return term == history.terms().end() ? nullptr : &*term;
}

}  // namespace

bool LacksUpdate(const pb::SurveyedHistory& history, const pb::EpochStamp& stamp) {
  const pb::SurveyedHistory::Term* term = FindTerm(history, stamp.term_id());
  return term == nullptr || (term->has_ended() && term->last_epoch() < stamp.epoch());
}

bool LacksChange(const pb::SurveyedHistory& history, const pb::HistoryPosition& position) {
  // An old image that restored metadata servers have readmitted no longer counts as restarted, but
  // its term has ended.
  if (LacksUpdate(history, position.stamp())) return true;
  const Epoch last_epoch = FindTerm(history, position.stamp().term_id())->last_epoch();
  // Only stores that have kept running can have missed the last changes. The host of a restarted
  // store cannot confirm it, since a copy may have run on another machine.
  return last_epoch < position.stamp().epoch() && history.has_restarted_store();
}

bool RefutesRecovery(const pb::SurveyedHistory& history, const pb::HistoryPosition& position) {
  const Epoch epoch = position.stamp().epoch();
  return epoch >= history.first_epoch() && epoch < history.fence_epoch() &&
         !IsBeforeRecovery(epoch, history.highest_epoch()) && LacksChange(history, position);
}

}  // namespace petal
