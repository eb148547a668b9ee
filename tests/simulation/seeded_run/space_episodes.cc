#include <fmt/core.h>

#include "base/coverage.h"
#include "protocol/geometry.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// A disk that is larger than all drives together, and is written from its start.
struct Filler {
  GatewayNode* gateway = nullptr;
  std::string name;
  uint64_t size = 0;
  uint64_t written_bytes = 0;
};

// The servers with a device that is up and below the fill limit for new disks.
StatusOr<size_t> CountServersWithSpace(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_servers"));
  return std::ranges::count_if(listing.servers(), [](const pb::ServerInfo& server) {
    return std::ranges::any_of(server.devices(), [](const pb::DeviceInfo& device) {
      return device.state() == "up" && device.used_bytes() * 100 < device.capacity_bytes() * 85;
    });
  });
}

// Snapshots and clones of the other disks can fill the drives first. Only then is a refusal
// correct, and the disk must be created once enough servers are added.
Status CreateFillerDisk(Run& run, const Filler& filler) {
  const int slot_count = run.random.DrawOneOf({4, 32});
  const size_t copy_count = run.admin_workload.DrawCopyCount();
  const std::string fields = fmt::format("name: '{}' size_bytes: {} slot_count: {} copy_count: {}",
                                         filler.name, filler.size, slot_count, copy_count);
  while (true) {
    Status status = run.cluster.CallAdmin("create_disk", fields).status();
    if (!absl::IsFailedPrecondition(status)) return status;
    PETAL_ASSIGN_OR_RETURN(const size_t server_count, CountServersWithSpace(run));
    if (server_count >= copy_count) return status;
    RecordFault("added server", run.cluster.AddStorageNode().GetName());
    PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  }
}

// Creates one for each gateway.
StatusOr<std::vector<Filler>> CreateFillers(Run& run) {
  std::vector<Filler> fillers;
  for (GatewayNode& gateway : run.cluster.GetGatewayNodes()) {
    const Filler& filler = fillers.emplace_back(
        Filler{&gateway, fmt::format("filler{}", run.simulation.GetEventCount()),
               run.config.cluster.drive_size * run.cluster.GetStorageNodes().size()});
    PETAL_RETURN_IF_ERROR(CreateFillerDisk(run, filler));
    PETAL_RETURN_IF_ERROR(
        run.cluster.CallAdmin("attach_disk", FormatAttachmentFields(filler.name, gateway.GetName()))
            .status());
  }
  return fillers;
}

// Every gateway gets a write that fits alone. Together they can exceed a drive's capacity.
Status RaceForSpace(Run& run, std::span<Filler> fillers) {
  RecordFault("race for the last space");
  const ClusterConfig& config = run.config.cluster;
  const uint64_t length =
      config.storage_count * config.drive_size / (config.first_drive_size == 0 ? 4 : 8);
  const auto reply_count = std::make_shared<size_t>(0);
  for (const Filler& filler : fillers) {
    filler.gateway->SubmitRequest(filler.name, {RequestKind::kWrite, 0, length},
                                  [reply_count](const Status&) { ++*reply_count; });
  }
  if (run.simulation.RunUntil([&] { return *reply_count == fillers.size(); },
                              SimulatedCluster::kRequestTimeout)) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError("P4: a write waits for space");
}

Status WriteUntilRefused(Run& run, Filler& filler) {
  const uint64_t length = run.random.DrawOneOf({kStripeSize, kMiB});
  for (; filler.written_bytes < filler.size; filler.written_bytes += length) {
    Status status = run.cluster.RunRequest(*filler.gateway, filler.name,
                                           {RequestKind::kWrite, filler.written_bytes, length});
    if (absl::IsResourceExhausted(status)) return absl::OkStatus();
    if (!status.ok()) return status;
  }
  return absl::InternalError("expected ResourceExhausted on full drives");
}

Status InjectTransientFault(Run& run) {
  run.io_workload.StartBursts();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.faults.InjectNodeFault(run.faults.DrawStorageNode());
  run.RunForRandomDuration();
  run.faults.Heal();
  return run.ReadEverything();
}

// Requires that no write is refused, and that each gets two copies.
Status OverwriteFiller(Run& run, const Filler& filler) {
  run.cluster.GetDurabilityChecker().SetRequiredCopyCount(2);
  const RequestKind kind = run.random.DrawOneOf(
      {RequestKind::kWrite, RequestKind::kWrite, RequestKind::kWriteAllocatedZeroes});
  const uint64_t step = run.random.DrawOneOf({kStripeSize, 8 * kMiB});
  for (uint64_t offset = 0; offset < filler.written_bytes; offset += step) {
    PETAL_RETURN_IF_ERROR(
        run.cluster.RunRequest(*filler.gateway, filler.name,
                               {kind, offset, std::min(step, filler.written_bytes - offset)}));
  }
  run.cluster.GetDurabilityChecker().SetRequiredCopyCount(1);
  return absl::OkStatus();
}

// P4, P7: the other servers take all overwrites, and then all data, of a server that is lost.
Status ReplaceServerOfFullCluster(Run& run, const Filler& filler) {
  StorageNode& node = run.faults.DrawStorageNode();
  RecordFault("loss of a server of a full cluster", node.GetName());
  run.faults.Retire(node);
  PETAL_RETURN_IF_ERROR(OverwriteFiller(run, filler));
  MarkCovered("space.overwritten_during_failure");
  const std::string fields = fmt::format("name: '{}'", node.GetName());
  // Once the server counts as down, the request expels it and stays pending.
  run.simulation.RunFor(1s);
  run.cluster.CallAdmin("remove_server", fields, 1ms).IgnoreError();
  run.InjectFaultAtMark("repair.full_copy");
  run.faults.Heal();
  // The request is refused while the fault makes a segment unavailable.
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.simulation.RunFor(5s);
  const Status removed =
      run.cluster.CallAdmin("remove_server", fields, SimulatedCluster::kHealthTimeout).status();
  if (!absl::IsNotFound(removed)) PETAL_RETURN_IF_ERROR(removed);
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  MarkCovered("space.remirrored_when_full");
  run.cluster.AddStorageNode();
  return absl::OkStatus();
}

// Returns the stored bytes of one copy of `disk`. Its `used_bytes` is extrapolated from the last
// reports, which can omit a replica for 5 s after its sync.
double MeasureStoredBytes(Run& run, const pb::DiskInfo& disk) {
  uint64_t stored_bytes = 0;
  for (const StorageNode* node : run.faults.ListStorageNodes()) {
    for (const BlockStore* store : node->GetStores()) {
      for (const SegmentId segment : store->ListReplicas()) {
        if (segment.disk == disk.id()) stored_bytes += store->GetUsedBytes(segment);
      }
    }
  }
  return static_cast<double>(stored_bytes) / disk.own_copy_count();
}

// Snapshots and clones of the other disks can take all of the usable capacity by themselves.
Status AddServersForOtherDisks(Run& run, std::span<const Filler> fillers) {
  constexpr double kMaxOtherFill = 0.95;
  while (true) {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
    double other_bytes = 0;
    for (const pb::DiskInfo& disk : listing.disks()) {
      if (std::ranges::count(fillers, disk.name(), &Filler::name) == 0)
        other_bytes += MeasureStoredBytes(run, disk);
    }
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, run.cluster.CallAdmin("get_status"));
    if (other_bytes <= kMaxOtherFill * static_cast<double>(response.status().usable_bytes()))
      return absl::OkStatus();
    MarkCovered("space.other_disks_fill_the_cluster");
    run.cluster.AddStorageNode();
    PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  }
}

// Requires that zeroing the fillers makes the drives writable again, and then deletes them.
Status FreeSpace(Run& run, std::span<const Filler> fillers) {
  const size_t server_count = run.cluster.GetStorageNodes().size();
  for (const Filler& filler : fillers) {
    PETAL_RETURN_IF_ERROR(run.cluster.RunRequest(*filler.gateway, filler.name,
                                                 {RequestKind::kWriteZeroes, 0, filler.size}));
  }
  // Otherwise the workload could fill the drives again.
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  if (run.cluster.GetStorageNodes().size() != server_count) {
    return absl::InternalError("the cluster needed another server after its data was zeroed");
  }
  PETAL_RETURN_IF_ERROR(AddServersForOtherDisks(run, fillers));
  for (const Filler& filler : fillers) {
    PETAL_RETURN_IF_ERROR(
        run.cluster.RunRequest(*filler.gateway, filler.name, {RequestKind::kWrite}));
    const std::string attachment = FormatAttachmentFields(filler.name, filler.gateway->GetName());
    PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("detach_disk", attachment).status());
    PETAL_RETURN_IF_ERROR(
        run.cluster.CallAdmin("delete_disk", fmt::format("name: '{}'", filler.name)).status());
  }
  return absl::OkStatus();
}

}  // namespace

Status RunFullDrives(Run& run) {
  if (!run.config.has_small_drives) return absl::OkStatus();
  // The workload would trim blocks of the fillers, whose overwrites would then need new space.
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(std::vector<Filler> fillers, CreateFillers(run));
  PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  const bool loses_server =
      run.config.cluster.storage_count > run.config.GetMaxCopyCount() && run.random.DrawChance(0.8);
  if (!loses_server) PETAL_RETURN_IF_ERROR(RaceForSpace(run, fillers));
  PETAL_RETURN_IF_ERROR(WriteUntilRefused(run, fillers.front()));
  RecordFault("full drives");
  if (loses_server) PETAL_RETURN_IF_ERROR(ReplaceServerOfFullCluster(run, fillers.front()));
  PETAL_RETURN_IF_ERROR(InjectTransientFault(run));
  return FreeSpace(run, fillers);
}

}  // namespace petal
