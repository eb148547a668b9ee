#include "client/group_cut.h"

#include "base/coverage.h"

namespace petal {
namespace {

// For the earlier writes of every disk, perhaps with a failover, and the commit of the reports.
constexpr Duration kMaxHoldTime = 750ms;

}  // namespace

void GroupCut::SetState(State state) {
  state_ = state;
  timer_.Cancel();
  pipeline_.SetHoldsWrites(state == State::kHolding);
}

void GroupCut::ApplyView(const pb::DiskView& view, bool has_begun_cut) {
  const pb::GroupCutPhase phase = view.group_cut_phase();
  if (has_begun_cut || phase == pb::GROUP_CUT_NONE) SetState(State::kExpired);
  if (has_begun_cut && phase == pb::GROUP_CUT_REQUESTED) {
    SetState(State::kHolding);
    timer_.Start(context_.GetTiming().ScaleLeaderTimeout(kMaxHoldTime), [this] {
      MarkCovered("client.group_cut_expired");
      SetState(State::kExpired);
      on_expired_();
    });
  } else if (state_ == State::kHolding && phase == pb::GROUP_CUT_ALL_HELD) {
    MarkCovered("client.group_cut");
    SetState(State::kConfirmed);
  }
}

std::optional<pb::OwnerRequest::Action> GroupCut::ChooseAction(const pb::DiskView& view) const {
  const pb::GroupCutPhase phase = view.group_cut_phase();
  if (phase == pb::GROUP_CUT_COMMITTED) return std::nullopt;
  if (phase != pb::GROUP_CUT_NONE && state_ == State::kExpired)
    return pb::OwnerRequest::ABORT_SNAPSHOT;
  if (phase == pb::GROUP_CUT_HELD || !pipeline_.IsCutComplete()) return std::nullopt;
  return phase == pb::GROUP_CUT_REQUESTED ? pb::OwnerRequest::REPORT_HELD_WRITES
                                          : pb::OwnerRequest::COMMIT_SNAPSHOT;
}

}  // namespace petal
