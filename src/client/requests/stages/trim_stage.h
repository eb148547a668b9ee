#pragma once

#include "client/requests/stages/stage.h"

namespace petal {

// Finds out whether a kZero request changes anything, and where it must hide the data of a clone's
// parent.
class TrimStage : Stage {
 public:
  using Stage::Stage;

  void PrepareTrim(Request& request);

 private:
  bool NeedsHoleQuery(const Request& request) const;
  bool HasSecondCopyOfHoles(const Request& request) const;
  bool HasWrittenAllSegments(const Request& request) const;
  void IssueHoleQuery(Request& request);
  void FinishHoleQuery(Request& request);
  void FindWhiteouts(Request& request);
  void QueryParentData(Request& request, uint32_t segment, BlockRange blocks);
  void FinishWhiteoutQuery(Request& request);
};

}  // namespace petal
