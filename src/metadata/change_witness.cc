#include "metadata/change_witness.h"

#include <algorithm>

#include "metadata/global_state.h"
#include "protocol/messages.pb.h"

namespace petal {
namespace {

bool LacksPosition(const GlobalState& state, const pb::HistoryPosition& position) {
  return position.installation_id() != 0 && position.installation_id() == state.installation_id &&
         (!state.IsOnHistory(position.stamp()) || state.IsRecoveryRefutedBy(position));
}

}  // namespace

pb::HistoryPosition ChangeWitness::GetPosition() const {
  pb::HistoryPosition position;
  position.set_installation_id(installation_id_);
  position.mutable_stamp()->set_epoch(epoch_);
  position.mutable_stamp()->set_term_id(term_id_);
  return position;
}

bool ChangeWitness::RefutesState(const GlobalState& state) const {
  return LacksPosition(state, GetPosition());
}

void ChangeWitness::RecordCommand(const GlobalState& state) {
  RecordUptime(state.epoch);
  const auto is_changed = [&](const auto& entry) {
    return entry.second.change_epoch == state.epoch;
  };
  if (state.terms.empty() || std::none_of(state.stores.begin(), state.stores.end(), is_changed) ||
      RefutesState(state)) {
    return;
  }
  StorePosition(state.installation_id, state.epoch, state.terms.back().term_id());
}

void ChangeWitness::RecordPeerPosition(const GlobalState& state,
                                       const pb::HistoryPosition& position) {
  if (!LacksPosition(state, position) || RefutesState(state)) return;
  StorePosition(position.installation_id(), position.stamp().epoch(), position.stamp().term_id());
}

void ChangeWitness::StorePosition(uint64_t installation_id, uint64_t epoch, uint64_t term_id) {
  if (installation_id != installation_id_ || term_id != term_id_) installation_id_ = 0;
  epoch_ = epoch;
  term_id_ = term_id;
  installation_id_ = installation_id;
}

}  // namespace petal
