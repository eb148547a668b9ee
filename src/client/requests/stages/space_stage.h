#pragma once

#include "client/requests/space_checker.h"
#include "client/requests/stages/stage.h"

namespace petal {

// Admits a write once it has claimed its space, and otherwise decides its result.
class SpaceStage : Stage {
 public:
  explicit SpaceStage(const StageContext& context);

  void ClaimSpace(Request& request);
  void ReleaseClaims(Request& request) { space_checker_.ReleaseClaims(request); }
  // Ends a write that cannot be issued because of its status. It may have been issued before.
  void RefuseWrite(Request& request);
  // Checks a write again, after a part of it was withdrawn from a segment without space.
  void RestartWrite(Request& request);
  // Fails the writes whose checks are in progress.
  void AbortWrites(const Status& status);

  SpaceChecker& GetChecker() { return space_checker_; }

 private:
  void AdmitWrite(Request& request);
  void RefuseUnlessStored(Request& request);

  SpaceChecker space_checker_;
};

}  // namespace petal
