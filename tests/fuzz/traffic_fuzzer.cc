// Runs a simulated cluster through one of several episodes, such as a failover or a repair, and
// changes some frames that one role sends. The program's name selects the role, and the first byte
// of the input the episode. No node may crash, and a gateway must not affect another's disk.

#include <fmt/format.h>

#include "fuzz/driver.h"
#include "fuzz/frame_mutator.h"
#include "fuzz/fuzzed_cluster.h"
#include "protocol/geometry.h"
#include "simulation/checker/write_pattern.h"
#include "simulation/environment/simulated_network.h"

namespace petal::fuzz {
namespace {

// After a mutation any step may fail, so no step waits for longer, and results are ignored.
constexpr Duration kStepTimeout = 600ms;

class Episode {
 public:
  Episode(ByteSpan input, const FrameMutator::FrameCounts& expected_counts)
      : mutator_(input, expected_counts) {
    network_.GetOptions().filter_output = [this](const std::string& host, std::string& bytes) {
      return mutator_.FilterFrames(bytes,
                                   !sender_prefix_.empty() && host.starts_with(sender_prefix_));
    };
    cluster_.emplace(simulation_, GetClusterConfig());
    CreateDisks(simulation_, *cluster_);
    const auto disk = cluster_->CallAdmin("show_disk", "name: 'disk-0'").value().disks(0);
    for (StorageNode& node : cluster_->GetStorageNodes()) {
      if (node.GetName() == disk.segments(0).replicas(0).server()) left_ = &node;
      if (node.GetName() == disk.segments(0).replicas(1).server()) right_ = &node;
    }
  }

  // Returns the counts of the frames that could have been changed.
  FrameMutator::FrameCounts Run(void (Episode::*run_steps)()) {
    const pb::Role role = GetFuzzedRole();
    const DriveBlock expected_block = ReadBlockOfOtherDisk();
    sender_prefix_ = role == pb::ROLE_GATEWAY   ? "gateway-0"
                     : role == pb::ROLE_STORAGE ? "storage"
                                                : "metadata";
    (this->*run_steps)();
    sender_prefix_.clear();
    network_.Heal();
    for (SimulatedNode* node : cluster_->ListNodes()) node->Start();
    simulation_.RunFor(kStepTimeout);
    RunRequests();
    if (role == pb::ROLE_GATEWAY) {
      CheckOtherDisk(*cluster_);
      PETAL_CHECK(ReadBlockOfOtherDisk() == expected_block);
    }
    return mutator_.GetFrameCounts();
  }

  void UseSnapshots() {
    RunRequests();
    CallAdmin("create_snapshot", "disk: 'disk-0' snapshot: 'second'");
    CallAdmin("attach_disk", "name: 'disk-0@second' gateway: 'gateway-0'");
    RunRequest({RequestKind::kRead}, "disk-0@second");
    RunRequest({RequestKind::kGetExtents}, "disk-0@second");
    CallAdmin("delete_snapshot", "disk: 'disk-0' snapshot: 'snapshot'");
    CallAdmin("resize_disk", fmt::format("name: 'disk-0' size_bytes: {}", 2 * kDiskSize));
    CallAdmin("limit_disk", "name: 'disk-0' iops: 1000 bytes_per_second: 10000000");
    RunRequests();
    CallAdmin("scrub_disk", "name: 'disk-0'");
    CallAdmin("measure_load", "duration_ms: 100 max_row_count: 4");
    CallAdmin("get_status");
    CallAdmin("list_servers");
  }

  void RestartServer() {
    right_->Kill();
    RunRequests();
    right_->Start();
    simulation_.RunFor(kStepTimeout);
    RunRequests();
  }

  void MergeFromSpare() {
    right_->Kill();
    RunRequests();
    left_->Kill();
    simulation_.RunFor(50ms);
    right_->Start();
    simulation_.RunFor(kStepTimeout);
    RunRequests();
  }

  void RestartBothReplicas() {
    WriteToOneReplica();
    GetGateway().PowerOff();
    left_->Kill();
    right_->Kill();
    for (SimulatedNode* node : cluster_->ListNodes()) node->Start();
    simulation_.RunFor(kStepTimeout);
    RunRequests();
  }

  void RestartOwner() {
    WriteToOneReplica();
    GetGateway().Kill();
    GetGateway().Start();
    simulation_.RunFor(kStepTimeout);
    RunRequests();
  }

  void MoveOwnership() {
    CallAdmin("attach_disk", "name: 'disk-0' gateway: 'gateway-1' shared: true");
    RunRequest({RequestKind::kWrite}, "disk-0", 1);
    RunRequests();
    CallAdmin("attach_disk", "name: 'disk-0' gateway: 'gateway-1' force: true");
    CallAdmin("detach_disk", "name: 'disk-0' gateway: 'gateway-1'");
    CallAdmin("create_snapshot", "disk: 'disk-0' snapshot: 'second'");
    CallAdmin("attach_disk", "name: 'disk-0' gateway: 'gateway-0'");
    RunRequests();
  }

  void DrainServer() {
    RunRequests();
    CallAdmin("drain_server", fmt::format("name: '{}'", right_->GetName()));
    simulation_.RunFor(3 * kStepTimeout);
    RunRequests();
  }

  void WipeServer() {
    RunRequests();
    right_->Kill();
    right_->Wipe();
    right_->Start();
    simulation_.RunFor(3 * kStepTimeout);
  }

  void RelayAndPause() {
    network_.Partition({GetGateway().GetName()}, {right_->GetName()});
    RunRequests();
    network_.Heal();
    left_->Pause();
    RunRequests();
  }

  void RestartLeader() {
    cluster_->GetMetadataNodes()[0].Kill();
    cluster_->GetMetadataNodes()[0].Start();
    simulation_.RunFor(3 * kStepTimeout);
    CallAdmin("get_status");
    if (StorageServer* server = right_->GetServer()) server->HandOver([] {});
    RunRequests();
  }

  void RepairDamagedBlock() {
    DriveBlock block;
    FillWritePattern(/*id=*/1, /*offset=*/0, block);
    SimulatedDrive& drive = *right_->GetDrives().front();
    for (const auto& [index, content] : drive.CopyImage()) {
      if (*content == block) drive.FlipBit(index * kBlockSize);
    }
    for (int count = 0; count < 2; ++count) RunRequest({RequestKind::kRead});
    CallAdmin("scrub_disk", "name: 'disk-0'");
    left_->GetDrives().front()->GetOptions().write_error_probability = 1;
    RunRequests();
    left_->GetDrives().front()->GetOptions().write_error_probability = 0;
  }

  // The fair scheduler queues the requests of disk-0.
  void SaturateDevices() {
    for (StorageNode& node : cluster_->GetStorageNodes()) {
      node.GetDrives().front()->GetOptions() = {.min_latency = 30ms, .max_latency = 30ms};
    }
    for (int round = 0; round < 3; ++round) {
      GetGateway(1).SubmitRequest("disk-1", {RequestKind::kWrite, kBlockSize});
      for (uint64_t index = 0; index < 64; ++index) {
        GetGateway().SubmitRequest("disk-0", {RequestKind::kWriteZeroes, index * kBlockSize});
      }
      RunRequest({RequestKind::kWrite, kStripeSize, 16 * kBlockSize});
    }
    for (StorageNode& node : cluster_->GetStorageNodes()) {
      node.GetDrives().front()->GetOptions() = {};
    }
  }

 private:
  GatewayNode& GetGateway(size_t index = 0) { return cluster_->GetGatewayNodes()[index]; }

  DriveBlock ReadBlockOfOtherDisk() {
    DriveBlock block{};
    std::optional<Status> result;
    GetGateway(1).ListDisks().back()->Read(0, block,
                                           [&](const Status& status) { result = status; });
    PETAL_CHECK(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
    RequireOk(*result);
    return block;
  }

  void CallAdmin(const std::string& action, const std::string& fields = "") {
    cluster_->CallAdmin(action, fields, kStepTimeout).IgnoreError();
  }

  void RunRequest(const DiskRequest& request, const std::string& name = "disk-0",
                  size_t gateway_index = 0, Duration timeout = kStepTimeout) {
    cluster_->RunRequest(GetGateway(gateway_index), name, request, timeout).IgnoreError();
  }

  void RunRequests() {
    GetGateway().SubmitRequest("disk-0", {RequestKind::kWrite, kBlockSize, 3 * kBlockSize});
    GetGateway().SubmitRequest("disk-0", {RequestKind::kWrite, kStripeSize - 512, 1024});
    GetGateway().SubmitRequest("disk-0", {RequestKind::kWriteZeroes, 2 * kBlockSize});
    GetGateway().SubmitRequest("disk-0", {RequestKind::kGetExtents, 0, kDiskSize});
    RunRequest({RequestKind::kRead, 0, 4 * kBlockSize});
  }

  void WriteToOneReplica() {
    network_.BlockLink(GetGateway().GetName(), right_->GetName());
    GetGateway().SubmitRequest("disk-0", {RequestKind::kWriteZeroes, 4 * kBlockSize});
    RunRequest({RequestKind::kWrite, 0, 2 * kBlockSize}, "disk-0", 0, 10ms);
    network_.ResetConnections(GetGateway().GetName());
    network_.Heal();
  }

  FrameMutator mutator_;
  // Of the hosts whose frames are changed; empty for none.
  std::string sender_prefix_;
  Simulation simulation_{1};
  SimulatedNetwork& network_ = simulation_.GetNetwork();
  std::optional<SimulatedCluster> cluster_;
  // The servers of disk-0.
  StorageNode* left_ = nullptr;
  StorageNode* right_ = nullptr;
};

constexpr std::array kEpisodes = {
    &Episode::UseSnapshots,  &Episode::RestartServer,      &Episode::MergeFromSpare,
    &Episode::RestartOwner,  &Episode::MoveOwnership,      &Episode::RestartBothReplicas,
    &Episode::DrainServer,   &Episode::WipeServer,         &Episode::RelayAndPause,
    &Episode::RestartLeader, &Episode::RepairDamagedBlock, &Episode::SaturateDevices,
};

}  // namespace

std::vector<std::string> GenerateSeeds() {
  std::vector<std::string> seeds =
      GenerateRandomSeeds(2 * kEpisodes.size(), 1 + 3 * FrameMutator::kMutationSize);
  for (size_t index = 0; index < seeds.size(); ++index) seeds[index][0] = static_cast<char>(index);
  return seeds;
}

void RunInput(ByteSpan input) {
  // More would end most episodes at their first step.
  constexpr size_t kMaxMutationCount = 6;
  static std::array<FrameMutator::FrameCounts, kEpisodes.size()> expected_counts;
  if (input.empty()) return;
  const size_t index = input[0] % kEpisodes.size();
  if (expected_counts[index].empty())
    expected_counts[index] = Episode({}, {}).Run(kEpisodes[index]);
  const size_t size = std::min(input.size() - 1, kMaxMutationCount * FrameMutator::kMutationSize);
  Episode(input.subspan(1, size), expected_counts[index]).Run(kEpisodes[index]);
}

}  // namespace petal::fuzz
