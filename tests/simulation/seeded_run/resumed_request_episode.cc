// A request reaches one of two replicas, and the gateway fails together with one of them. A
// repeated trim and a resumed flatten must store a second copy of what the survivor already has.

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "protocol/geometry.h"
#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

constexpr char kDisk[] = "resumed";
constexpr char kClone[] = "resumed-clone";
// One stripe for each segment.
constexpr uint64_t kDiskSize = 2 * kStripeSize;

std::vector<const BlockStore*> ListRunningStores(Run& run) {
  std::vector<const BlockStore*> stores;
  for (const StorageNode* node : run.faults.ListStorageNodes())
    std::ranges::copy(node->GetStores(), std::back_inserter(stores));
  return stores;
}

class ResumedRequest {
 public:
  explicit ResumedRequest(Run& run)
      : run_(run), gateway_(run.random.DrawElement(run.cluster.GetGatewayNodes())) {}

  Status CreateDisk();
  Status RepeatTrim();
  Status ResumeFlatten();

 private:
  Version GetReceiverVersion() const;
  // Chooses the two servers of the first segment of `name`, and delays the writes to delayed_node_.
  Status DelayOneReplica(const std::string& name);
  // Waits for a write above start_version_, crashes `crashed_node`, and restarts the gateway.
  Status CrashAfterNextWrite(StorageNode& crashed_node);

  Run& run_;
  GatewayNode& gateway_;
  SegmentId segment_;
  Version start_version_;
  StorageNode* receiver_ = nullptr;
  StorageNode* delayed_node_ = nullptr;
};

Status ResumedRequest::CreateDisk() {
  PETAL_RETURN_IF_ERROR(CreateAttachedDisk(run_, kDisk, gateway_,
                                           fmt::format("size_bytes: {} slot_count: 2", kDiskSize)));
  return run_.cluster.RunRequest(gateway_, kDisk, {RequestKind::kWrite, 0, kDiskSize});
}

Version ResumedRequest::GetReceiverVersion() const {
  Version last;
  for (const BlockStore* store : receiver_->GetStores())
    last = std::max(last, store->GetProgress(segment_).last);
  return last;
}

Status ResumedRequest::DelayOneReplica(const std::string& name) {
  PETAL_RETURN_IF_ERROR(run_.cluster.WaitUntilHealthy());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse details,
                         run_.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", name)));
  segment_ = {details.disks(0).id(), 0};
  PETAL_ASSIGN_OR_RETURN(const auto servers, ListSegmentServers(run_, name));
  const size_t index = run_.random.DrawBelow(2);
  receiver_ = servers.front()[index];
  delayed_node_ = servers.front()[1 - index];
  start_version_ = GetReceiverVersion();
  run_.simulation.GetNetwork().SetLinkLatency(gateway_.GetName(), delayed_node_->GetName(), 15ms);
  return absl::OkStatus();
}

Status ResumedRequest::CrashAfterNextWrite(StorageNode& crashed_node) {
  if (!run_.simulation.RunUntil([&] { return GetReceiverVersion() > start_version_; },
                                Run::kStallBound)) {
    return absl::DeadlineExceededError("no write has reached " + receiver_->GetName());
  }
  run_.simulation.RunFor(run_.random.DrawDuration(0ms, 3ms));
  SimulatedNetwork& network = run_.simulation.GetNetwork();
  network.ResetConnections(gateway_.GetName());
  gateway_.SetProvesExits(run_.random.DrawChance(0.8));
  gateway_.Kill();
  // After a kill, the server is usually bypassed before the takeover.
  run_.random.DrawChance(0.8) ? crashed_node.PowerOff() : crashed_node.Kill();
  network.SetLinkLatency(gateway_.GetName(), delayed_node_->GetName(),
                         run_.config.network.min_latency);
  gateway_.Start();
  if (run_.simulation.RunUntil([&] { return gateway_.IsReady(); }, Run::kStallBound))
    return absl::OkStatus();
  return absl::DeadlineExceededError(gateway_.GetName() + " is not ready after its restart");
}

// F4: the trim survives the loss of the survivor.
Status ResumedRequest::RepeatTrim() {
  RecordFault("trim that is repeated after a crash");
  const DiskRequest trim{RequestKind::kWriteZeroes, run_.random.DrawBelow(8) * kBlockSize,
                         run_.random.DrawBetween(1, 8) * kBlockSize};
  // The survivor's hole stems from the interrupted trim, or precedes a write that it has missed.
  const bool abandons_write = run_.random.DrawChance(0.6);
  if (abandons_write) PETAL_RETURN_IF_ERROR(run_.cluster.RunRequest(gateway_, kDisk, trim));
  PETAL_RETURN_IF_ERROR(DelayOneReplica(kDisk));
  StorageNode& absent_node = abandons_write ? *receiver_ : *delayed_node_;
  StorageNode& survivor = abandons_write ? *delayed_node_ : *receiver_;
  gateway_.SubmitRequest(kDisk,
                         abandons_write ? DiskRequest{RequestKind::kWrite, trim.offset} : trim);
  PETAL_RETURN_IF_ERROR(CrashAfterNextWrite(absent_node));
  PETAL_RETURN_IF_ERROR(run_.cluster.RunRequest(gateway_, kDisk, trim, Run::kStallBound));
  run_.simulation.RunFor(15s);
  run_.faults.Crash(survivor);
  absent_node.Start();
  return run_.cluster.RunRequest(gateway_, kDisk, {RequestKind::kRead, 0, kStripeSize},
                                 Run::kStallBound);
}

// P7: the parent can be deleted as soon as the flatten ends.
Status ResumedRequest::ResumeFlatten() {
  RecordFault("flatten that resumes after a crash");
  PETAL_RETURN_IF_ERROR(
      run_.cluster.CallAdmin("create_snapshot", fmt::format("disk: '{}' snapshot: 'base'", kDisk))
          .status());
  PETAL_RETURN_IF_ERROR(
      CreateAttachedDisk(run_, kClone, gateway_, fmt::format("parent: '{}@base'", kDisk)));
  PETAL_RETURN_IF_ERROR(run_.cluster.RunRequest(gateway_, kClone, {RequestKind::kWrite}));
  PETAL_RETURN_IF_ERROR(DelayOneReplica(kClone));
  // Otherwise the spare's own copy ends before the flatten does.
  SetRepairLatency(run_, 50ms);
  // The crash must not wait for the response, which can arrive after the flatten has ended.
  std::optional<Status> command_status;
  const pb::AdminRequest request =
      MakeAdminRequest("flatten_disk", fmt::format("name: '{}'", kClone));
  const Duration deadline = run_.simulation.GetElapsedTime() + SimulatedCluster::kRequestTimeout;
  const auto start_flatten = [&]() -> Task<> {
    const SimulatedCluster::AdminResult response = co_await run_.cluster.SendAdminRequest(request);
    if (run_.simulation.GetElapsedTime() <= deadline) command_status = response.status();
  };
  TaskScope command;
  command.Spawn(start_flatten());
  PETAL_RETURN_IF_ERROR(CrashAfterNextWrite(*delayed_node_));
  PETAL_RETURN_IF_ERROR(WaitForFlatten(run_, kClone));
  const auto copy_count = std::ranges::count_if(
      ListRunningStores(run_),
      [&](const BlockStore* store) { return store->GetUsedBytes(segment_) >= kStripeSize; });
  SetRepairLatency(run_, run_.config.network.min_latency);
  if (copy_count < 2) {
    return absl::InternalError(
        fmt::format("P7: {} running stores have the data of the flattened {}", copy_count, kClone));
  }
  run_.simulation.RunUntil([&] { return command_status.has_value(); },
                           std::max(deadline - run_.simulation.GetElapsedTime(), Duration::zero()));
  return command_status.value_or(absl::DeadlineExceededError(fmt::format(
      "no response to flatten_disk within {} s", ToSeconds(SimulatedCluster::kRequestTimeout))));
}

}  // namespace

Status RunResumedRequest(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const size_t server_count, CountUsableServers(run));
  if (server_count < 3) return absl::OkStatus();
  ResumedRequest episode(run);
  PETAL_RETURN_IF_ERROR(episode.CreateDisk());
  // During an upgrade, a flatten waits while a segment is degraded.
  const bool can_flatten = run.config.cluster.cluster.max_feature_level >= kFeatureLevelV07;
  return can_flatten && run.random.DrawChance(0.5) ? episode.ResumeFlatten() : episode.RepeatTrim();
}

}  // namespace petal
