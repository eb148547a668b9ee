#include "metadata/usable_capacity.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "protocol/fill_limits.h"

namespace petal {
namespace {

// Bounds the excess that outdated reports of the other devices can admit.
constexpr double kMaxGrowthFill = 0.10;
// This last fraction of the usable bytes is not lent, so that a full cluster's limits are stable.
constexpr double kUnlentFraction = 0.05;
// The mean fill after expulsions beyond the reserve. The rest up to kMaxExtendedWriteFill is for
// uneven devices.
constexpr double kFillWithoutReserve = 0.95;
constexpr int kBisectionCount = 14;

// Returns the bytes that fit with all of their copies on different servers. `capacities` is
// ascending.
double ComputeMirroredBytes(std::span<const double> capacities, double mean_copy_count) {
  if (capacities.size() < kMinCopyCount) return 0;
  // Third copies wait for a third server, and take no space meanwhile.
  const double stored_count = std::min(mean_copy_count, static_cast<double>(capacities.size()));
  double other_bytes = std::accumulate(capacities.begin(), capacities.end(), 0.0);
  double copy_bytes = other_bytes;
  // The `count` largest servers hold at most `count` copies, so the others must hold the rest.
  for (int count = 0; count < stored_count; ++count) {
    copy_bytes = std::min(copy_bytes, other_bytes / (stored_count - count));
    other_bytes -= capacities.rbegin()[count];
  }
  return kMaxWriteFill * (mean_copy_count * copy_bytes);
}

// As ComputeMirroredBytes, after the loss of the largest server and of the fraction
// `second_loss_fraction` of the next one, as far as enough servers remain for all copies.
double ComputeLossTolerantBytes(std::vector<double> capacities, double mean_copy_count,
                                double second_loss_fraction) {
  if (capacities.size() > kMinCopyCount) capacities.pop_back();
  if (capacities.size() > kMaxCopyCount) capacities.back() *= 1 - second_loss_fraction;
  std::ranges::sort(capacities);
  return ComputeMirroredBytes(capacities, mean_copy_count);
}

}  // namespace

double SumDiskBytes(std::span<const DiskSize> disks) {
  double bytes = 0;
  for (const DiskSize disk : disks) bytes += disk.total_bytes;
  return bytes;
}

double ComputeMeanCopyCount(std::span<const DiskSize> disks) {
  double copy_bytes = 0;
  double third_copy_bytes = 0;
  for (const DiskSize disk : disks) {
    const double bytes = std::max(1.0, disk.total_bytes / disk.copy_count);
    copy_bytes += bytes;
    if (disk.copy_count > kMinCopyCount) third_copy_bytes += bytes;
  }
  return kMinCopyCount + third_copy_bytes / std::max(1.0, copy_bytes);
}

UsableCapacity ComputeUsableCapacity(const GlobalState& state, ServerId excluded_server,
                                     const std::set<StoreId>& excluded_stores,
                                     double mean_copy_count) {
  std::vector<double> member_capacities;
  std::vector<double> present_capacities;
  double present_device_count = 0;
  for (const auto& [id, server] : state.servers) {
    if (id == excluded_server || server.is_draining()) continue;
    double member_bytes = 0;
    double present_bytes = 0;
    for (const StoreId store : state.server_stores.at(id)) {
      const pb::StoreRecord& record = state.stores.at(store).record;
      if (record.is_replaced() || excluded_stores.contains(store) ||
          record.drain_state() == pb::StoreRecord::DRAINING_ON_REQUEST)
        continue;
      member_bytes += static_cast<double>(record.capacity_bytes());
      if (record.is_expelled() || IsStoreDraining(record)) continue;
      ++present_device_count;
      present_bytes += static_cast<double>(record.capacity_bytes());
    }
    if (member_bytes > 0) member_capacities.push_back(member_bytes);
    if (present_bytes > 0) present_capacities.push_back(present_bytes);
  }
  std::ranges::sort(member_capacities);
  std::ranges::sort(present_capacities);
  const double member_usable_bytes =
      ComputeLossTolerantBytes(member_capacities, mean_copy_count, mean_copy_count - kMinCopyCount);
  // The last server holds one copy of everything.
  const double present_usable_bytes =
      present_capacities.size() == 1 ? kMaxWriteFill * mean_copy_count * present_capacities.front()
                                     : ComputeMirroredBytes(present_capacities, mean_copy_count);
  UsableCapacity capacity{
      .usable_bytes = std::min(present_usable_bytes * (kFillWithoutReserve / kMaxWriteFill),
                               member_usable_bytes),
      .loss_tolerant_bytes = ComputeLossTolerantBytes(present_capacities, mean_copy_count, 0),
      .one_copy_bytes = member_usable_bytes / mean_copy_count,
      .has_server_reserve = member_capacities.size() >= 3 && present_capacities.size() >= 2,
      .mean_copy_count = mean_copy_count};
  if (capacity.has_server_reserve) {
    capacity.device_count =
        present_device_count * std::min(1.0, capacity.usable_bytes / present_usable_bytes);
  }
  return capacity;
}

double UsableCapacity::SubtractSlotSlack(std::vector<DiskSize> disks) const {
  // With as many devices as copies, each holds all data, however it is divided.
  if (device_count < mean_copy_count + 0.5) return usable_bytes;
  const double margin_bytes = (kMaxEvacuationFill / kMaxWriteFill - 1) * usable_bytes;
  const auto get_max_slack = [&](DiskSize disk) { return (device_count - 1) * disk.slot_bytes; };
  std::erase_if(disks, [&](DiskSize disk) { return get_max_slack(disk) <= margin_bytes; });
  std::ranges::sort(disks, std::greater(), &DiskSize::slot_bytes);
  double slack_bytes = margin_bytes;
  double larger_bytes = 0;
  for (const DiskSize disk : disks) {
    larger_bytes += disk.total_bytes;
    slack_bytes = std::max(slack_bytes, std::min(get_max_slack(disk), larger_bytes));
  }
  return std::max(0.0, usable_bytes - (slack_bytes - margin_bytes));
}

double FillQuota::GetLimitBytes(DeviceFill device) const {
  return std::clamp(device.data_bytes + growth_fill * device.capacity_bytes,
                    base_fill * device.capacity_bytes, kMaxWriteFill * device.capacity_bytes);
}

FillQuota DivideBudget(std::span<const DeviceFill> devices, double usable_bytes, double other_bytes,
                       double max_base_fill) {
  const double budget_bytes = usable_bytes - other_bytes;
  double capacity_bytes = 1;
  double free_bytes = budget_bytes;
  for (const DeviceFill device : devices) {
    capacity_bytes += device.capacity_bytes;
    free_bytes -= device.data_bytes;
  }
  if (free_bytes <= 0) return {.growth_fill = free_bytes / capacity_bytes};
  const double lent_bytes = (free_bytes - kUnlentFraction * usable_bytes) / 2;
  FillQuota quota{.base_fill = std::min(max_base_fill, kMaxWriteFill),
                  .growth_fill = std::clamp(lent_bytes / capacity_bytes, 0.0, kMaxGrowthFill)};
  const auto is_within_budget = [&] {
    double total_bytes = 0;
    for (const DeviceFill device : devices)
      total_bytes += std::max(device.data_bytes, quota.GetLimitBytes(device));
    return total_bytes <= budget_bytes;
  };
  if (is_within_budget()) return quota;
  double step = std::exchange(quota.base_fill, 0);
  for (int count = 0; count < kBisectionCount; ++count) {
    step /= 2;
    quota.base_fill += step;
    if (!is_within_budget()) quota.base_fill -= step;
  }
  return quota;
}

}  // namespace petal
