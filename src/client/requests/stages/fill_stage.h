#pragma once

#include "client/requests/stages/stage.h"

namespace petal {

// Builds and sends a kFill request, which copies a parent's data into the blocks that a clone
// lacks.
class FillStage : Stage {
 public:
  using Stage::Stage;

  void PrepareFill(Request& request);
  void IssueFill(Request& request);
  void FinishFill(Request& request);

 private:
  // Builds the payload from the result of a kPrepareFill. Unavailable asks for a later attempt.
  Status CompletePreparation(const Request& request, const Status& status, ByteSpan reply);
};

}  // namespace petal
