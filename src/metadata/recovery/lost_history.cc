#include "metadata/recovery/lost_history.h"

#include <algorithm>
#include <set>
#include <vector>

namespace petal {

Status CheckNoHistoryIsLost(const GlobalState& state, const SurveyedStores& stores,
                            const pb::HistoryPosition& host_position,
                            const std::map<std::string, pb::HistoryPosition>& gateway_positions) {
  // The highest known epoch of each term. Epochs alone prove nothing, since old images that have
  // been started issue the lost epochs again.
  std::map<uint64_t, Epoch> term_ends;
  Epoch highest_epoch = 0;
  const auto add_history = [&](const auto& terms, const pb::EpochStamp& end) {
    Epoch last_epoch = end.epoch();
    highest_epoch = std::max(highest_epoch, last_epoch);
    term_ends[end.term_id()] = std::max(term_ends[end.term_id()], last_epoch);
    for (auto term = terms.rbegin(); term != terms.rend(); ++term) {
      term_ends[term->term_id()] = std::max(term_ends[term->term_id()], last_epoch);
      last_epoch = term->epoch() - 1;
    }
  };
  pb::EpochStamp state_end = state.terms.empty() ? pb::EpochStamp() : state.terms.back();
  state_end.set_epoch(state.epoch);
  add_history(state.terms, state_end);
  // The terms that a store has left for a later one.
  std::set<uint64_t> ended_terms;
  for (const auto& [uuid, store] : stores) {
    add_history(store.hints.terms(), store.description.last_update());
    for (const pb::EpochStamp& term : store.hints.terms()) {
      if (term.term_id() != store.description.last_update().term_id())
        ended_terms.insert(term.term_id());
    }
    for (const pb::EndedTerm& term : store.inventory.earlier_terms()) {
      term_ends[term.id()] = std::max(term_ends[term.id()], term.last_epoch());
      ended_terms.insert(term.id());
    }
  }
  // An earlier recovery has already decided on what precedes it.
  const auto is_comparable = [&](const pb::EpochStamp& stamp) {
    return stamp.term_id() != 0 && !IsBeforeRecovery(stamp.epoch(), highest_epoch);
  };
  // Unless `needs_last_epoch` is set, a term that has not ended may lack the epoch of `position`.
  const auto is_lost = [&](const pb::HistoryPosition& position, bool needs_last_epoch) {
    const pb::EpochStamp& stamp = position.stamp();
    if (!HasInstallation(stores, position.installation_id()) || !is_comparable(stamp)) return false;
    const auto end = term_ends.find(stamp.term_id());
    return end == term_ends.end() || (end->second < stamp.epoch() &&
                                      (needs_last_epoch || ended_terms.contains(stamp.term_id())));
  };

  std::vector<std::string> witnesses;
  // Stores that have kept running can lack the very last change. An old image that restored
  // metadata servers have readmitted no longer counts as restarted, but its term has ended.
  if (is_lost(host_position, /*needs_last_epoch=*/HasRestartedStore(stores)))
    witnesses.emplace_back("the host of a metadata server");
  // The epoch of a gateway's update can be that of a command which concerns no store.
  for (const auto& [name, position] : gateway_positions) {
    if (is_lost(position, /*needs_last_epoch=*/false)) witnesses.push_back(name);
  }
  if (witnesses.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "every device and backup lacks changes that {} has seen, so the devices may be old images; "
      "start every storage server with its latest data, or pass --accept-data-loss",
      JoinDescriptions(std::move(witnesses))));
}

}  // namespace petal
