#pragma once

#include <vector>

#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/replica_caller.h"

namespace petal {

// Makes sealed replicas copy what they lack from each other, and replaces their reports in an
// attempt's evidence.
class CatchUpStage {
 public:
  CatchUpStage(LeaderContext& context, ReplicaCaller& caller, const RuleRunner& rules,
               AcceptedLosses& losses)
      : context_(context), caller_(caller), rules_(rules), losses_(losses) {}

  // Replays the last writes, and then merges until a replica meets `requirement`.
  Task<> ReplayAndMerge(SealAttempt& attempt, const Requirement& requirement);
  // Runs the steps of PlanTailCopies until one succeeds.
  Task<> CopyTail(SealAttempt& attempt, const Requirement& requirement);
  // Runs the step of PlanTailSync, if there is one.
  Task<> SyncTail(SealAttempt& attempt, const Requirement& requirement);
  // Prepares a merge that continues after the seal. The owner must be sealed.
  Task<> DeferMerge(SealAttempt& attempt);
  // For a recovery, collects the newest version of each block on one replica. Returns whether it
  // did.
  Task<bool> SalvageReplicas(SealAttempt& attempt);

 private:
  Task<> RunSteps(SealAttempt& attempt, std::vector<CatchUpStep> steps);

  LeaderContext& context_;
  ReplicaCaller& caller_;
  const RuleRunner& rules_;
  AcceptedLosses& losses_;
};

}  // namespace petal
