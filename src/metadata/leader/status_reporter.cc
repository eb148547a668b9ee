#include "metadata/leader/status_reporter.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "protocol/fill_limits.h"

namespace petal {
namespace {

constexpr int kMaxListedDiskCount = 100;
constexpr size_t kSegmentsPerIteration = 16384;
constexpr Duration kCountingPause = 20ms;
constexpr size_t kMaxListedProblemCount = 5;

const char* GetHealthName(Health health) {
  constexpr const char* kNames[] = {"ok", "rebalancing", "degraded", "unavailable"};
  return kNames[static_cast<int>(health)];
}

// Adds the first few `problems`, and a count of the rest.
void AddProblems(pb::ClusterStatus& status, const std::vector<std::string>& problems) {
  for (size_t i = 0; i < std::min(problems.size(), kMaxListedProblemCount); ++i) {
    status.add_problems(problems[i]);
  }
  if (problems.size() <= kMaxListedProblemCount) return;
  status.add_problems(fmt::format("{} more like these; `petal server list` shows all.",
                                  problems.size() - kMaxListedProblemCount));
}

// More devices of the present sizes would not relieve the devices that hold these disks.
std::vector<std::string> DescribeOversizedDisks(const GlobalState& state) {
  std::vector<uint64_t> capacities;
  for (const auto& [id, store] : state.placement.stores) {
    if (!store.is_leaving) capacities.push_back(store.capacity_bytes);
  }
  if (capacities.size() < 2) return {};
  // The two copies of a segment need two devices, so the second largest one is the limit.
  std::ranges::nth_element(capacities, capacities.begin() + 1, std::greater());
  const double max_slot_bytes = kMaxOptionalFill * static_cast<double>(capacities[1]);
  std::vector<std::string> problems;
  for (const auto& [id, disk] : state.placement.disks) {
    if (disk.GetSlotBytes() <= max_slot_bytes) continue;
    problems.push_back(
        fmt::format("The slots of disk {} have outgrown the devices. Add larger devices, or delete "
                    "its data or snapshots.",
                    state.disks.at(id).record.name()));
  }
  return problems;
}

}  // namespace

Health StatusReporter::GetSegmentHealth(SegmentId id) const {
  const GlobalState& state = context_.state;
  const SegmentRecord& segment = *state.FindSegment(id);
  ServerId first_server = 0;
  bool has_two_copies = false;
  bool has_source = false;
  for (const ReplicaEntry& entry : segment.config.replicas) {
    if (monitor_.IsDown(entry.store) && entry.state == ReplicaState::kSpare &&
        segment.config.HasMergingReplica()) {
      return Health::kUnavailable;
    }
    if (!entry.IsCurrent() || monitor_.IsDown(entry.store)) continue;
    const StoreBoot& store = state.store_boots.at(entry.store);
    has_source = has_source || entry.incarnation == store.incarnation;
    if (entry.incarnation != store.incarnation || !monitor_.IsUp(entry.store) ||
        reconciler_.IsAvoided(id, entry.store)) {
      continue;
    }
    has_two_copies = has_two_copies || (first_server != 0 && first_server != store.server);
    first_server = store.server;
  }
  if (!has_source) return Health::kUnavailable;
  if (!has_two_copies) return Health::kDegraded;
  return state.IsSettled(id) ? Health::kOk : Health::kRebalancing;
}

Health StatusReporter::GetDiskHealth(const DiskState& disk) const {
  Health health = Health::kOk;
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    health = std::max(health, GetSegmentHealth({disk.record.id(), index}));
  }
  return health;
}

absl::flat_hash_set<DiskId> StatusReporter::ListAffectedDisks() const {
  absl::flat_hash_set<DiskId> affected_disks;
  const SegmentSet& unsettled = reconciler_.GetUnsettledSegments();
  for (auto id = unsettled.FindFrom({}); id; id = unsettled.FindFrom({id->disk + 1, 0})) {
    if (context_.state.disks.contains(id->disk)) affected_disks.insert(id->disk);
  }
  for (const auto& [id, store] : context_.state.stores) {
    if (affected_disks.size() >= context_.state.disks.size()) break;
    if (monitor_.IsUp(id) && !reconciler_.IsMarked(id)) continue;
    for (const SegmentId segment : store.segments) affected_disks.insert(segment.disk);
  }
  return affected_disks;
}

void StatusReporter::ListDisks(pb::AdminResponse& response) const {
  const absl::flat_hash_set<DiskId> affected_disks = ListAffectedDisks();
  for (const auto& [name, id] : context_.state.disk_ids) {
    const DiskState& disk = context_.state.disks.at(id);
    const Health health = affected_disks.contains(id) ? GetDiskHealth(disk) : Health::kOk;
    *response.add_disks() = DescribeDisk(disk, health, false);
  }
  SetUsedBytes(response);
}

pb::DiskInfo StatusReporter::DescribeDisk(const DiskState& disk, bool includes_segments) const {
  return DescribeDisk(disk, GetDiskHealth(disk), includes_segments);
}

pb::DiskInfo StatusReporter::DescribeDisk(const DiskState& disk, Health health,
                                          bool includes_segments) const {
  const GlobalState& state = context_.state;
  const pb::DiskRecord& record = disk.record;
  pb::DiskInfo info;
  info.set_name(record.name());
  info.set_id(record.id());
  info.set_size_bytes(record.size_bytes());
  info.set_health(GetHealthName(health));
  info.set_generation(record.generation());
  info.set_owner(record.owner());
  *info.mutable_limits() = record.limits();
  *info.mutable_attachments() = record.attachments();
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    if (snapshot.is_pending()) continue;
    pb::SnapshotInfo& description = *info.add_snapshots();
    description.set_name(snapshot.name());
    description.set_size_bytes(snapshot.size_bytes());
    *description.mutable_attachments() = snapshot.attachments();
  }
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    const SegmentConfig& config = disk.segments[index].config;
    info.set_epoch(std::max(info.epoch(), config.epoch));
    if (!includes_segments) continue;
    pb::SegmentInfo& segment = *info.add_segments();
    segment.set_index(index);
    segment.set_epoch(config.epoch);
    for (const ReplicaEntry& entry : config.replicas) {
      pb::ReplicaInfo& replica = *segment.add_replicas();
      replica.set_server(state.GetServerOf(entry.store).name());
      replica.set_device(state.stores.at(entry.store).record.label());
      replica.set_state(GetStateName(entry));
    }
  }
  return info;
}

void StatusReporter::SetUsedBytes(pb::AdminResponse& response) const {
  auto replica_bytes = reports_.EstimateReplicaBytes();
  for (pb::DiskInfo& disk : *response.mutable_disks()) {
    const auto segment_count =
        static_cast<double>(context_.state.disks.at(disk.id()).segments.size());
    disk.set_used_bytes(std::llround(replica_bytes[disk.id()] * segment_count));
  }
}

bool StatusReporter::IsOutOfMembership(const StoreState& store) const {
  return store.record.is_expelled() &&
         std::none_of(store.segments.begin(), store.segments.end(), [&](SegmentId id) {
           return context_.state.FindSegment(id)
               ->config.FindReplica(store.record.id())
               ->IsInWriteSet();
         });
}

pb::ServerInfo StatusReporter::DescribeServer(const pb::ServerRecord& server) const {
  const GlobalState& state = context_.state;
  pb::ServerInfo info;
  info.set_name(server.name());
  info.set_rack(server.rack());
  bool is_up = false;
  bool is_expelled = true;
  bool holds_data = false;
  for (const StoreId id : state.server_stores.at(server.id())) {
    const StoreState& store = state.stores.at(id);
    if (store.record.is_replaced() && !state.HoldsData(id)) continue;
    const bool is_out = IsOutOfMembership(store);
    is_up = is_up || (monitor_.IsUp(id) && !is_out);
    is_expelled = is_expelled && is_out;
    holds_data = holds_data || state.HoldsData(id);
    pb::DeviceInfo& device = *info.add_devices();
    device.set_label(store.record.label());
    device.set_address(store.record.address());
    device.set_state(is_out ? "expelled" : monitor_.IsUp(id) ? "up" : "down");
    device.set_capacity_bytes(store.record.capacity_bytes());
    device.set_used_bytes(state.placement.stores.at(id).used_bytes);
    device.set_scrub_progress(reports_.GetScrubProgress(id));
    device.set_replica_count(static_cast<uint32_t>(store.segments.size()));
  }
  if (!is_up) {
    info.set_state(is_expelled ? "expelled" : "down");
  } else if (server.is_draining()) {
    info.set_state(holds_data ? "draining" : "drained");
  } else {
    info.set_state("up");
  }
  return info;
}

void StatusReporter::CountAffectedDisk(const DiskState& disk,
                                       absl::FunctionRef<double(DiskId)> get_replica_bytes,
                                       SegmentCounts& counts) const {
  Health disk_health = Health::kOk;
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    const SegmentId id{disk.record.id(), index};
    const Health health = GetSegmentHealth(id);
    ++counts.counts_by_health[static_cast<int>(health)];
    disk_health = std::max(disk_health, health);
    if (health == Health::kOk) continue;
    for (const StoreId home : context_.state.GetHomes(id)) {
      const ReplicaEntry* entry = disk.segments[index].config.FindReplica(home);
      if ((entry != nullptr && entry->IsCurrent()) || !monitor_.IsUp(home)) continue;
      counts.copy_bytes[home] += get_replica_bytes(id.disk);
    }
  }
  counts.health = std::max(counts.health, disk_health);
  if (disk_health < Health::kDegraded) return;
  pb::ClusterStatus& status = counts.status;
  status.set_at_risk_disk_count(status.at_risk_disk_count() + 1);
  if (status.disks_at_risk_size() < kMaxListedDiskCount)
    status.add_disks_at_risk(disk.record.name());
}

Task<> StatusReporter::CountSegments() {
  const auto& disks = context_.state.disks;
  const absl::flat_hash_set<DiskId> affected_disks = ListAffectedDisks();
  // The estimate reads every store's report, and is needed only while data is copied.
  std::optional<absl::flat_hash_map<DiskId, double>> replica_bytes;
  const auto get_replica_bytes = [&](DiskId id) {
    if (!replica_bytes) replica_bytes = reports_.EstimateReplicaBytes();
    return (*replica_bytes)[id];
  };
  SegmentCounts counts;
  pb::ClusterStatus& status = counts.status;
  size_t examined_count = 0;
  for (auto entry = disks.begin(); entry != disks.end();) {
    const DiskId id = entry->first;
    const DiskState& disk = (entry++)->second;
    status.set_disk_count(status.disk_count() + 1);
    status.set_provisioned_bytes(status.provisioned_bytes() + disk.record.size_bytes());
    status.set_segment_count(status.segment_count() + disk.segments.size());
    if (!affected_disks.contains(id)) continue;
    CountAffectedDisk(disk, get_replica_bytes, counts);
    examined_count += disk.segments.size();
    if (examined_count < kSegmentsPerIteration) continue;
    examined_count = 0;
    co_await Sleep(context_.node.loop, kCountingPause);
    entry = disks.lower_bound(id + 1);
  }
  counts_ = std::move(counts);
}

void StatusReporter::AddSegmentCounts(pb::ClusterStatus& status) const {
  status.MergeFrom(counts_.status);
  const bool is_balanced = membership_.IsBalanced() || context_.state.disks.empty();
  status.set_health(
      GetHealthName(std::max(counts_.health, is_balanced ? Health::kOk : Health::kRebalancing)));
  const std::array<uint64_t, 4>& counts = counts_.counts_by_health;
  status.set_rebalancing_segment_count(counts[static_cast<int>(Health::kRebalancing)]);
  status.set_degraded_segment_count(counts[static_cast<int>(Health::kDegraded)]);
  status.set_unavailable_segment_count(counts[static_cast<int>(Health::kUnavailable)]);
  if (status.unavailable_segment_count() == 0) return;
  status.add_problems(fmt::format(
      "{} segments have no usable copy, and their requests wait; start the servers that are down.",
      status.unavailable_segment_count()));
}

void StatusReporter::AddRepairProgress(pb::ClusterStatus& status) const {
  if (reconciler_.GetUnsettledSegments().IsEmpty()) return;
  double bytes_left = 0;
  for (const auto& [store, bytes] : counts_.copy_bytes) {
    bytes_left += std::max(0.0, bytes - static_cast<double>(reports_.GetSyncingBytes(store)));
  }
  const double rate = reports_.GetRepairBytesPerSecond();
  status.set_repair_bytes_left(std::llround(bytes_left));
  status.set_repair_bytes_per_second(std::llround(rate));
  if (rate > 0) status.set_repair_seconds_left(std::llround(std::ceil(bytes_left / rate)));
}

void StatusReporter::AddScrubFindings(pb::ClusterStatus& status) const {
  double progress_sum = 0;
  int store_count = 0;
  for (const auto& [id, store] : context_.state.stores) {
    if (!monitor_.IsUp(id)) continue;
    progress_sum += reports_.GetScrubProgress(id);
    ++store_count;
  }
  status.set_scrub_progress(progress_sum / std::max(1, store_count));
  const std::set<SegmentId> segments = reports_.ListMismatchedSegments();
  status.set_mismatched_segment_count(static_cast<uint32_t>(segments.size()));
  if (segments.empty()) return;
  status.add_problems(fmt::format(
      "The intact copies of {} segments differ, such as segment {} of disk {}. Check the data on "
      "the disks that `petal events` names, and report this as a bug.",
      segments.size(), segments.begin()->index,
      context_.state.disks.at(segments.begin()->disk).record.name()));
}

void StatusReporter::AddServers(pb::ClusterStatus& status) const {
  const GlobalState& state = context_.state;
  std::vector<std::string> failures;
  std::vector<std::string> full_devices;
  uint64_t repair_bytes = state.earlier_repair_bytes;
  for (const auto& [server_id, server] : state.servers) {
    const std::set<StoreId>& stores = state.server_stores.at(server_id);
    const bool is_up =
        std::any_of(stores.begin(), stores.end(), [&](StoreId id) { return monitor_.IsUp(id); });
    status.set_up_server_count(status.up_server_count() + (is_up ? 1 : 0));
    bool has_reported_server = false;
    for (const StoreId id : stores) {
      const pb::StoreRecord& store = state.stores.at(id).record;
      const StoreHealth& health = monitor_.GetHealth(id);
      const uint64_t used_bytes = state.placement.stores.at(id).used_bytes;
      repair_bytes += std::max(store.repair_bytes(),
                               health.incarnation == store.incarnation() ? health.repair_bytes : 0);
      if (store.is_replaced()) continue;
      status.set_device_count(status.device_count() + 1);
      if (health.liveness == Liveness::kDown && is_up) {
        failures.push_back(
            fmt::format("Device {} of {} is down: {}. Replace it and restart the server.",
                        store.label(), server.name(), health.reason));
      } else if (health.liveness == Liveness::kDown && !std::exchange(has_reported_server, true)) {
        failures.push_back(fmt::format(
            "{0} is down: {1}. Start it, or run `petal server remove {0}` if it is lost.",
            server.name(), health.reason));
      }
      if (health.liveness != Liveness::kUp) continue;
      if (health.is_waiting_to_rejoin && !std::exchange(has_reported_server, true)) {
        failures.push_back(fmt::format(
            "{} has failed repeatedly, and rejoins in {:.0f} s. Check its network and its load.",
            server.name(),
            ToSeconds(std::max(health.rejoin_time - context_.GetTime(), Duration()))));
      }
      status.set_up_device_count(status.up_device_count() + 1);
      status.set_capacity_bytes(status.capacity_bytes() + store.capacity_bytes());
      status.set_used_bytes(status.used_bytes() + used_bytes);
      const double fraction =
          static_cast<double>(used_bytes) / static_cast<double>(store.capacity_bytes());
      if (fraction < kMaxFill) continue;
      full_devices.push_back(
          fmt::format("Device {} of {} is {:.0f}% full. Add servers or delete data.", store.label(),
                      server.name(), 100 * fraction));
    }
  }
  status.set_server_count(static_cast<uint32_t>(state.servers.size()));
  status.set_repair_bytes_total(repair_bytes);
  if (!membership_.GetHeldServers().empty()) {
    status.add_problems(fmt::format(
        "{} servers are down together, so re-mirroring is held; start them, or remove those that "
        "are lost.",
        membership_.GetHeldServers().size()));
  }
  AddProblems(status, failures);
  if (!full_devices.empty()) AddProblems(status, DescribeOversizedDisks(state));
  AddProblems(status, full_devices);
}

void StatusReporter::AddMetadataServers(pb::ClusterStatus& status) const {
  for (const paxos::MemberStatus& member : context_.log.GetLog().ListMembers()) {
    pb::MetadataServerInfo& info = *status.add_metadata_servers();
    info.set_address(member.address);
    if (member.is_leader || member.is_reachable) {
      info.set_state(member.is_leader ? "leader" : member.is_voter ? "follower" : "learner");
      continue;
    }
    info.set_state("unreachable");
    status.add_problems(fmt::format(
        "Metadata server {} is unreachable. Start it, or run `petal metadata-server replace`.",
        member.address));
  }
}

pb::ClusterStatus StatusReporter::DescribeClusterNow() {
  if (counting_.GetTaskCount() == 0) counting_.Spawn(CountSegments());
  return DescribeCluster();
}

pb::ClusterStatus StatusReporter::DescribeCluster() const {
  pb::ClusterStatus status;
  status.set_epoch(context_.state.epoch);
  status.set_feature_level(context_.state.feature_level);
  AddSegmentCounts(status);
  AddRepairProgress(status);
  AddScrubFindings(status);
  AddMetadataServers(status);
  AddServers(status);
  for (const auto& [name, gateway] : context_.state.gateways) {
    pb::GatewayInfo& info = *status.add_gateways();
    info.set_name(name);
    info.set_connected(true);
    for (uint32_t shard = 0; shard < gateway.shard_count(); ++shard) {
      if (!gateways_.IsConnected(name, shard)) info.set_connected(false);
    }
  }
  return status;
}

}  // namespace petal
