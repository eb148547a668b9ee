#include "simulation/seeded_run/admin_workload.h"

#include <fmt/core.h>

#include <array>

#include "base/coverage.h"
#include "runtime/future.h"
#include "simulation/seeded_run/swarm.h"

namespace petal {
namespace {

// These limits keep the data within the drives.
constexpr int kMaxDiskCount = 3;
constexpr int kMaxSnapshotCount = 3;
constexpr uint64_t kMaxDiskSize = 4 * kMiB;

}  // namespace

std::string FormatAttachmentFields(const std::string& export_name, const std::string& gateway) {
  return fmt::format("name: '{}' gateway: '{}'", export_name, gateway);
}

AdminWorkload::AdminWorkload(Simulation& simulation, SimulatedCluster& cluster)
    : random_(simulation.GetRandom()),
      cluster_(cluster),
      timer_process_(simulation, "admin-workload") {
  using enum Change;
  if (random_.DrawChance(0.2)) return;
  changes_ = DrawSwarm(
      random_, std::array{kCreateDisk, kDeleteDisk, kResizeDisk, kLimitDisk, kDetach, kAttachShared,
                          kAttachForce, kCreateSnapshot, kCreateSnapshot, kDeleteSnapshot});
  if (cluster.GetConfig().cluster.max_feature_level < kFeatureLevelV06 || random_.DrawChance(0.4))
    return;
  std::ranges::copy(DrawSwarm(random_, std::array{kCloneDisk, kFlattenDisk, kRenameDisk}),
                    std::back_inserter(changes_));
}

uint32_t AdminWorkload::DrawCopyCount() {
  return three_copy_probability_ > 0 && random_.DrawChance(three_copy_probability_) ? 3 : 2;
}

std::string AdminWorkload::DrawCreateDiskFields() {
  const uint64_t size = random_.DrawBetween(1, 3) * kMiB;
  // Two slots cannot hold three copies.
  const uint64_t slot_count = 2 * random_.DrawBetween(three_copy_probability_ > 0 ? 2 : 1, 4);
  return fmt::format("name: 'disk{}' size_bytes: {} slot_count: {} copy_count: {}",
                     next_name_index_++, size, slot_count, DrawCopyCount());
}

void AdminWorkload::Start() {
  if (changes_.empty()) return;
  remaining_count_ = random_.DrawBelow(6);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunChanges());
}

Task<> AdminWorkload::RunChanges() {
  while (true) {
    const Duration max_delay = random_.DrawOneOf<Duration>({5ms, 300ms, 3s});
    co_await Sleep(timer_process_, random_.DrawDuration(0s, max_delay));
    if (remaining_count_ == 0) break;
    --remaining_count_;
    is_change_pending_ = true;
    const Status status = co_await RunChange();
    error_.Update(status);
    is_change_pending_ = false;
  }
}

Task<Status> AdminWorkload::RunChange() {
  const pb::AdminRequest list_request = MakeAdminRequest("list_disks");
  const auto listing = co_await cluster_.SendAdminRequest(list_request);
  PETAL_CO_RETURN_IF_ERROR(listing.status());
  const std::optional<pb::AdminRequest> request = DrawChange(*listing);
  if (!request.has_value()) co_return absl::OkStatus();
  const auto result = co_await cluster_.SendAdminRequest(*request);
  const std::string& action =
      pb::AdminRequest::descriptor()->FindFieldByNumber(request->action_case())->name();
  MarkCovered(("admin: " + action + (result.ok() ? "" : " failed")).c_str());
  // An owner's crash aborts a snapshot, and too few servers may be up for a new disk.
  if (result.ok() || request->has_create_snapshot() || request->has_create_disk()) {
    co_return absl::OkStatus();
  }
  // A third copy needs three servers that are up, and space.
  const bool lacks_space =
      absl::IsResourceExhausted(result.status()) && cluster_.GetConfig().grows_when_full;
  if (request->set_disk().copy_count() == 3 &&
      (lacks_space || absl::IsFailedPrecondition(result.status()))) {
    co_return absl::OkStatus();
  }
  co_return absl::InternalError(request->ShortDebugString() + ": " + result.status().ToString());
}

std::optional<pb::AdminRequest> AdminWorkload::DrawChange(const pb::AdminResponse& listing) {
  const Change change = random_.DrawElement(changes_);
  if (listing.disks().empty() ||
      (change == Change::kCreateDisk && listing.disks_size() < kMaxDiskCount)) {
    return MakeAdminRequest("create_disk", DrawCreateDiskFields());
  }
  const pb::DiskInfo& disk = random_.DrawElement(listing.disks());
  const std::string& gateway = random_.DrawElement(cluster_.GetGatewayNodes()).GetName();
  const std::string attach_fields = FormatAttachmentFields(disk.name(), gateway);
  if (disk.attachments().empty() && change != Change::kRenameDisk && random_.DrawChance(0.6)) {
    return MakeAdminRequest("attach_disk", attach_fields);
  }
  if (three_copy_probability_ > 0 && random_.DrawChance(0.2)) {
    return MakeAdminRequest("set_disk",
                            fmt::format("name: '{}' copy_count: {}", disk.name(), DrawCopyCount()));
  }
  switch (change) {
    case Change::kDeleteDisk:
      if (!disk.snapshots().empty()) return DrawSnapshotChange(disk, Change::kDeleteSnapshot);
      if (disk.attachments().empty()) {
        return MakeAdminRequest("delete_disk", fmt::format("name: '{}'", disk.name()));
      }
      [[fallthrough]];
    case Change::kDetach:
      if (disk.attachments().empty()) return std::nullopt;
      return MakeAdminRequest(
          "detach_disk",
          FormatAttachmentFields(disk.name(), random_.DrawElement(disk.attachments())));
    case Change::kLimitDisk:
      return MakeAdminRequest("limit_disk",
                              fmt::format("name: '{}' iops: {} bytes_per_second: {} burst_ms: 5",
                                          disk.name(), random_.DrawOneOf<uint64_t>({200, 5000}),
                                          random_.DrawOneOf<uint64_t>({0, 8 * kMiB})));
    case Change::kResizeDisk:
      if (disk.size_bytes() >= kMaxDiskSize) return std::nullopt;
      return MakeAdminRequest("resize_disk", fmt::format("name: '{}' size_bytes: {}", disk.name(),
                                                         disk.size_bytes() + 100 * kBlockSize));
    case Change::kAttachShared:
    case Change::kAttachForce:
      if (std::ranges::count(disk.attachments(), gateway) != 0) return std::nullopt;
      return MakeAdminRequest(
          "attach_disk",
          attach_fields + (change == Change::kAttachForce ? " force: true" : " shared: true"));
    case Change::kCreateSnapshot:
    case Change::kDeleteSnapshot:
      return DrawSnapshotChange(disk, change);
    case Change::kCloneDisk:
    case Change::kFlattenDisk:
    case Change::kRenameDisk:
      return DrawCloneChange(listing, disk, change);
    case Change::kCreateDisk:
      break;
  }
  return std::nullopt;
}

std::optional<pb::AdminRequest> AdminWorkload::DrawCloneChange(const pb::AdminResponse& listing,
                                                               const pb::DiskInfo& disk,
                                                               Change change) {
  if (change == Change::kRenameDisk) {
    if (!disk.attachments().empty()) {
      return MakeAdminRequest("detach_disk",
                              FormatAttachmentFields(disk.name(), disk.attachments(0)));
    }
    const bool is_in_use =
        !disk.owner().empty() ||
        std::ranges::any_of(disk.snapshots(), &pb::SnapshotInfo::attachments_size);
    if (is_in_use) return std::nullopt;
    return MakeAdminRequest("rename_disk", fmt::format("name: '{}' new_name: 'disk{}'", disk.name(),
                                                       next_name_index_++));
  }
  if (change == Change::kFlattenDisk && !disk.parent().empty()) {
    return MakeAdminRequest("flatten_disk",
                            fmt::format("name: '{}' action: {}", disk.name(),
                                        random_.DrawChance(0.2) ? "CANCEL" : "START"));
  }
  if (disk.snapshots().empty()) return DrawSnapshotChange(disk, Change::kCreateSnapshot);
  if (listing.disks_size() >= kMaxDiskCount) return std::nullopt;
  const uint32_t copy_count = DrawCopyCount();
  return MakeAdminRequest(
      "create_disk",
      fmt::format("name: 'disk{}' parent: '{}@{}' copy_count: {}", next_name_index_++, disk.name(),
                  random_.DrawElement(disk.snapshots()).name(), copy_count));
}

std::optional<pb::AdminRequest> AdminWorkload::DrawSnapshotChange(const pb::DiskInfo& disk,
                                                                  Change change) {
  const auto make_request = [&](const std::string& action, const std::string& snapshot) {
    return MakeAdminRequest(action,
                            fmt::format("disk: '{}' snapshot: '{}'", disk.name(), snapshot));
  };
  if (change == Change::kCreateSnapshot && disk.snapshots_size() < kMaxSnapshotCount &&
      (disk.snapshots().empty() || random_.DrawChance(0.6))) {
    return make_request("create_snapshot", fmt::format("snapshot{}", next_name_index_++));
  }
  if (disk.snapshots().empty()) return std::nullopt;
  const pb::SnapshotInfo& snapshot = random_.DrawElement(disk.snapshots());
  const std::string name = disk.name() + "@" + snapshot.name();
  const bool is_attached = !snapshot.attachments().empty();
  if (change == Change::kDeleteSnapshot && !snapshot.clones().empty()) {
    return MakeAdminRequest("flatten_disk", fmt::format("name: '{}'", snapshot.clones(0)));
  }
  if (change == Change::kDeleteSnapshot) {
    return is_attached ? MakeAdminRequest("detach_disk",
                                          FormatAttachmentFields(name, snapshot.attachments(0)))
                       : make_request("delete_snapshot", snapshot.name());
  }
  if (is_attached) return std::nullopt;
  const GatewayNode& gateway = random_.DrawElement(cluster_.GetGatewayNodes());
  return MakeAdminRequest("attach_disk", FormatAttachmentFields(name, gateway.GetName()));
}

}  // namespace petal
