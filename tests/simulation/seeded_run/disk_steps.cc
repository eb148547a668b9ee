#include "simulation/seeded_run/disk_steps.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "protocol/geometry.h"

namespace petal {

GatewayNode& GetGateway(Run& run, const pb::DiskInfo& disk) {
  return *std::ranges::find(run.cluster.GetGatewayNodes(), disk.attachments(0),
                            &GatewayNode::GetName);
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

bool LacksSpace(const Run& run, const Status& status) {
  return run.config.has_small_drives && absl::IsResourceExhausted(status);
}

bool LacksServers(const Status& status) {
  return absl::StrContains(status.message(), "storage servers that are not leaving");
}

}  // namespace petal
