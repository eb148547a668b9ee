#include "metadata/recovery/lost_history.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "metadata/surveyed_history.h"

namespace petal {
namespace {

// A repeated recovery keeps the histories of the earlier ones.
constexpr size_t kMaxSurveyedHistoryCount = 4;

pb::SurveyedHistory BuildHistory(const GlobalState& state, const SurveyedStores& stores) {
  pb::SurveyedHistory history;
  history.set_first_epoch(std::numeric_limits<Epoch>::max());
  // Epochs alone prove nothing, since old images that have been started issue the lost epochs
  // again.
  std::map<uint64_t, pb::SurveyedHistory::Term> terms;
  const auto add_term = [&](uint64_t id, Epoch first_epoch, Epoch last_epoch) {
    terms[id].set_id(id);
    terms[id].set_last_epoch(std::max(terms[id].last_epoch(), last_epoch));
    if (id != 0) history.set_first_epoch(std::min(history.first_epoch(), first_epoch));
  };
  const auto add_terms = [&](const auto& starts, const pb::EpochStamp& end) {
    Epoch last_epoch = end.epoch();
    history.set_highest_epoch(std::max(history.highest_epoch(), last_epoch));
    add_term(end.term_id(), last_epoch, last_epoch);
    for (auto start = starts.rbegin(); start != starts.rend(); ++start) {
      add_term(start->term_id(), start->epoch(), last_epoch);
      last_epoch = start->epoch() - 1;
    }
  };
  pb::EpochStamp state_end = state.terms.empty() ? pb::EpochStamp() : state.terms.back();
  state_end.set_epoch(state.epoch);
  add_terms(state.terms, state_end);
  for (const auto& [uuid, store] : stores) {
    add_terms(store.hints.terms(), store.description.last_update());
    for (const pb::EpochStamp& term : store.hints.terms()) {
      if (term.term_id() != store.description.last_update().term_id())
        terms[term.term_id()].set_has_ended(true);
    }
    for (const pb::EndedTerm& term : store.inventory.earlier_terms()) {
      add_term(term.id(), term.first_epoch(), term.last_epoch());
      terms[term.id()].set_has_ended(true);
    }
  }
  history.set_has_restarted_store(HasRestartedStore(stores));
  for (const auto& [id, term] : terms) *history.add_terms() = term;
  return history;
}

}  // namespace

Status CheckNoHistoryIsLost(const GlobalState& state, const SurveyedStores& stores,
                            const pb::HistoryPosition& host_position,
                            const std::map<std::string, pb::HistoryPosition>& gateway_positions) {
  const pb::SurveyedHistory history = BuildHistory(state, stores);
  // An earlier recovery has already decided on what precedes it.
  const auto is_comparable = [&](const pb::HistoryPosition& position) {
    return HasInstallation(stores, position.installation_id()) && position.stamp().term_id() != 0 &&
           !IsBeforeRecovery(position.stamp().epoch(), history.highest_epoch());
  };
  std::vector<std::string> witnesses;
  if ((is_comparable(host_position) || state.IsRecoveryRefutedBy(host_position)) &&
      LacksChange(history, host_position)) {
    witnesses.emplace_back("the host of a metadata server");
  }
  // The epoch of a gateway's update can be that of a command which concerns no store.
  for (const auto& [name, position] : gateway_positions) {
    if (is_comparable(position) && LacksUpdate(history, position.stamp()))
      witnesses.push_back(name);
  }
  if (witnesses.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "every device and backup lacks changes that {} has seen, so the devices may be old images; "
      "start every storage server with its latest data, or pass --accept-data-loss",
      JoinDescriptions(std::move(witnesses))));
}

void RecordSurveyedHistory(GlobalState& state, const SurveyedStores& stores,
                           const pb::HistoryPosition& host_position, Epoch fence_epoch) {
  std::vector<pb::SurveyedHistory>& histories = state.surveyed_histories;
  // The devices that have replaced the refuted ones have that change.
  if (state.IsRecoveryRefutedBy(host_position)) histories.clear();
  if (histories.size() >= kMaxSurveyedHistoryCount) histories.erase(histories.begin());
  histories.push_back(BuildHistory(state, stores));
  histories.back().set_fence_epoch(fence_epoch);
}

}  // namespace petal
