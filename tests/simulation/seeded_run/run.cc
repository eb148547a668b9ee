#include "simulation/seeded_run/run.h"

#include <spdlog/spdlog.h>

#include "protocol/geometry.h"

namespace petal {
namespace {

constexpr uint64_t kMaxSegmentCount = 8;

bool SelectAll(const GatewayNode&, const Disk&) { return true; }

bool HasSlowDrive(const StorageNode* node) {
  return std::ranges::any_of(node->GetDrives(), [](SimulatedDrive* drive) {
    return drive->GetOptions().max_latency > DriveOptions().max_latency;
  });
}

// A tenth of the seeds get four equal servers, whose slots move before their expulsion.
RunConfig UseFourEqualServers(RunConfig config, uint64_t seed) {
  ClusterConfig& cluster = config.cluster;
  if (seed % 10 != 4 || config.has_small_drives ||
      cluster.cluster.max_feature_level < kFeatureLevelV06) {
    return config;
  }
  config.has_four_equal_servers = true;
  config.three_copy_probability = std::max(config.three_copy_probability, 0.3);
  cluster.storage_count = 4;
  cluster.min_drive_count = cluster.max_drive_count;
  cluster.cluster.timing.expulsion_timeout = 10min;
  return config;
}

// A third of the seeds page their indexes, half of them with a cache that keeps no leaf.
RunConfig ShrinkIndexMemory(RunConfig config, uint64_t seed) {
  if (seed % 3 != 2) return config;
  config.cluster.storage.memory_budget =
      std::make_shared<MemoryBudget>(kTiB, seed % 2 == 0 ? 1 : 256 * kKiB);
  config.cluster.block_store.max_leaf_bytes =
      config.has_small_drives || seed % 5 == 0 ? kBlockSize : 512;
  return config;
}

}  // namespace

Run::Run(uint64_t seed, FeatureLevel feature_level)
    : simulation(seed),
      random(simulation.GetRandom()),
      config(ShrinkIndexMemory(UseFourEqualServers(RunConfig::Draw(random, feature_level), seed),
                               seed)),
      cluster(simulation, config.cluster),
      io_workload(simulation, cluster),
      admin_workload(simulation, cluster),
      faults(simulation, cluster, config.network) {
  if (config.has_small_drives)
    cluster.GetHistory().AllowLackOfSpace([this] { return MeasureHeadroom(); });
}

uint64_t Run::MeasureHeadroom() {
  uint64_t min_headroom = UINT64_MAX;
  for (const StorageNode& node : cluster.GetStorageNodes()) {
    uint64_t& headroom = last_headrooms.try_emplace(&node, UINT64_MAX).first->second;
    // A server with small drives has only one.
    for (const BlockStore* store : node.GetStores()) {
      const StoreUsage usage = store->GetUsage();
      const uint64_t limit = usage.capacity_bytes / 3;
      headroom = limit - std::min(limit, usage.used_bytes);
    }
    min_headroom = std::min(min_headroom, headroom);
  }
  return min_headroom;
}

void Run::StartLoad() {
  io_workload.StartBursts();
  admin_workload.Start();
  simulation.RunFor(random.DrawDuration(0ms, 5ms));
}

void Run::RunForRandomDuration() {
  const Duration maximum = random.DrawOneOf<Duration>({1ms, 20ms, 400ms, 400ms, 2s, 8s});
  simulation.RunFor(random.DrawDuration(0s, maximum));
}

void Run::StartPartialWrites(const StorageNode& skipped) {
  RecordFault("writes that miss a server", skipped.GetName());
  io_workload.StartDenseWrites();
  simulation.RunFor(random.DrawDuration(0ms, 3ms));
  for (const GatewayNode& gateway : cluster.GetGatewayNodes()) {
    simulation.GetNetwork().BlockLink(gateway.GetName(), skipped.GetName());
  }
  simulation.RunFor(random.DrawDuration(0ms, 20ms));
  io_workload.Stop();
}

void Run::StartRepair() {
  StorageNode& node = faults.DrawStorageNode();
  io_workload.StartDenseWrites();
  faults.Crash(node);
  simulation.RunFor(random.DrawDuration(0s, 1s));
  node.Start();
  cluster.WaitForMark("storage.skip_writes", 3s).IgnoreError();
  io_workload.StartDenseWrites();
}

void Run::InjectFaultAtMark(const std::string& name) {
  if (!cluster.WaitForMark(name, 3s).ok()) return;
  simulation.RunFor(random.DrawDuration(0s, random.DrawOneOf({0ms, 1ms, 10ms})));
  RecordFault("at " + name);
  faults.InjectNodeFault(faults.DrawNode());
  RunForRandomDuration();
}

void Run::RunRandomFaults(uint64_t step_count, bool may_crash) {
  for (uint64_t step = 0; step < step_count; ++step) {
    if (step == 0 || random.DrawChance(0.4)) StartLoad();
    faults.InjectOrEndFault(may_crash);
    RunForRandomDuration();
  }
}

Status Run::Stabilize() {
  spdlog::info("stabilizing");
  faults.Heal();
  admin_workload.Stop();
  if (!simulation.RunUntil([&] { return admin_workload.IsIdle(); },
                           SimulatedCluster::kHealthTimeout)) {
    return absl::DeadlineExceededError("an administrative change did not finish after healing");
  }
  PETAL_RETURN_IF_ERROR(admin_workload.GetError());
  // Delayed packets may still cause a failover.
  simulation.RunFor(config.network.max_long_delay);
  PETAL_RETURN_IF_ERROR(cluster.WaitUntilHealthy());
  for (StorageNode* node : faults.ListStorageNodes()) node->MarkCaughtUp();
  for (MetadataNode* node : faults.ListMetadataNodes()) node->MarkCaughtUp();
  // The first request to a disk may start a takeover, and with it a repair.
  PETAL_RETURN_IF_ERROR(CheckProgress());
  return cluster.WaitUntilHealthy();
}

Status Run::CheckProgress(ExportFilter filter, Duration timeout) {
  return SubmitAndWait(filter, timeout, [&](GatewayNode& gateway, const Disk& disk) {
    const uint64_t end = std::min(disk.GetSize(), kMaxSegmentCount * kStripeSize);
    for (uint64_t offset = 0; offset < end; offset += kStripeSize) {
      gateway.SubmitRequest(disk.GetName(), {RequestKind::kRead, offset});
      if (!disk.IsReadOnly()) gateway.SubmitRequest(disk.GetName(), {RequestKind::kWrite, offset});
    }
  });
}

Status Run::CheckProgress() { return CheckProgress(SelectAll); }

Status Run::CheckRedundantProgress(ExportFilter filter) {
  cluster.GetDurabilityChecker().SetRequiredCopyCount(2);
  Status status = CheckProgress(filter);
  cluster.GetDurabilityChecker().SetRequiredCopyCount(1);
  return status;
}

Status Run::CheckRedundantProgress() { return CheckRedundantProgress(SelectAll); }

Status Run::CheckMetadataOutage(const std::set<std::string>& shared_names) {
  RecordFault("outage of all metadata servers");
  for (MetadataNode* node : faults.ListMetadataNodes()) faults.Crash(*node);
  simulation.RunFor(random.DrawDuration(0s, 30s));
  return CheckRedundantProgress(
      [&](const GatewayNode&, const Disk& disk) { return !shared_names.contains(disk.GetName()); });
}

StatusOr<std::set<std::string>> Run::ListSharedDisks() {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, cluster.CallAdmin("list_disks"));
  std::set<std::string> names;
  for (const pb::DiskInfo& disk : listing.disks()) {
    if (disk.attachments_size() > 1) names.insert(disk.name());
  }
  return names;
}

Status Run::DetachExport(const std::string& name,
                         const google::protobuf::RepeatedPtrField<std::string>& gateways) {
  for (const std::string& gateway : gateways) {
    PETAL_RETURN_IF_ERROR(
        cluster.CallAdmin("detach_disk", FormatAttachmentFields(name, gateway)).status());
  }
  return absl::OkStatus();
}

Status Run::AttachEverything() {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, cluster.CallAdmin("list_disks"));
  std::vector<std::string> names;
  for (const pb::DiskInfo& disk : listing.disks()) {
    if (disk.attachments().empty()) names.push_back(disk.name());
    for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
      if (snapshot.attachments().empty()) names.push_back(disk.name() + "@" + snapshot.name());
    }
  }
  for (const std::string& name : names) {
    const GatewayNode& gateway = random.DrawElement(cluster.GetGatewayNodes());
    PETAL_RETURN_IF_ERROR(
        cluster.CallAdmin("attach_disk", FormatAttachmentFields(name, gateway.GetName())).status());
  }
  return absl::OkStatus();
}

Status Run::ReadEverything() {
  return SubmitAndWait(SelectAll, kStallBound, [](GatewayNode& gateway, const Disk& disk) {
    // In stripes, so that one unavailable segment does not hide the others.
    for (uint64_t offset = 0; offset < disk.GetSize(); offset += kStripeSize) {
      const uint64_t length = std::min(kStripeSize, disk.GetSize() - offset);
      gateway.SubmitRequest(disk.GetName(), {RequestKind::kRead, offset, length});
    }
  });
}

Status Run::CompareCopies() {
  io_workload.Stop();
  PETAL_RETURN_IF_ERROR(Stabilize());
  PETAL_RETURN_IF_ERROR(ReadEverything());
  faults.DrawStorageNode().Kill();
  return ReadEverything();
}

Status Run::SubmitAndWait(ExportFilter filter, Duration timeout,
                          absl::FunctionRef<void(GatewayNode&, const Disk&)> submit) {
  std::vector<std::pair<GatewayNode*, RequestId>> requests;
  for (GatewayNode& gateway : cluster.GetGatewayNodes()) {
    for (const auto& disk : gateway.ListDisks()) {
      if (!filter(gateway, *disk)) continue;
      submit(gateway, *disk);
      for (const RequestId id : gateway.ListPendingRequests(disk->GetName())) {
        requests.emplace_back(&gateway, id);
      }
    }
  }
  const auto is_done = [&] {
    while (!requests.empty() && !requests.back().first->IsPending(requests.back().second)) {
      requests.pop_back();
    }
    return requests.empty();
  };
  // Without a spare, and in a sealed change, requests wait for many operations of a slow drive.
  const std::vector<StorageNode*> nodes = faults.ListStorageNodes();
  const bool can_bypass =
      has_single_fault && nodes.size() >= 3 && (!config.has_small_drives || MeasureHeadroom() != 0);
  if (!can_bypass && std::ranges::any_of(nodes, HasSlowDrive))
    timeout = SimulatedCluster::kRequestTimeout;
  if (simulation.RunUntil(is_done, timeout)) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("P4: no answer within {} s to {}", ToSeconds(timeout),
                  cluster.GetHistory().DescribeRequest(requests.back().second)));
}

}  // namespace petal
