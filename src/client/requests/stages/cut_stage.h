#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "client/requests/stages/stage.h"

namespace petal {

// Assigns writes to layers, and acknowledges them in the order of their layers, so that a snapshot
// contains exactly the writes before its cut.
class CutStage : Stage {
 public:
  // `on_complete` runs when no write below the head layer is left.
  CutStage(const StageContext& context, std::function<void()> on_complete)
      : Stage(context), on_complete_(std::move(on_complete)) {}

  Layer GetHeadLayer() const { return head_layer_; }
  // Counts `request` in the head layer, until FinishInLayerOrder or a Remove method.
  void AddWrite(Request& request) {
    request.layer = head_layer_;
    ++head_write_count_;
  }
  void FinishInLayerOrder(Request& request);
  void RemoveHeadWrite() { --head_write_count_; }
  void RemoveOlderWrite() {
    if (--older_write_count_ == 0) FinishHeldWrites();
  }

  // See RequestPipeline.
  bool BeginCut(Layer layer);
  void BeginGeneration(Layer layer);
  void SetHoldsWrites(bool holds_writes);
  bool IsCutComplete() const { return older_write_count_ == 0; }
  // Returns whether `request` is a write above a cut that still waits for a write below it.
  bool FollowsIncompleteCut(const Request& request) const {
    return !IsCutComplete() && request.IsIssuedWrite() && request.layer == head_layer_;
  }

  bool HoldsWrites() const { return holds_writes_; }
  const std::vector<Request*>& GetHeldWrites() const { return held_writes_; }

  // Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  void RestoreState(const pb::SavedPipeline& saved);

 private:
  void FinishHeldWrites();

  std::function<void()> on_complete_;
  Layer head_layer_ = 0;
  // Issued writes that are not yet durable, in the head layer and below it.
  uint64_t head_write_count_ = 0;
  uint64_t older_write_count_ = 0;
  std::vector<Request*> held_writes_;
  bool holds_writes_ = false;
};

}  // namespace petal
