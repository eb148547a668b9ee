#include "metadata/leader/capacity/space_ledger.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "base/coverage.h"
#include "protocol/fill_limits.h"

namespace petal {
namespace {

// The quota is computed again after this time, or a change by this fraction of the usable capacity.
constexpr Duration kMinQuotaLifetime = 100ms;
constexpr Duration kQuotaLifetimePerStore = 100us;
constexpr double kMaxChangedFraction = 0.001;
// A reservation ends after this time unless a config names its store.
constexpr Duration kActivationTimeout = 1s;
constexpr Duration kTransferLifetime = 10s;
// A third server lowers the usable capacity until all of its devices have registered.
constexpr Duration kCapacityDecreaseDelay = 3s;
// The last report of a store that is down counts for this long.
constexpr Duration kReportLifetime = 10s;
// For this long after a copy of a store that is up starts to lag, writes wait if an upper bound of
// the data leaves no space. After that, the estimate from the disk usages decides.
constexpr Duration kUncertaintyTimeout = 10s;
// The replacements that may be under way together on a device beyond kMaxFill.
constexpr double kMaxReplacementFill = 0.03;

// The spares of several servers can reserve all free space, which they use only as the guests
// overwrite their data. New data may then still take this fraction of a device.
constexpr double kOutageGrowthFill = 0.02;

// From this fraction of the usable capacity on, a move may find no target below kMaxWriteFill.
constexpr double kMinExtendedFraction = 0.8;
// While a store is down, the amount of data is an estimate, which may be this much too low.
constexpr double kEstimateError = 0.005;
// Bounds the quota that a store gets beyond a demand.
constexpr double kMaxSurplusFill = 0.10;

bool HasLaggingCopy(const SegmentConfig& config) {
  return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    return !entry.IsCurrent() && !config.IsExtraReplica(entry.store);
  });
}

// Returns whether more capacity is down than that of the largest server.
bool IsOutageBeyondReserve(const GlobalState& state, const PlacementInput& placement) {
  double down_bytes = 0;
  double largest_server_bytes = 0;
  for (const auto& [server, stores] : state.server_stores) {
    double server_bytes = 0;
    for (const StoreId id : stores) {
      const auto store = placement.stores.find(id);
      if (store == placement.stores.end() || state.stores.at(id).segments.empty()) continue;
      server_bytes += static_cast<double>(store->second.capacity_bytes);
      if (!store->second.is_up) down_bytes += static_cast<double>(store->second.capacity_bytes);
    }
    largest_server_bytes = std::max(largest_server_bytes, server_bytes);
  }
  return down_bytes > largest_server_bytes;
}

double SumWritableBytes(std::span<const DeviceFill> devices) {
  double writable_bytes = 0;
  for (const DeviceFill device : devices) writable_bytes += kMaxWriteFill * device.capacity_bytes;
  return writable_bytes;
}

// `devices` are up, and belong to `server_count` servers. The larger of two servers must not accept
// more while it is alone than the smaller one can copy on its return.
FillQuota GetQuotaWithoutReserve(std::span<const DeviceFill> devices, size_t server_count,
                                 double one_copy_bytes) {
  const double writable_bytes = SumWritableBytes(devices);
  if (server_count != 1 || one_copy_bytes == 0 || writable_bytes < one_copy_bytes + kBlockSize)
    return {.base_fill = kMaxWriteFill};
  return DivideBudget(devices, one_copy_bytes, 0, kMaxWriteFill);
}

}  // namespace

void SpaceLedger::Account::AddReservation(const Reservation& reservation, double sign) {
  reserved_bytes += sign * reservation.bytes;
  if (reservation.is_replacement) replacement_bytes += sign * reservation.bytes;
}

SpaceLedger::SpaceLedger(EventLoop& loop, const GlobalState& state, PlacementInput& placement)
    : loop_(loop), state_(state), placement_(placement) {
  for (const auto& [id, disk] : state.disks) {
    for (uint32_t index = 0; index < disk.segments.size(); ++index) {
      RecordActivation({id, index}, {});
    }
  }
}

const SpaceLedger::Account& SpaceLedger::GetAccount(StoreId store) const {
  static const Account kEmptyAccount;
  const auto account = accounts_.find(store);
  return account == accounts_.end() ? kEmptyAccount : account->second;
}

double SpaceLedger::GetCapacityBytes(StoreId store) const {
  const StoreState* state = state_.FindStore(store);
  return state == nullptr ? 1 : static_cast<double>(state->record.capacity_bytes());
}

void SpaceLedger::RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat) {
  PlacementStore& planned = placement_.stores.at(heartbeat.id());
  planned.used_bytes = heartbeat.used_bytes();
  planned.extra_bytes = std::min(heartbeat.extra_bytes(), heartbeat.used_bytes());
  Account& account = accounts_[heartbeat.id()];
  account.used_bytes = static_cast<double>(heartbeat.used_bytes());
  const auto data_bytes = static_cast<double>(planned.used_bytes - planned.extra_bytes);
  if (!is_outage_beyond_reserve_ || !account.report_time)
    account.data_bytes_before_outage = data_bytes;
  account.report_time = loop_.GetEventTime();
  changed_bytes_ += std::abs(data_bytes - std::exchange(account.data_bytes, data_bytes));
  if (heartbeat.includes_disk_usages()) ForgetDiskUsages(account);
  for (const pb::ServerHeartbeat::DiskUsage& usage : heartbeat.disk_usages()) {
    if (!heartbeat.includes_disk_usages() || usage.replica_count() == 0) continue;
    // Without the missing copies, the mean would underweight the segments that lack them.
    account.disk_usages.push_back({usage.disk(), usage.replica_count() + usage.missing_copy_count(),
                                   usage.used_bytes() + usage.missing_copy_bytes()});
    DiskTotal& total = disk_totals_[usage.disk()];
    total.replica_count += account.disk_usages.back().replica_count;
    total.used_bytes += account.disk_usages.back().used_bytes;
    total.mean_bytes = static_cast<double>(total.used_bytes) / std::max(1U, total.replica_count);
  }
  UpdateReservations(heartbeat.id(), account);
}

void SpaceLedger::ForgetDiskUsages(Account& account) {
  for (const DiskUsage& usage : account.disk_usages) {
    DiskTotal& total = disk_totals_[usage.disk];
    total.replica_count -= usage.replica_count;
    total.used_bytes -= usage.used_bytes;
    if (total.replica_count == 0 && !state_.disks.contains(usage.disk))
      disk_totals_.erase(usage.disk);
  }
  account.disk_usages.clear();
}

double SpaceLedger::EstimateReplicaBytes(DiskId disk) const {
  const auto total = disk_totals_.find(disk);
  return total == disk_totals_.end() ? 0 : total->second.mean_bytes;
}

// A copy without a source makes no progress, and must not keep others from starting.
bool SpaceLedger::IsReplacement(const SegmentConfig& config, const ReplicaEntry& entry) const {
  const auto is_source = [&](const ReplicaEntry& peer) {
    return peer.IsCurrent() && placement_.stores.at(peer.store).is_up;
  };
  return entry.state == ReplicaState::kSyncing && &entry != config.GetExtraReplicas().data() &&
         std::ranges::any_of(config.replicas, is_source);
}

void SpaceLedger::UpdateReservations(StoreId store, Account& account) {
  // A bulk change causes many heartbeats a second, and thousands of reservations.
  constexpr Duration kIntervalPerReservation = 100us;
  // After the loss of a rack, every store of a large cluster has some.
  constexpr Duration kIntervalPerStore = 250us;
  const Time now = loop_.GetEventTime();
  if (now < account.next_update_time) return;
  account.next_update_time =
      now + std::max(kIntervalPerReservation * std::ssize(account.reservations),
                     kIntervalPerStore * std::ssize(state_.stores));
  account.reserved_bytes = account.replacement_bytes = account.spare_bytes = 0;
  for (auto entry = account.reservations.begin(); entry != account.reservations.end();) {
    auto& [id, reservation] = *entry;
    const SegmentRecord* segment = state_.FindSegment(id);
    if (segment != nullptr && segment->config.IsExtraReplica(store)) {
      const ReplicaEntry& replica = *segment->config.FindReplica(store);
      reservation.is_replacement = IsReplacement(segment->config, replica);
      if (replica.state == ReplicaState::kSpare)
        account.spare_bytes += EstimateReplicaBytes(id.disk);
    } else if (loop_.GetTime() - reservation.time > kActivationTimeout) {
      entry = account.reservations.erase(entry);
      continue;
    }
    reservation.bytes = std::ceil(EstimateReplicaBytes(id.disk));
    account.AddReservation(reservation, 1);
    ++entry;
  }
}

void SpaceLedger::Reserve(SegmentId id, StoreId store, bool is_replacement) {
  Account& account = accounts_[store];
  Reservation& reservation = account.reservations[id];
  account.AddReservation(reservation, -1);
  reservation = {std::ceil(EstimateReplicaBytes(id.disk)), is_replacement, loop_.GetEventTime()};
  account.AddReservation(reservation, 1);
}

void SpaceLedger::RecordActivation(SegmentId id, const SegmentConfig& old_config) {
  const SegmentConfig& config = state_.FindSegment(id)->config;
  if (HasLaggingCopy(config)) {
    lagging_segments_.insert(id);
  } else {
    lagging_segments_.erase(id);
  }
  for (const ReplicaEntry& entry : old_config.GetExtraReplicas()) {
    if (config.IsExtraReplica(entry.store)) continue;
    Account& account = accounts_[entry.store];
    const auto reservation = account.reservations.extract(id);
    if (!reservation) continue;
    account.AddReservation(reservation.mapped(), -1);
    // Its next heartbeat reports the replica as one of the segment's copies.
    if (config.FindReplica(entry.store) != nullptr)
      account.data_bytes += reservation.mapped().bytes;
  }
  for (const ReplicaEntry& entry : config.GetExtraReplicas()) {
    Reserve(id, entry.store, IsReplacement(config, entry));
  }
}

double SpaceLedger::PredictFill(StoreId store, DiskId disk) const {
  const Account& account = GetAccount(store);
  const double committed_bytes =
      std::max(account.used_bytes, account.data_bytes + account.reserved_bytes);
  return (committed_bytes + EstimateReplicaBytes(disk)) / GetCapacityBytes(store);
}

bool SpaceLedger::IsOutOfSpace(StoreId store) const {
  return GetAccount(store).used_bytes > kOutOfSpaceFill * GetCapacityBytes(store);
}

bool SpaceLedger::HasSpaceForCopy(SegmentId id, StoreId store) const {
  return GetAccount(store).reservations.contains(id) ||
         PredictFill(store, id.disk) <= kMaxBackgroundRepairFill;
}

bool SpaceLedger::HasSpaceForReservations(StoreId store) const {
  const Account& account = GetAccount(store);
  return std::max(account.used_bytes, account.data_bytes + account.reserved_bytes) <=
         kMaxBackgroundRepairFill * GetCapacityBytes(store);
}

bool SpaceLedger::HasSpaceForReplacement(SegmentId id, StoreId store) const {
  // A copy that stopped halfway would hold space that other copies wait for.
  if (!HasSpaceForCopy(id, store)) return false;
  const Account& account = GetAccount(store);
  const double total_bytes = account.replacement_bytes + EstimateReplicaBytes(id.disk);
  if (!account.reservations.contains(id) && account.replacement_bytes > 0 &&
      total_bytes > kMaxReplacementFill * GetCapacityBytes(store) &&
      PredictFill(store, id.disk) > kMaxFill) {
    MarkCovered("metadata.copy_waits_for_space");
    return false;
  }
  return true;
}

std::vector<DiskSize> SpaceLedger::EstimateDiskSizes(DiskId converted_disk) const {
  std::vector<DiskSize> disks;
  for (const auto& [id, disk] : state_.disks) {
    const uint32_t copy_count = id == converted_disk ? kMaxCopyCount : disk.GetCopyCount();
    const double slot_bytes = copy_count * EstimateReplicaBytes(id);
    disks.push_back(
        {slot_bytes, slot_bytes * static_cast<double>(disk.segments.size()), copy_count});
  }
  return disks;
}

void SpaceLedger::UpdateTotals(double reported_bytes, bool is_complete) {
  std::vector<DiskSize> disks = EstimateDiskSizes();
  const double mean_copy_count = ComputeMeanCopyCount(disks);
  const UsableCapacity capacity = ComputeUsableCapacity(state_, 0, {}, mean_copy_count);
  if (capacity.usable_bytes >= capacity_.usable_bytes ||
      mean_copy_count != capacity_.mean_copy_count || loop_.GetTime() >= capacity_expiry_) {
    capacity_ = capacity;
    capacity_expiry_ = loop_.GetTime() + kCapacityDecreaseDelay;
  }
  // The reports lack the third copies that are still to be made.
  const bool is_exact = is_complete && mean_copy_count == kMinCopyCount;
  totals_ = {capacity_, is_exact ? reported_bytes : std::max(reported_bytes, SumDiskBytes(disks)),
             mean_copy_count};
  const double usable_bytes = capacity_.SubtractSlotSlack(std::move(disks));
  // The slack grows with the data, by at most as much, so the last writes must leave space for it.
  const double slack_growth = std::clamp((usable_bytes - totals_.data_bytes) / 2, 0.0,
                                         capacity_.usable_bytes - usable_bytes);
  totals_.capacity.usable_bytes = usable_bytes - slack_growth;
}

bool SpaceLedger::HasLaggingCopies() {
  // The deletion of a disk activates no config.
  while (!lagging_segments_.empty()) {
    const SegmentRecord* segment = state_.FindSegment(*lagging_segments_.begin());
    if (segment != nullptr && HasLaggingCopy(segment->config)) return true;
    lagging_segments_.erase(lagging_segments_.begin());
  }
  return false;
}

void SpaceLedger::UpdateQuota() {
  const Time now = loop_.GetTime();
  if (now < quota_expiry_ &&
      changed_bytes_ <= kMaxChangedFraction * totals_.capacity.usable_bytes) {
    return;
  }
  changed_bytes_ = 0;
  quota_expiry_ = now + std::max(kMinQuotaLifetime, kQuotaLifetimePerStore *
                                                        static_cast<int64_t>(state_.stores.size()));
  for (auto entry = accounts_.begin(); entry != accounts_.end();) {
    auto& [id, account] = *entry++;
    if (state_.store_boots.contains(id)) continue;
    ForgetDiskUsages(account);
    accounts_.erase(id);
  }
  std::erase_if(transfers_, [&](const auto& entry) { return entry.second.expiry_time < now; });
  std::vector<DeviceFill> devices;
  absl::flat_hash_set<ServerId> up_servers;
  double present_bytes = 1;
  double up_bytes = 0;
  double down_bytes = 0;
  double withheld_total_bytes = 0;
  bool is_complete = true;
  bool has_draining_store = false;
  for (const auto& [id, store] : placement_.stores) {
    Account& account = accounts_[id];
    if (!store.is_up) ForgetDiskUsages(account);
    if (!store.IsEvacuated()) present_bytes += static_cast<double>(store.capacity_bytes);
    if (!store.is_leaving && account.report_time) {
      if (store.is_up) {
        const auto transfer = transfers_.find(id);
        const double withheld_bytes =
            transfer == transfers_.end() ? 0 : transfer->second.withheld_limit_bytes;
        withheld_total_bytes += std::max(0.0, withheld_bytes - account.data_bytes);
        devices.push_back({static_cast<double>(store.capacity_bytes), account.data_bytes});
        up_bytes += account.data_bytes;
        up_servers.insert(store.server);
        continue;
      }
      if (now - *account.report_time < kReportLifetime) down_bytes += account.data_bytes;
    }
    if (state_.stores.at(id).segments.empty()) continue;
    is_complete = false;
    has_draining_store |= store.is_leaving && store.is_up;
  }
  const double reported_bytes = up_bytes + down_bytes;
  const bool has_lagging_copies = is_complete && HasLaggingCopies();
  if (!is_complete || state_.feature_level < kFeatureLevelV06) {
    // The estimate stays in use after an outage, because the upper bound would count the bytes of
    // the sync as new data. A gateway of release 0.5.0 cannot wait for space.
    uncertainty_expiry_ = now;
  } else if (!has_lagging_copies) {
    baseline_bytes_ = reported_bytes;
    uncertainty_expiry_ = now + kUncertaintyTimeout;
  }
  const bool is_uncertain = has_lagging_copies && now < uncertainty_expiry_;
  UpdateTotals(reported_bytes, is_complete && (!has_lagging_copies || is_uncertain));
  min_data_bytes_ = max_data_bytes_ = totals_.data_bytes;
  if (is_uncertain) {
    // In the worst case, only one copy of each new block has been reported.
    const double missed_bytes =
        (std::ceil(totals_.mean_copy_count) - 1) * (reported_bytes - baseline_bytes_);
    min_data_bytes_ = reported_bytes;
    max_data_bytes_ = std::max(
        {totals_.data_bytes, reported_bytes + missed_bytes, SumDiskBytes(EstimateDiskSizes())});
  }
  has_all_reports_ = is_complete;
  is_outage_beyond_reserve_ = IsOutageBeyondReserve(state_, placement_);
  const double usable_bytes = totals_.capacity.usable_bytes;
  const double other_bytes = max_data_bytes_ - up_bytes + withheld_total_bytes;
  // The limit of the smaller of two servers protects the usable capacity only while it is current.
  const bool may_outgrow_peer =
      has_lagging_copies && SumWritableBytes(devices) > capacity_.usable_bytes + kBlockSize;
  if (totals_.capacity.has_server_reserve) {
    quota_ = DivideBudget(devices, usable_bytes, other_bytes, usable_bytes / present_bytes);
  } else if ((has_draining_store || may_outgrow_peer) && up_servers.size() >= kMinCopyCount) {
    // The fill of the devices omits the data that has yet to be copied to them.
    quota_ = DivideBudget(devices, usable_bytes, other_bytes, kMaxWriteFill);
  } else {
    quota_ = GetQuotaWithoutReserve(devices, up_servers.size(), totals_.capacity.one_copy_bytes);
  }
  if (is_outage_beyond_reserve_) LimitCapacityToReservations();
}

void SpaceLedger::LimitCapacityToReservations() {
  double up_capacity_bytes = 0;
  std::optional<double> free_fill;
  for (const auto& [id, store] : placement_.stores) {
    if (!store.is_up || store.is_leaving) continue;
    up_capacity_bytes += GetCapacityBytes(id);
    if (GetAccount(id).reservations.empty()) continue;
    const double free_bytes = std::max(0.0, GetUnreservedBytes(id) - GetAccount(id).data_bytes);
    free_fill = std::min(free_fill.value_or(1), free_bytes / GetCapacityBytes(id));
  }
  if (!free_fill) return;
  totals_.capacity.usable_bytes =
      std::min(totals_.capacity.usable_bytes, totals_.data_bytes + *free_fill * up_capacity_bytes);
}

const SpaceLedger::Totals& SpaceLedger::GetTotals() {
  if (std::exchange(store_count_, state_.stores.size()) != state_.stores.size()) quota_expiry_ = {};
  UpdateQuota();
  return totals_;
}

double SpaceLedger::GetUnreservedBytes(StoreId store) const {
  const Account& account = GetAccount(store);
  const double capacity_bytes = GetCapacityBytes(store);
  double unreserved_bytes = kMaxEvacuationFill * capacity_bytes - account.reserved_bytes;
  if (is_outage_beyond_reserve_) {
    unreserved_bytes =
        std::clamp(account.data_bytes_before_outage + kOutageGrowthFill * capacity_bytes,
                   unreserved_bytes, unreserved_bytes + account.spare_bytes);
  }
  return unreserved_bytes;
}

pb::WriteLimits::Store SpaceLedger::GetWriteLimit(StoreId store) {
  UpdateQuota();
  const Account& account = GetAccount(store);
  const double capacity_bytes = GetCapacityBytes(store);
  pb::WriteLimits::Store limit;
  limit.set_id(store);
  double quota_bytes = quota_.GetLimitBytes({capacity_bytes, account.data_bytes});
  if (const auto transfer = transfers_.find(store); transfer != transfers_.end()) {
    const double granted_bytes = transfer->second.granted_limit_bytes;
    quota_bytes = std::max(quota_bytes, granted_bytes);
    limit.set_has_extended_fill(GetMaxWriteFill() > kMaxWriteFill &&
                                granted_bytes + account.used_bytes - account.data_bytes >
                                    kMaxWriteFill * capacity_bytes);
  }
  limit.set_limit_bytes(
      static_cast<uint64_t>(std::max(0.0, std::min(GetUnreservedBytes(store), quota_bytes))));
  return limit;
}

double SpaceLedger::GetMaxWriteFill() const {
  const bool is_nearly_full =
      totals_.data_bytes >= kMinExtendedFraction * totals_.capacity.usable_bytes;
  return is_nearly_full ? kMaxExtendedWriteFill : kMaxWriteFill;
}

bool SpaceLedger::HasFreeBytes(const Demands& demands, bool includes_uncertain_bytes) {
  const auto get_free_bytes = [&] {
    GetTotals();
    double total_bytes = includes_uncertain_bytes ? max_data_bytes_ : min_data_bytes_;
    for (const auto& [store, byte_count] : demands) total_bytes += byte_count;
    return totals_.capacity.usable_bytes * (has_all_reports_ ? 1 : 1 - kEstimateError) -
           total_bytes;
  };
  // The totals omit `changed_bytes_`, which can decide the answer.
  if (const double free_bytes = get_free_bytes(); std::abs(free_bytes) < changed_bytes_)
    quota_expiry_ = {};
  return get_free_bytes() >= 0;
}

bool SpaceLedger::FitsWriteLimits(const Demands& demands) {
  return std::ranges::all_of(demands, [&](const auto& demand) {
    const pb::WriteLimits::Store limit = GetWriteLimit(demand.first);
    const Account& account = GetAccount(demand.first);
    const double max_fill = limit.has_extended_fill() ? kMaxExtendedWriteFill : kMaxWriteFill;
    return account.data_bytes + demand.second <= static_cast<double>(limit.limit_bytes()) &&
           account.used_bytes + demand.second <= max_fill * GetCapacityBytes(demand.first);
  });
}

double SpaceLedger::GetDeviceFreeBytes(StoreId store) const {
  const Account& account = GetAccount(store);
  return std::min(GetMaxWriteFill() * GetCapacityBytes(store) - account.used_bytes,
                  GetUnreservedBytes(store) - account.data_bytes);
}

void SpaceLedger::WithholdQuota(const Demands& demands) {
  double free_bytes = totals_.capacity.usable_bytes - max_data_bytes_;
  for (const auto& [store, byte_count] : demands) {
    free_bytes -= byte_count;
    transfers_[store].expiry_time = loop_.GetTime() + kTransferLifetime;
  }
  // The surplus saves the next writes a request each.
  const double surplus_bytes =
      std::max(0.0, free_bytes) / 2 / static_cast<double>(transfers_.size());
  for (auto& [store, transfer] : transfers_) {
    const auto demand = demands.find(store);
    transfer.withheld_limit_bytes =
        GetAccount(store).data_bytes + (demand == demands.end() ? 0 : demand->second) +
        std::min(surplus_bytes, kMaxSurplusFill * GetCapacityBytes(store));
    transfer.granted_limit_bytes =
        std::min(transfer.granted_limit_bytes, transfer.withheld_limit_bytes);
  }
  quota_expiry_ = {};
}

void SpaceLedger::GrantQuota() {
  for (auto& [store, transfer] : transfers_)
    transfer.granted_limit_bytes = transfer.withheld_limit_bytes;
}

}  // namespace petal
