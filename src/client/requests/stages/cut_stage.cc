#include "client/requests/stages/cut_stage.h"

#include <utility>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"

namespace petal {

void CutStage::FinishInLayerOrder(Request& request) {
  if (request.layer == head_layer_) {
    --head_write_count_;
    if (IsCutComplete() && !holds_writes_) return stages_.ordering.Finish(request);
    // Acknowledging it now would put it before a write that the snapshot contains.
    MarkCovered("client.hold_for_cut");
    return held_writes_.push_back(&request);
  }
  stages_.ordering.Finish(request);
  if (--older_write_count_ == 0) FinishHeldWrites();
}

void CutStage::FinishHeldWrites() {
  for (Request* request : std::exchange(held_writes_, {})) {
    // The snapshot contains the writes that were held for an earlier, aborted cut.
    if (holds_writes_ && request->layer == head_layer_) {
      held_writes_.push_back(request);
    } else {
      stages_.ordering.Finish(*request);
    }
  }
  on_complete_();
}

void CutStage::SetHoldsWrites(bool holds_writes) {
  holds_writes_ = holds_writes;
  if (!held_writes_.empty() && IsCutComplete()) FinishHeldWrites();
}

bool CutStage::BeginCut(Layer layer) {
  if (layer == head_layer_) return false;
  head_layer_ = layer;
  older_write_count_ += std::exchange(head_write_count_, 0);
  return true;
}

void CutStage::BeginGeneration(Layer layer) {
  head_layer_ = layer;
  head_write_count_ += std::exchange(older_write_count_, 0);
  stages_.ordering.GetLock().ForEachRequest([&](Request& request) {
    if (request.IsIssuedWrite()) request.layer = layer;
  });
  FinishHeldWrites();
}

}  // namespace petal
