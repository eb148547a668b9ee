#include "metadata/leader/membership/host_refutation.h"

#include <spdlog/spdlog.h>

#include "metadata/rules/store_relation.h"

namespace petal {

Task<> HaltIfRefutedByHost(LeaderContext& context, const ChangeWitness& witness) {
  if (!witness.RefutesState(context.state)) co_return;
  // A deposed leader lacks the changes of its successor.
  const Status status = co_await context.log.ConfirmLeadership();
  if (!status.ok() || !context.log.GetHaltReason().ok() || !witness.RefutesState(context.state))
    co_return;
  context.log.Halt(MakeRollbackError("the host of a metadata server"));
  spdlog::critical("{}", GetMessage(context.log.GetHaltReason()));
}

}  // namespace petal
