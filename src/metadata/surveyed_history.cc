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
  // Stores can have missed the last changes if they have kept running, or if their hosts confirm
  // them. A host knows nothing of a copy on another machine, but that copy has registered.
  return last_epoch < position.stamp().epoch() && history.has_restarted_store() &&
         (history.has_unconfirmed_restart() || last_epoch < position.last_incarnation());
}

bool RefutesRecovery(const pb::SurveyedHistory& history, const pb::HistoryPosition& position) {
  const Epoch epoch = position.stamp().epoch();
  return epoch >= history.first_epoch() && epoch < history.fence_epoch() &&
         !IsBeforeRecovery(epoch, history.highest_epoch()) && LacksChange(history, position);
}

}  // namespace petal
