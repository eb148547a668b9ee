#include "simulation/scenarios/mirror_scenario.h"

#include "simulation/cluster/stored_writes.h"

namespace petal {

void MirrorScenario::SetUp() {
  ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
  const pb::SegmentInfo segment = DescribeSegment();
  ASSERT_EQ(segment.replicas_size(), cluster_.GetConfig().cluster.default_copy_count);
  left_ = FindStorage(segment.replicas(0).server());
  right_ = FindStorage(segment.replicas(1).server());
}

pb::SegmentInfo MirrorScenario::DescribeSegment() {
  return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).segments(0);
}

StorageNode* MirrorScenario::FindStorage(const std::string& name) {
  return &*std::ranges::find(cluster_.GetStorageNodes(), name, &StorageNode::GetName);
}

StorageNode* MirrorScenario::FindReplica(const std::string& state) {
  const pb::SegmentInfo segment = DescribeSegment();
  for (const pb::ReplicaInfo& replica : segment.replicas()) {
    if (replica.state() == state) return FindStorage(replica.server());
  }
  return nullptr;
}

std::string MirrorScenario::GetState(const StorageNode& node) {
  const pb::SegmentInfo segment = DescribeSegment();
  for (const pb::ReplicaInfo& replica : segment.replicas()) {
    if (replica.server() == node.GetName()) return replica.state();
  }
  return "";
}

size_t MirrorScenario::CountReplicas(const std::string& state) {
  return std::ranges::count(DescribeSegment().replicas(), state, &pb::ReplicaInfo::state);
}

Status MirrorScenario::WaitForState(const StorageNode& node, const std::string& state) {
  const Duration deadline = simulation_.GetElapsedTime() + SimulatedCluster::kHealthTimeout;
  for (; simulation_.GetElapsedTime() < deadline; simulation_.RunFor(100ms)) {
    if (GetState(node) == state) return absl::OkStatus();
  }
  return absl::DeadlineExceededError(node.GetName() + " did not reach the state " + state);
}

const ReplicaProgress& MirrorScenario::GetProgress(const StorageNode& node) {
  PETAL_CHECK(!node.GetStores().empty());
  return node.GetStores().front()->GetProgress({.disk = 1, .index = 0});
}

void MirrorScenario::CorruptBlock(const StorageNode& node, RequestId write, uint64_t offset) {
  CorruptStoredWrite(*node.GetDrives().front(), write, offset);
}

Status MirrorScenario::TakeOffline(StorageNode& node) {
  node.Kill();
  return WaitForState(node, "offline");
}

Status MirrorScenario::WriteToOneReplica(const StorageNode& receiver, const StorageNode& skipped,
                                         const DiskRequest& request) {
  network_.BlockLink(GetGateway(0).GetName(), skipped.GetName());
  const Version start_version = GetProgress(receiver).last;
  const Status status = RunRequest(request, 10ms);
  if (absl::IsDeadlineExceeded(status) && GetProgress(receiver).last > start_version) {
    return absl::OkStatus();
  }
  return absl::InternalError("the write is not pending on " + receiver.GetName() + ": " +
                             status.ToString());
}

void MirrorScenario::CrashOwner() {
  network_.ResetConnections(GetGateway(0).GetName());
  GetGateway(0).PowerOff();
  network_.Heal();
}

Status MirrorScenario::ReadEachCopy(size_t gateway_index, const std::string& name) {
  for (const StorageNode* source : {right_, left_}) {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    PETAL_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != source) node.Kill();
    }
    PETAL_RETURN_IF_ERROR(ReadDisk(gateway_index, name));
  }
  return absl::OkStatus();
}

}  // namespace petal
