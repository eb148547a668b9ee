#include "metadata/leader/capacity/capacity_admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/parse.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/leader/membership/replica_admission.h"
#include "protocol/fill_limits.h"

namespace petal {
namespace {

// The devices that the planner may use, and the stores that are down, in maintenance or drained.
struct RemainingDevices {
  double capacity_bytes = 0;
  std::set<ServerId> servers;
  std::set<StoreId> excluded_stores;
};

RemainingDevices FindRemainingDevices(const LeaderContext& context,
                                      const std::set<StoreId>& drained_stores) {
  RemainingDevices remaining{.excluded_stores = drained_stores};
  for (const auto& [id, store] : context.placement.stores) {
    if (!store.is_up || IsStoreDraining(context.state.stores.at(id).record))
      remaining.excluded_stores.insert(id);
    if (store.is_leaving || remaining.excluded_stores.contains(id)) continue;
    remaining.capacity_bytes += static_cast<double>(store.capacity_bytes);
    remaining.servers.insert(store.server);
  }
  return remaining;
}

// `subject` names `stores` in errors.
Status AdmitStoreDrain(LeaderContext& context, const StoreMonitor& monitor,
                       const std::set<StoreId>& stores, const std::string& subject,
                       const char* kind) {
  PETAL_RETURN_IF_ERROR(monitor.CheckKnowsAllStores());
  const RemainingDevices remaining = FindRemainingDevices(context, stores);
  for (const auto& [id, disk] : context.state.disks) {
    if (disk.GetCopyCount() == kMinCopyCount || remaining.servers.size() >= kMaxCopyCount) continue;
    return absl::FailedPreconditionError(
        fmt::format("without {0}, too few servers are left for the three copies of disk \"{1}\"; "
                    "add a {2} first, or run `petal disk set {1} --copies 2`",
                    subject, disk.record.name(), kind));
  }
  const SpaceLedger::Totals& totals = context.space.GetTotals();
  const UsableCapacity capacity =
      ComputeUsableCapacity(context.state, 0, remaining.excluded_stores, totals.mean_copy_count);
  if (totals.data_bytes <=
      std::min(kMaxWriteFill * remaining.capacity_bytes, capacity.usable_bytes)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the other {1}s have no room for the data of {0}; add a {1} first", subject, kind));
}

}  // namespace

Status AdmitDrain(LeaderContext& context, const StoreMonitor& monitor,
                  const pb::ServerRecord& server) {
  if (server.is_draining()) return absl::OkStatus();
  return AdmitStoreDrain(context, monitor, context.state.server_stores.at(server.id()),
                         server.name(), "server");
}

Status AdmitDeviceDrain(LeaderContext& context, const StoreMonitor& monitor,
                        const pb::StoreRecord& device) {
  const std::string subject =
      fmt::format("device {} of {}", device.label(), context.state.GetServerOf(device.id()).name());
  if (!context.state.disks.empty() &&
      FindRemainingDevices(context, {device.id()}).servers.size() < kMinCopyCount) {
    return absl::FailedPreconditionError(fmt::format(
        "without {}, too few servers are left for two copies; add a device first", subject));
  }
  return AdmitStoreDrain(context, monitor, {device.id()}, subject, "device");
}

Status AdmitConversion(LeaderContext& context, const StoreMonitor& monitor,
                       const pb::AdminRequest::SetDisk& request) {
  const GlobalState& state = context.state;
  PETAL_RETURN_IF_ERROR(PrepareSetDisk(state, request).status());
  const DiskState& disk = *state.FindDisk(request.name());
  if (request.copy_count() <= disk.GetCopyCount()) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(monitor.CheckKnowsAllStores());
  const RemainingDevices remaining = FindRemainingDevices(context, {});
  if (remaining.servers.size() < request.copy_count()) {
    return absl::FailedPreconditionError(
        fmt::format("{0} copies need {0} storage servers that are up and not leaving, but the "
                    "cluster has {1}; start or add a server",
                    request.copy_count(), remaining.servers.size()));
  }
  PETAL_RETURN_IF_ERROR(AdmitThirdReplicas(state, disk));
  const std::vector<DiskSize> sizes = context.space.EstimateDiskSizes(disk.record.id());
  const double copy_count = ComputeMeanCopyCount(sizes);
  const double usable_bytes = ComputeUsableCapacity(state, 0, remaining.excluded_stores, copy_count)
                                  .SubtractSlotSlack(sizes);
  if (SumDiskBytes(sizes) <= usable_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("with {} copies of disk \"{}\", the cluster's {} of data would exceed its usable "
                  "capacity of {}; add servers or delete data",
                  request.copy_count(), request.name(),
                  FormatSize(static_cast<uint64_t>(SumDiskBytes(sizes) / copy_count)),
                  FormatSize(static_cast<uint64_t>(usable_bytes / copy_count))));
}

}  // namespace petal
