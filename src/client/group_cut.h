#pragma once

#include <functional>
#include <optional>

#include "client/requests/request_pipeline.h"
#include "protocol/messages.pb.h"

namespace petal {

// An owner's part in a snapshot of several disks; see pb::GroupCutPhase. It holds acknowledgements
// only for a bounded time, so a lost leader or a failed peer costs the snapshot, not the disk.
class GroupCut {
 public:
  // `on_expired` runs when the result of ChooseAction changes without a new view.
  GroupCut(ClientContext& context, RequestPipeline& pipeline, std::function<void()> on_expired)
      : context_(context),
        pipeline_(pipeline),
        on_expired_(std::move(on_expired)),
        timer_(context.GetLoop()) {}

  // `has_begun_cut` says that `view` has just moved the pipeline to a new layer.
  void ApplyView(const pb::DiskView& view, bool has_begun_cut);
  // Returns what the owner is to send about the pending snapshot of `view`, of any kind.
  std::optional<pb::OwnerRequest::Action> ChooseAction(const pb::DiskView& view) const;

 private:
  enum class State {
    // Also that of a successor process, which cannot vouch for its predecessor.
    kExpired,
    kHolding,
    // It was still holding when all other owners were.
    kConfirmed,
  };

  void SetState(State state);

  ClientContext& context_;
  RequestPipeline& pipeline_;
  std::function<void()> on_expired_;
  State state_ = State::kExpired;
  Timer timer_;
};

}  // namespace petal
