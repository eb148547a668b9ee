#pragma once

#include <gmock/gmock.h>

#include "client/clones/flatten_driver.h"
#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {

// "clone" of "disk@image" is attached to gateway-1. Both disks have two slots, on different
// servers.
class CloneTest : public MirrorScenario {
 protected:
  explicit CloneTest(const ClusterConfig& config = {.storage_count = 6}) : MirrorScenario(config) {}

  // Changes "disk" before its snapshot.
  virtual Status PrepareImage() { return absl::OkStatus(); }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(PrepareImage());
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'image'"));
    ASSERT_OK(WriteDisk());
    ASSERT_OK(CreateClone("disk@image", "clone"));
    homes_ = ListCloneServers("current");
    ASSERT_THAT(homes_, ::testing::Each(::testing::Not(::testing::AnyOf(left_, right_))));
  }

  Status Attach(const std::string& name) {
    return GetStatus(
        cluster_.CallAdmin("attach_disk", "gateway: 'gateway-1' name: '" + name + "'"));
  }
  Status Detach(const std::string& name) {
    return GetStatus(
        cluster_.CallAdmin("detach_disk", "gateway: 'gateway-1' name: '" + name + "'"));
  }
  Status CreateClone(const std::string& parent, const std::string& name) {
    PETAL_RETURN_IF_ERROR(GetStatus(
        cluster_.CallAdmin("create_disk", fmt::format("name: '{}' parent: '{}'", name, parent))));
    return Attach(name);
  }
  Status CreateAttachedSnapshot(const std::string& name, const std::string& disk = "clone") {
    PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin(
        "create_snapshot", fmt::format("disk: '{}' snapshot: '{}'", disk, name))));
    return Attach(disk + "@" + name);
  }
  Status DeleteImage() {
    return GetStatus(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'image'"));
  }
  pb::DiskInfo ShowDisk(const std::string& name = "clone") {
    return cluster_.CallAdmin("show_disk", "name: '" + name + "'").value().disks(0);
  }

  std::vector<StorageNode*> ListCloneServers(const std::string& state) {
    std::vector<StorageNode*> nodes;
    const pb::DiskInfo disk = ShowDisk();
    for (const pb::ReplicaInfo& replica : disk.segments(0).replicas()) {
      if (replica.state() != state) continue;
      nodes.push_back(
          &*std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName));
    }
    return nodes;
  }

  Status Send(const DiskRequest& request, const std::string& name = "clone",
              Duration timeout = SimulatedCluster::kRequestTimeout) {
    return cluster_.RunRequest(GetGateway(1), name, request, timeout);
  }

  // Writes and zeroes whole and partial blocks, which depend on `round`.
  Status ChangeBlocks(uint64_t round, const std::string& name = "clone") {
    const uint64_t offset = round * 5 * kBlockSize;
    PETAL_RETURN_IF_ERROR(Send({RequestKind::kWrite, offset + 100, 7 * kBlockSize}, name));
    PETAL_RETURN_IF_ERROR(
        Send({RequestKind::kWriteZeroes, offset + kBlockSize, 2 * kBlockSize}, name));
    return Send({RequestKind::kWriteZeroes, 3 * offset + kStripeSize - 700, kStripeSize}, name);
  }

  // Reads each export of gateway-1 twice, because the second read uses what the first has learned.
  Status ReadExports() {
    for (const auto& disk : GetGateway(1).ListDisks()) {
      for (const RequestKind kind :
           {RequestKind::kRead, RequestKind::kGetExtents, RequestKind::kRead}) {
        PETAL_RETURN_IF_ERROR(Send({kind, 0, disk->GetSize()}, disk->GetName()));
      }
    }
    return cluster_.CheckSafety();
  }

  // Restarts the gateway too, so that it has forgotten which blocks the clone has.
  Status ReadWithoutEachServer() {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      GetGateway(1).Kill();
      GetGateway(1).Start();
      PETAL_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
      node.PowerOff();
      PETAL_RETURN_IF_ERROR(ReadExports());
      node.Start();
    }
    return cluster_.WaitUntilHealthy();
  }

  Task<> RunFlattenCommand(std::string name) {
    SimulatedProcess& process = cluster_.GetAdminProcess();
    const ClientOptions options{.cluster = cluster_.GetConfig().cluster,
                                .name = fmt::format("flatten-{}", simulation_.GetEventCount())};
    const std::function ignore_progress = [](const pb::DiskInfo&) { return absl::OkStatus(); };
    const auto disk =
        co_await DriveFlatten(process, process.GetNetwork(), options, name, 1h, ignore_progress);
    flatten_result_ = disk.status();
  }
  void StartFlatten(const std::string& name = "clone") {
    flatten_result_ = absl::DeadlineExceededError("the flatten has not finished");
    command_.Spawn(RunFlattenCommand(name));
  }
  Status WaitForFlatten() {
    simulation_.RunUntil([&] { return command_.GetTaskCount() == 0; }, 1min);
    return flatten_result_;
  }
  Status Flatten(const std::string& name = "clone") {
    StartFlatten(name);
    return WaitForFlatten();
  }

  Status RecoverMetadata() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.Kill();
      node.Wipe();
    }
    PETAL_RETURN_IF_ERROR(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes().front(),
                                              {.accepts_data_loss = true}));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(20s);
    return absl::OkStatus();
  }

  std::vector<StorageNode*> homes_;
  Status flatten_result_;
  TaskScope command_;
};

}  // namespace petal
