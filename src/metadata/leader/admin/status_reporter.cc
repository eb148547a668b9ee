#include "metadata/leader/admin/status_reporter.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "metadata/commands/clone_commands.h"
#include "metadata/leader/admin/witness_waits.h"

namespace petal {
namespace {

constexpr int kMaxListedDiskCount = 100;
constexpr size_t kDisksPerChunk = 32;
constexpr size_t kSegmentsPerIteration = 131072;
constexpr Duration kCountingPause = 2ms;
constexpr Duration kBacklogCountingPause = 20ms;
constexpr Duration kProblemCheckInterval = 2s;
constexpr Duration kProblemCheckIntervalPerDisk = 250us;

const char* GetHealthName(Health health) {
  constexpr const char* kNames[] = {"ok", "rebalancing", "degraded", "unavailable"};
  return kNames[static_cast<int>(health)];
}

// Names the device where its server runs, and otherwise only the server.
std::string DescribeDownStores(const GlobalState& state, const StoreMonitor& monitor,
                               const std::set<StoreId>& stores) {
  std::set<std::string> names;
  for (const StoreId store : stores) {
    const pb::ServerRecord& server = state.GetServerOf(store);
    const bool is_server_up = std::ranges::any_of(state.server_stores.at(server.id()),
                                                  [&](StoreId id) { return monitor.IsUp(id); });
    const std::string& label = state.stores.at(store).record.label();
    names.insert(is_server_up ? fmt::format("device {} of {}", label, server.name())
                              : server.name());
  }
  return fmt::to_string(fmt::join(names, ", "));
}

void ApplyHealthLimit(ProblemKind kind, std::string& health) {
  if (GetDefinition(kind).degrades_health && health != GetHealthName(Health::kUnavailable)) {
    health = GetHealthName(Health::kDegraded);
  }
}

pb::FlattenInfo DescribeFlatten(const pb::DiskRecord& record) {
  const pb::FlattenRecord& flatten = record.flatten();
  pb::FlattenInfo info;
  info.set_state(flatten.has_error()      ? "failed"
                 : !flatten.is_running()  ? "cancelled"
                 : record.owner().empty() ? "paused"
                                          : "running");
  info.set_done_bytes(flatten.next_block() * kBlockSize);
  info.set_total_bytes(record.parent().block_count() * kBlockSize);
  info.set_error(flatten.error().message());
  info.set_error_code(flatten.error().code());
  return info;
}

}  // namespace

uint32_t StatusReporter::CountCurrentCopies(SegmentId id) const {
  absl::InlinedVector<ServerId, kMaxCopyCount> servers;
  for (const ReplicaEntry& entry : context_.state.FindSegment(id)->config.replicas) {
    const StoreBoot& store = context_.state.store_boots.at(entry.store);
    if (entry.IsCurrent() && entry.incarnation == store.incarnation && monitor_.IsUp(entry.store) &&
        !monitor_.HasScopedExclusion(entry.store, id) &&
        std::ranges::count(servers, store.server) == 0) {
      servers.push_back(store.server);
    }
  }
  return static_cast<uint32_t>(servers.size());
}

Health StatusReporter::GetSegmentHealth(SegmentId id) const {
  const GlobalState& state = context_.state;
  const SegmentRecord& segment = *state.FindSegment(id);
  if (segment.proposal != 0 && reconciler_.IsHandoverBlocked(id)) return Health::kUnavailable;
  bool has_source = false;
  for (const ReplicaEntry& entry : segment.config.replicas) {
    if (monitor_.IsDown(entry.store) && entry.state == ReplicaState::kSpare &&
        segment.config.HasMergingReplica()) {
      return Health::kUnavailable;
    }
    if (!entry.IsCurrent() || monitor_.IsDown(entry.store)) continue;
    const StoreBoot& store = state.store_boots.at(entry.store);
    has_source = has_source || entry.incarnation == store.incarnation;
  }
  if (!has_source)
    return reconciler_.IsServedThroughOwner(id) ? Health::kDegraded : Health::kUnavailable;
  // A merge does not end while a block waits for the bypassed replica.
  if (segment.config.HasMergingReplica() && context_.damage.FindDamage(id)) {
    return Health::kUnavailable;
  }
  if (context_.damage.HasUnprovenBlocks(id)) return Health::kUnavailable;
  if (CountCurrentCopies(id) < state.disks.at(id.disk).GetCopyCount()) return Health::kDegraded;
  // Reads of damaged blocks wait for an offline replica, which only `disk recover` gives up.
  if (!std::ranges::all_of(segment.config.replicas, &ReplicaEntry::IsInWriteSet)) {
    const auto damage = context_.damage.FindDamage(id);
    if (damage && !damage->is_lost) return Health::kUnavailable;
  }
  // They also wait for a replica that has been moved, and keeps failing to read them.
  if (segment.config.replicas.size() > segment.config.copy_count &&
      std::ranges::all_of(segment.config.replicas, &ReplicaEntry::IsCurrent)) {
    const auto damage = context_.damage.FindDamage(id);
    if (damage && damage->is_unreadable && !damage->is_lost) return Health::kUnavailable;
  }
  return state.IsSettled(id) ? Health::kOk : Health::kRebalancing;
}

Health StatusReporter::GetDamageHealth(SegmentId id) const {
  return context_.damage.FindDamage(id) ? Health::kDegraded : Health::kOk;
}

Health StatusReporter::GetDiskHealth(const DiskState& disk) const {
  Health health = Health::kOk;
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    const SegmentId id{disk.record.id(), index};
    health = std::max({health, GetSegmentHealth(id), GetDamageHealth(id)});
  }
  return health;
}

uint32_t StatusReporter::CountCurrentCopies(const DiskState& disk, Health health) const {
  uint32_t count = disk.GetCopyCount();
  for (uint32_t index = 0; health >= Health::kDegraded && index < disk.segments.size(); ++index) {
    count = std::min(count, CountCurrentCopies({disk.record.id(), index}));
  }
  return count;
}

absl::flat_hash_set<DiskId> StatusReporter::ListAffectedDisks() const {
  absl::flat_hash_set<DiskId> affected_disks;
  const SegmentSet& unsettled = reconciler_.GetUnsettledSegments();
  for (auto id = unsettled.FindFrom({}); id; id = unsettled.FindFrom({id->disk + 1, 0})) {
    if (context_.state.disks.contains(id->disk)) affected_disks.insert(id->disk);
  }
  for (const DamageReports::Damage& damage : context_.damage.ListDamagedSegments())
    affected_disks.insert(damage.segment.disk);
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
  CompleteDisks(response);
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
  info.set_copy_count(disk.GetCopyCount());
  info.set_min_current_copy_count(CountCurrentCopies(disk, health));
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
    if (snapshot.unix_time_ms() != 0) description.set_unix_time_ms(snapshot.unix_time_ms());
    description.set_digest(snapshot.digest());
    if (snapshot.layer() == record.restore().undo_layer()) info.set_undo_snapshot(snapshot.name());
    for (const DiskId clone : state.GetClones(record.id(), snapshot.layer())) {
      description.add_clones(state.disks.at(clone).record.name());
    }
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
  info.set_own_copy_count(disk.GetCopyCount());
  if (record.has_parent()) AddAncestors(disk, health, info);
  if (record.has_flatten()) *info.mutable_flatten() = DescribeFlatten(record);
  return info;
}

void StatusReporter::AddAncestors(const DiskState& disk, Health health, pb::DiskInfo& info) const {
  const GlobalState& state = context_.state;
  info.set_parent(GetParentName(state, disk));
  for (const DiskState* clone = &disk; clone->record.has_parent();
       clone = state.FindParent(*clone)) {
    if (HasLostParent(state, *clone)) {
      health = Health::kUnavailable;
      info.set_min_current_copy_count(0);
      break;
    }
    const DiskState& parent = *state.FindParent(*clone);
    const Health parent_health = GetDiskHealth(parent);
    health = std::max(health, parent_health);
    info.set_min_current_copy_count(
        std::min(info.min_current_copy_count(), CountCurrentCopies(parent, parent_health)));
    info.set_copy_count(std::min(info.copy_count(), parent.GetCopyCount()));
  }
  info.set_health(GetHealthName(health));
}

void StatusReporter::CompleteDisks(pb::AdminResponse& response) const {
  absl::flat_hash_map<std::string, std::set<ProblemKind>> problem_kinds;
  for (const Problem& problem : ListProblems()) problem_kinds[problem.disk].insert(problem.kind);
  auto replica_bytes = reports_.EstimateReplicaBytes();
  for (pb::DiskInfo& disk : *response.mutable_disks()) {
    const auto segment_count =
        static_cast<double>(context_.state.disks.at(disk.id()).segments.size());
    disk.set_used_bytes(std::llround(replica_bytes[disk.id()] * segment_count));
    for (const ProblemKind kind : problem_kinds[disk.name()]) {
      disk.add_problems(std::string(GetDefinition(kind).name));
      ApplyHealthLimit(kind, *disk.mutable_health());
    }
  }
}

pb::ServerInfo StatusReporter::DescribeServer(const pb::ServerRecord& server) const {
  const GlobalState& state = context_.state;
  pb::ServerInfo info;
  info.set_name(server.name());
  info.set_rack(server.rack());
  bool is_up = false;
  bool is_expelled = true;
  bool holds_data = false;
  bool is_handed_over = false;
  for (const StoreId id : state.server_stores.at(server.id())) {
    const StoreState& store = state.stores.at(id);
    if (store.record.is_replaced() && !state.HoldsData(id)) continue;
    const bool is_out = membership_.IsFenced(store);
    is_up = is_up || (monitor_.IsUp(id) && !is_out);
    is_expelled = is_expelled && is_out;
    holds_data = holds_data || state.HoldsData(id);
    pb::DeviceInfo& device = *info.add_devices();
    device.set_label(store.record.label());
    device.set_address(store.record.address());
    device.set_state(is_out                           ? "expelled"
                     : !monitor_.IsUp(id)             ? "down"
                     : !IsStoreDraining(store.record) ? "up"
                     : state.HoldsData(id)            ? "draining"
                                                      : "drained");
    is_handed_over |= monitor_.GetExclusions(id).Contains(ExclusionReason::kMaintenance);
    device.set_capacity_bytes(store.record.capacity_bytes());
    device.set_used_bytes(context_.placement.stores.at(id).used_bytes);
    device.set_scrub_progress(reports_.GetScrubProgress(id));
    device.set_replica_count(static_cast<uint32_t>(store.segments.size()));
  }
  info.set_maintenance_seconds_left(GetMaintenanceTimeLeft(context_, server) / 1s);
  if (server.maintenance_epoch() != 0 && (is_handed_over || !is_up) && !is_expelled &&
      !server.is_draining()) {
    info.set_state("maintenance");
  } else if (!is_up) {
    info.set_state(is_expelled ? "expelled" : "down");
  } else if (server.is_draining()) {
    info.set_state(holds_data ? "draining" : "drained");
  } else {
    info.set_state("up");
  }
  return info;
}

void StatusReporter::CountAffectedDisk(DiskCounts& counts) const {
  const DiskState& disk = *counts.disk;
  for (uint32_t index = 0; counts.is_affected && index < disk.segments.size(); ++index) {
    const SegmentId id{disk.record.id(), index};
    const Health health = GetSegmentHealth(id);
    ++counts.counts_by_health[static_cast<int>(health)];
    counts.health = std::max({counts.health, health, GetDamageHealth(id)});
    if (health == Health::kOk) continue;
    if (health == Health::kDegraded && CountCurrentCopies(id) < kMinCopyCount) {
      ++counts.single_copy_count;
    }
    for (const StoreId home : context_.state.GetHomes(id)) {
      const ReplicaEntry* entry = disk.segments[index].config.FindReplica(home);
      if ((entry != nullptr && entry->IsCurrent()) || !monitor_.IsUp(home)) continue;
      counts.copy_targets.push_back(home);
    }
  }
  if (HasLostParent(context_.state, disk)) {
    counts.health = Health::kUnavailable;
    counts.problems.insert({.kind = ProblemKind::kDiskUnavailable,
                            .disk = disk.record.name(),
                            .detail = "its parent is lost"});
  }
  if (counts.health >= Health::kDegraded) AddDiskProblems(disk, counts.problems);
}

void StatusReporter::AddDiskCounts(DiskCounts& part,
                                   absl::FunctionRef<double(DiskId)> get_replica_bytes,
                                   SegmentCounts& counts) {
  const DiskState& disk = *part.disk;
  std::ranges::transform(counts.counts_by_health, part.counts_by_health,
                         counts.counts_by_health.begin(), std::plus());
  counts.status.set_single_copy_segment_count(counts.status.single_copy_segment_count() +
                                              part.single_copy_count);
  for (const StoreId store : part.copy_targets)
    counts.copy_bytes[store] += get_replica_bytes(disk.record.id());
  counts.problems.merge(part.problems);
  counts.health = std::max(counts.health, part.health);
  // A parent has a lower identifier than its clones, so it has been counted.
  if (part.health < Health::kDegraded &&
      !counts.at_risk_disks.contains(disk.record.parent().disk()))
    return;
  counts.at_risk_disks.insert(disk.record.id());
  pb::ClusterStatus& status = counts.status;
  status.set_at_risk_disk_count(status.at_risk_disk_count() + 1);
  if (status.disks_at_risk_size() < kMaxListedDiskCount)
    status.add_disks_at_risk(disk.record.name());
}

void StatusReporter::AddDiskProblems(const DiskState& disk, ProblemSet& problems) const {
  using enum ProblemKind;
  const GlobalState& state = context_.state;
  const std::string& name = disk.record.name();
  std::map<ProblemKind, size_t> segment_counts;
  std::set<StoreId> needed_stores;
  WitnessWaits witness_waits(state, monitor_, gateways_, disk);
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    const SegmentId id{disk.record.id(), index};
    const Health health = GetSegmentHealth(id);
    if (health < Health::kDegraded) continue;
    if (health == Health::kUnavailable && reconciler_.IsWitnessMissing(id) &&
        witness_waits.AddSegment(index)) {
      continue;
    }
    const SegmentConfig& config = disk.segments[index].config;
    std::set<ServerId> writing_servers;
    for (const ReplicaEntry& entry : config.replicas) {
      if (monitor_.IsDown(entry.store)) {
        if (health == Health::kUnavailable) needed_stores.insert(entry.store);
      } else if (entry.IsInWriteSet()) {
        if (health != Health::kUnavailable)
          writing_servers.insert(state.store_boots.at(entry.store).server);
      } else if (monitor_.HasScopedExclusion(entry.store, id)) {
        problems.insert({.kind = kReplicaBypassed,
                         .node = state.GetServerOf(entry.store).name(),
                         .disk = name});
      }
    }
    if (health == Health::kUnavailable) {
      ++segment_counts[kDiskUnavailable];
    } else if (CountCurrentCopies(id) >= kMinCopyCount) {
      ++segment_counts[kThirdCopyMissing];
    } else {
      const bool is_unmirrored = config.has_owner && writing_servers.size() < 2;
      ++segment_counts[is_unmirrored ? kDiskUnmirrored : kDiskDegraded];
    }
  }
  witness_waits.AddProblems(problems);
  for (const auto& [kind, count] : segment_counts) {
    std::string detail = FormatCount(count, "segment");
    if (kind == kDiskUnavailable && !needed_stores.empty()) {
      detail += " without " + DescribeDownStores(state, monitor_, needed_stores);
    }
    problems.insert({.kind = kind, .disk = name, .detail = std::move(detail)});
  }
}

ProblemSet StatusReporter::ListProblems() const {
  ProblemSet problems = counts_.problems;
  problem_finder_.AddProblems(problems);
  return problems;
}

Task<> StatusReporter::RecordProblemEvents() {
  while (true) {
    co_await Sleep(context_.node.loop,
                   std::max(kProblemCheckInterval,
                            kProblemCheckIntervalPerDisk * std::ssize(context_.state.disks)));
    // Requests wait for the reconciler, so its backlog goes first.
    if (reconciler_.IsBacklogged()) continue;
    co_await CountSegments();
    for (std::string& text : problem_events_.UpdateProblems(ListProblems())) {
      context_.log.AddEvent(std::move(text));
    }
  }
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
  std::vector<DiskCounts> parts;
  const auto count_parts = [&] {
    context_.RunInParallel(parts.size(), kDisksPerChunk,
                           [&](size_t index) { CountAffectedDisk(parts[index]); });
    for (DiskCounts& part : std::exchange(parts, {}))
      AddDiskCounts(part, get_replica_bytes, counts);
  };
  size_t examined_count = 0;
  for (auto entry = disks.begin(); entry != disks.end();) {
    const DiskId id = entry->first;
    const DiskState& disk = (entry++)->second;
    status.set_disk_count(status.disk_count() + 1);
    status.set_provisioned_bytes(status.provisioned_bytes() + disk.record.size_bytes());
    status.set_segment_count(status.segment_count() + disk.segments.size());
    if (!affected_disks.contains(id) && !disk.record.has_parent()) continue;
    parts.push_back({&disk, affected_disks.contains(id)});
    if (parts.back().is_affected) examined_count += disk.segments.size();
    if (examined_count < kSegmentsPerIteration) continue;
    examined_count = 0;
    count_parts();
    // Requests wait for the reconciler, so its backlog gets most of the time.
    const Duration pause = reconciler_.IsBacklogged() ? kBacklogCountingPause : kCountingPause;
    co_await Sleep(context_.node.loop, pause);
    entry = disks.lower_bound(id + 1);
  }
  count_parts();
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
  status.set_mismatched_segment_count(
      static_cast<uint32_t>(reports_.ListMismatchedSegments().size()));
}

void StatusReporter::AddServers(pb::ClusterStatus& status) const {
  const GlobalState& state = context_.state;
  uint64_t repair_bytes = state.earlier_repair_bytes;
  for (const auto& [server_id, server] : state.servers) {
    const std::set<StoreId>& stores = state.server_stores.at(server_id);
    const bool is_up =
        std::any_of(stores.begin(), stores.end(), [&](StoreId id) { return monitor_.IsUp(id); });
    const auto is_replaced = [&](StoreId id) { return state.stores.at(id).record.is_replaced(); };
    if (is_up || !std::ranges::all_of(stores, is_replaced))
      status.set_server_count(status.server_count() + 1);
    status.set_up_server_count(status.up_server_count() + (is_up ? 1 : 0));
    for (const StoreId id : stores) {
      const pb::StoreRecord& store = state.stores.at(id).record;
      const StoreCounters::Counters counters = context_.counters.Get(id);
      const uint64_t used_bytes = context_.placement.stores.at(id).used_bytes;
      repair_bytes +=
          std::max(store.repair_bytes(),
                   counters.incarnation == store.incarnation() ? counters.repair_bytes : 0);
      if (store.is_replaced()) continue;
      status.set_device_count(status.device_count() + 1);
      if (!monitor_.IsUp(id)) continue;
      status.set_up_device_count(status.up_device_count() + 1);
      status.set_capacity_bytes(status.capacity_bytes() + store.capacity_bytes());
      status.set_used_bytes(status.used_bytes() + used_bytes);
    }
  }
  const SpaceLedger::Totals& space = context_.space.GetTotals();
  const uint32_t default_copy_count = context_.node.cluster.default_copy_count;
  const UsableCapacity capacity = state.disks.empty() && default_copy_count > kMinCopyCount
                                      ? ComputeUsableCapacity(state, 0, {}, default_copy_count)
                                      : space.capacity;
  status.set_default_copy_count(default_copy_count);
  status.set_data_bytes(static_cast<uint64_t>(space.data_bytes / space.mean_copy_count));
  status.set_usable_bytes(static_cast<uint64_t>(capacity.usable_bytes / capacity.mean_copy_count));
  status.set_repair_bytes_total(repair_bytes);
}

void StatusReporter::AddMetadataServers(pb::ClusterStatus& status) const {
  for (const paxos::MemberStatus& member : context_.log.GetLog().ListMembers()) {
    pb::MetadataServerInfo& info = *status.add_metadata_servers();
    info.set_address(member.address);
    if (member.is_leader || member.is_reachable) {
      info.set_state(member.is_leader ? "leader" : member.is_voter ? "follower" : "learner");
    } else {
      info.set_state("unreachable");
    }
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
  const ProblemSet problems = ListProblems();
  EncodeProblems(problems, status);
  for (const Problem& problem : problems) ApplyHealthLimit(problem.kind, *status.mutable_health());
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
