#include "simulation/seeded_run/disk_steps.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "metadata/recovery/backup.h"
#include "protocol/geometry.h"

namespace petal {

GatewayNode& GetGateway(Run& run, const pb::DiskInfo& disk) {
  return *std::ranges::find(run.cluster.GetGatewayNodes(), disk.attachments(0),
                            &GatewayNode::GetName);
}

Status CreateAttachedDisk(Run& run, const std::string& name, const GatewayNode& gateway,
                          const std::string& fields) {
  PETAL_RETURN_IF_ERROR(
      run.cluster.CallAdmin("create_disk", fmt::format("name: '{}' {}", name, fields)).status());
  return run.cluster.CallAdmin("attach_disk", FormatAttachmentFields(name, gateway.GetName()))
      .status();
}

StatusOr<std::vector<std::vector<StorageNode*>>> ListSegmentServers(Run& run,
                                                                    const std::string& name) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse details,
                         run.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", name)));
  std::vector<std::vector<StorageNode*>> servers;
  for (const pb::SegmentInfo& segment : details.disks(0).segments()) {
    servers.emplace_back();
    for (const pb::ReplicaInfo& replica : segment.replicas()) {
      servers.back().push_back(&*std::ranges::find(run.cluster.GetStorageNodes(), replica.server(),
                                                   &StorageNode::GetName));
    }
  }
  return servers;
}

void SetRepairLatency(Run& run, Duration latency) {
  for (const StorageNode& source : run.cluster.GetStorageNodes()) {
    for (const StorageNode& target : run.cluster.GetStorageNodes())
      run.simulation.GetNetwork().SetLinkLatency(source.GetName(), target.GetName(), latency);
  }
}

Status WaitForFlatten(Run& run, const std::string& name) {
  const Duration deadline = run.simulation.GetElapsedTime() + SimulatedCluster::kRequestTimeout;
  for (; run.simulation.GetElapsedTime() < deadline; run.simulation.RunFor(100ms)) {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse details,
                           run.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", name)));
    if (details.disks(0).parent().empty()) return absl::OkStatus();
  }
  return absl::DeadlineExceededError(fmt::format("the flatten of {} did not finish", name));
}

Status ChangeRanges(Run& run, const pb::DiskInfo& disk) {
  GatewayNode& gateway = GetGateway(run, disk);
  for (uint64_t count = run.random.DrawBetween(1, 8); count > 0; --count) {
    const uint64_t unit = run.random.DrawOneOf<uint64_t>({512, kBlockSize});
    const uint64_t max_length = run.random.DrawOneOf(
        {8 * kBlockSize, 2 * kStripeSize, disk.parent().empty() ? disk.size_bytes() : kBlockSize});
    const uint64_t length =
        run.random.DrawBetween(1, std::min(max_length, disk.size_bytes()) / unit) * unit;
    const uint64_t offset = run.random.DrawBetween(0, (disk.size_bytes() - length) / unit) * unit;
    const bool is_zero = run.random.DrawChance(disk.parent().empty() ? 0.15 : 0.5);
    Status status = run.cluster.RunRequest(
        gateway, disk.name(),
        {is_zero ? RequestKind::kWriteZeroes : RequestKind::kWrite, offset, length});
    // The History checks the other errors.
    if (absl::IsDeadlineExceeded(status)) return status;
  }
  return absl::OkStatus();
}

StatusOr<std::string> CreateLoadedSnapshot(Run& run, const pb::DiskInfo& disk) {
  PETAL_RETURN_IF_ERROR(ChangeRanges(run, disk));
  run.io_workload.StartBursts();
  const std::string name = fmt::format("base{}", run.simulation.GetEventCount());
  PETAL_RETURN_IF_ERROR(
      run.cluster
          .CallAdmin("create_snapshot", fmt::format("disk: '{}' snapshot: '{}'", disk.name(), name))
          .status());
  return disk.name() + "@" + name;
}

StatusOr<pb::AdminResponse> ListAttachedDisks(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(run.AttachEverything());
  return run.cluster.CallAdmin("list_disks");
}

StatusOr<size_t> CountUsableServers(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_servers"));
  return std::ranges::count_if(listing.servers(), [](const pb::ServerInfo& server) {
    return std::ranges::count(server.devices(), "up", &pb::DeviceInfo::state) != 0;
  });
}

StatusOr<GlobalState> FetchGlobalState(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, run.cluster.CallAdmin("get_backup"));
  return DecodeBackup(response.backup(), run.cluster.GetConfig().cluster.cluster_id);
}

bool LacksSpace(const Run& run, const Status& status) {
  return run.config.has_small_drives && absl::IsResourceExhausted(status);
}

bool LacksServers(const Status& status) {
  return absl::StrContains(status.message(), "storage servers that are not leaving");
}

}  // namespace petal
