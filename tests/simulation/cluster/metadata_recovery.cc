#include "simulation/cluster/metadata_recovery.h"

#include "base/coverage.h"

namespace petal {
namespace {

Task<> StoreResult(Task<StatusOr<RecoverySummary>> recovery, std::optional<Status>& result,
                   std::vector<std::string>* warnings) {
  const StatusOr<RecoverySummary> summary = co_await recovery;
  result = summary.status();
  if (summary.ok() && warnings != nullptr) *warnings = summary->warnings;
}

}  // namespace

Status RunMetadataRecovery(SimulatedCluster& cluster, MetadataNode& node,
                           const RecoveryOptions& options, std::vector<std::string>* warnings) {
  MarkCovered("simulator.metadata_recovery");
  SimulatedProcess& process = node.GetProcess();
  process.Restart();
  paxos::Storage& open_storage = process.Adopt(node.GetStorage().Open(process));
  MetadataOptions member{.cluster = cluster.GetConfig().cluster,
                         .address = node.GetAddress(),
                         .change_witness = node.GetStorage().GetChangeWitness()};
  member.cluster.max_feature_level = node.GetMaxFeatureLevel();
  std::optional<Status> result;
  process.Emplace<TaskScope>().Spawn(
      StoreResult(RecoverMetadata(process, process.GetNetwork(), open_storage, member, options),
                  result, warnings));
  process.GetSimulation().RunUntil([&] { return result.has_value(); }, 5min);
  node.Kill();
  if (result == absl::OkStatus()) cluster.GetAgreementChecker().ForgetChosenValues();
  return result.value_or(absl::DeadlineExceededError("the recovery did not finish"));
}

}  // namespace petal
