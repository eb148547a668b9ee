#include "metadata/leader/admin/problem_finder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/parse.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/commands/restore_commands.h"
#include "metadata/disk_ranges.h"
#include "metadata/leader/membership/straggler_policy.h"
#include "protocol/fill_limits.h"

namespace petal {
namespace {

// `record` is that of the disk or snapshot `name`.
void AddOutdatedAttachments(const auto& record, const std::string& name, ProblemSet& problems) {
  for (const std::string& gateway : record.attachments()) {
    if (GetAttachment(record.attachment_records(), gateway).id() != 0) continue;
    problems.insert({.kind = ProblemKind::kAttachmentOutdated, .node = gateway, .disk = name});
  }
}

}  // namespace
namespace {

using enum ProblemKind;

Problem MakeDeviceProblem(const GlobalState& state, ProblemKind kind, StoreId store,
                          std::string detail = "") {
  return {.kind = kind,
          .node = state.GetServerOf(store).name(),
          .device = state.stores.at(store).record.label(),
          .detail = std::move(detail)};
}

// More devices of the present sizes would not relieve the devices that hold these disks.
void AddOversizedDisks(const LeaderContext& context, ProblemSet& problems) {
  const GlobalState& state = context.state;
  std::vector<uint64_t> capacities;
  for (const auto& [id, store] : state.placement.stores) {
    if (!store.is_leaving) capacities.push_back(store.capacity_bytes);
  }
  std::ranges::sort(capacities, std::greater());
  for (const auto& [id, disk] : context.placement.disks) {
    // Each copy of a segment needs a device, so the smallest of that many is the limit.
    if (capacities.size() < disk.copy_count ||
        disk.GetSlotBytes() <=
            kMaxOptionalFill * static_cast<double>(capacities[disk.copy_count - 1])) {
      continue;
    }
    problems.insert({.kind = kDiskOversized, .disk = state.disks.at(id).record.name()});
  }
}

// Counts the segments of `disk` whose homes could be in more of the cluster's `rack_count` racks.
size_t CountSegmentsInSharedRacks(const GlobalState& state, const PlacementDisk& disk,
                                  size_t rack_count) {
  size_t segment_count = 0;
  for (uint32_t index = 0; index < disk.slots.size(); ++index) {
    const Homes homes = disk.GetHomes(index);
    absl::InlinedVector<uint32_t, kMaxCopyCount> racks;
    for (const StoreId home : homes) {
      const uint32_t rack = state.placement.server_racks.at(state.store_boots.at(home).server);
      if (std::ranges::count(racks, rack) == 0) racks.push_back(rack);
    }
    if (racks.size() < std::min(homes.size(), rack_count)) ++segment_count;
  }
  return segment_count;
}

void AddRackConflicts(const GlobalState& state, ProblemSet& problems) {
  std::set<uint32_t> racks;
  for (const auto& [server, rack] : state.placement.server_racks) racks.insert(rack);
  // Disks with the same template and copy count have their homes on the same servers.
  std::map<std::pair<TemplateId, uint32_t>, size_t> conflict_counts;
  for (const auto& [id, disk] : state.placement.disks) {
    const auto [count, is_new] = conflict_counts.try_emplace({disk.ring_template, disk.copy_count});
    if (is_new) count->second = CountSegmentsInSharedRacks(state, disk, racks.size());
    if (count->second == 0) continue;
    problems.insert({.kind = kCopiesInOneRack,
                     .disk = state.disks.at(id).record.name(),
                     .detail = FormatCount(count->second, "segment")});
  }
}

void AddAllOutdatedAttachments(const LeaderContext& context, ProblemSet& problems) {
  const std::vector<DiskRange> ranges = DivideDisks(context.state);
  std::vector<ProblemSet> parts(ranges.size());
  context.workers.ForEachIndex(ranges.size(), /*chunk_size=*/1, [&](size_t index) {
    for (const auto& [id, disk] : ranges[index]) {
      AddOutdatedAttachments(disk.record, disk.record.name(), parts[index]);
      for (const pb::SnapshotRecord& snapshot : disk.record.snapshots()) {
        if (snapshot.attachments().empty()) continue;
        AddOutdatedAttachments(snapshot, disk.record.name() + "@" + snapshot.name(), parts[index]);
      }
    }
  });
  for (ProblemSet& part : parts) problems.merge(part);
}

void AddDamagedBlocks(const LeaderContext& context, ProblemSet& problems) {
  std::map<std::pair<ProblemKind, DiskId>, uint64_t> block_counts;
  for (const DamageReports::Damage& damage : context.damage.ListDamagedSegments()) {
    const ProblemKind kind = damage.is_lost ? kBlocksLost : kBlocksUnavailable;
    block_counts[{kind, damage.segment.disk}] += damage.block_count;
  }
  for (const auto& [key, block_count] : block_counts) {
    problems.insert({.kind = key.first,
                     .disk = context.state.disks.at(key.second).record.name(),
                     .detail = FormatCount(block_count, "block")});
  }
}

void AddConflictingHistories(const GlobalState& state, ProblemSet& problems) {
  for (const auto& [store, segment] : state.absent_replicas.GetConflicts()) {
    if (!state.HasConflict(store, segment)) continue;
    Problem problem = MakeDeviceProblem(state, kWritesMissing, store);
    problem.disk = state.disks.at(segment.disk).record.name();
    problems.insert(std::move(problem));
  }
}

}  // namespace

void ProblemFinder::AddProblems(ProblemSet& problems) {
  const GlobalState& state = context_.state;
  reported_.AddProblems(problems);
  AddMetadataProblems(problems);
  for (const auto& [id, server] : state.servers) AddServerProblems(server, problems);
  AddSpaceProblems(problems);
  AddGatewayProblems(problems);
  AddUnfinishedRestores(problems);
  AddDamagedBlocks(context_, problems);
  AddConflictingHistories(state, problems);
  AddRackConflicts(state, problems);
  if (const size_t held_count = membership_.GetHeldServers().size(); held_count != 0) {
    problems.insert({.kind = kRemirroringHeld, .detail = std::to_string(held_count)});
  }
  for (const SegmentId segment : reports_.ListMismatchedSegments()) {
    problems.insert({.kind = kCopiesDiffer,
                     .disk = state.disks.at(segment.disk).record.name(),
                     .detail = fmt::format("segment {}", segment.index)});
  }
  AddAllOutdatedAttachments(context_, problems);
  for (const std::string& node : feature_gate_.ListBlockingNodes()) {
    problems.insert({.kind = kUpgradeUnfinished, .node = node});
  }
  proof_.AddProblems(problems);
}

void ProblemFinder::AddMetadataProblems(ProblemSet& problems) const {
  if (!context_.log.GetHaltReason().ok()) problems.insert({.kind = kMetadataRolledBack});
  for (const paxos::MemberStatus& member : context_.log.GetLog().ListMembers()) {
    if (member.is_reachable && member.is_voter) continue;
    problems.insert({.kind = kMetadataServerDown,
                     .node = member.address,
                     .detail = member.is_reachable
                                   ? "not voting: it is catching up, or cannot write its data"
                                   : "unreachable"});
  }
}

void ProblemFinder::AddServerProblems(const pb::ServerRecord& server, ProblemSet& problems) const {
  const GlobalState& state = context_.state;
  const std::set<StoreId>& stores = state.server_stores.at(server.id());
  const bool is_up = std::ranges::any_of(stores, [&](StoreId id) { return monitor_.IsUp(id); });
  const bool is_in_maintenance = server.maintenance_epoch() != 0;
  if (is_in_maintenance) {
    const Duration time_left =
        std::chrono::ceil<std::chrono::minutes>(GetMaintenanceTimeLeft(context_, server));
    problems.insert(
        {.kind = kServerMaintenance, .node = server.name(), .detail = FormatDuration(time_left)});
  }
  for (const StoreId id : stores) {
    if (state.stores.at(id).record.is_replaced()) continue;
    if (const pb::StoreRecord& record = state.stores.at(id).record; IsStoreDraining(record)) {
      const bool is_failing = record.drain_state() == pb::StoreRecord::DRAINING_AS_FAILING;
      problems.insert(MakeDeviceProblem(state, is_failing ? kDeviceFailing : kDeviceDraining, id,
                                        state.HoldsData(id) ? "draining" : "drained"));
    }
    if (is_in_maintenance && !is_up) continue;
    const StoreExclusions& exclusions = monitor_.GetExclusions(id);
    const Exclusion* absence = exclusions.FindAbsence();
    if (monitor_.IsDown(id) && is_up) {
      problems.insert(MakeDeviceProblem(state, kDeviceDown, id, absence->detail));
    } else if (monitor_.IsDown(id)) {
      problems.insert({.kind = kServerDown, .node = server.name(), .detail = absence->detail});
    } else if (absence != nullptr && absence->detail == StragglerPolicy::kServerDetail) {
      problems.insert({.kind = kServerSlow, .node = server.name()});
    } else if (absence != nullptr) {
      problems.insert(MakeDeviceProblem(state, kDeviceSlow, id));
    } else if (const Exclusion* flapping = exclusions.Find(ExclusionReason::kFlapping)) {
      const Duration delay = std::max(flapping->end_time - context_.GetTime(), Duration());
      problems.insert({.kind = kServerUnstable,
                       .node = server.name(),
                       .detail = fmt::format("{:.0f} s", ToSeconds(delay))});
    }
  }
}

void ProblemFinder::AddSpaceProblems(ProblemSet& problems) const {
  const GlobalState& state = context_.state;
  const SpaceLedger::Totals& space = context_.space.GetTotals();
  const auto add_if_exceeded = [&](ProblemKind kind, double limit_bytes, double min_fraction) {
    if (limit_bytes == 0 || space.data_bytes <= min_fraction * limit_bytes) return;
    problems.insert(
        {.kind = kind, .detail = fmt::format("{:.0f}%", 100 * space.data_bytes / limit_bytes)});
  };
  if (space.capacity.has_server_reserve) {
    add_if_exceeded(kClusterFull, space.capacity.usable_bytes, 0.9);
  }
  if (space.capacity.loss_tolerant_bytes < space.capacity.usable_bytes) {
    add_if_exceeded(kNoFailureReserve, space.capacity.loss_tolerant_bytes, 1);
  }
  bool has_full_device = false;
  for (const auto& [id, store] : context_.placement.stores) {
    const double fill =
        static_cast<double>(store.used_bytes) / static_cast<double>(store.capacity_bytes);
    if (fill < kMaxFill || !monitor_.IsUp(id)) continue;
    has_full_device = true;
    problems.insert(MakeDeviceProblem(state, kDeviceFull, id, fmt::format("{:.0f}%", 100 * fill)));
  }
  if (has_full_device) AddOversizedDisks(context_, problems);
}

void ProblemFinder::AddGatewayProblems(ProblemSet& problems) const {
  for (const auto& entry : context_.state.gateway_disks) {
    const std::string& gateway = entry.first;
    const auto add_if_attached = [&](const auto& record, std::string name) {
      if (std::ranges::count(record.attachments(), gateway) == 0) return;
      problems.insert({.kind = kGatewayDown, .node = gateway, .disk = std::move(name)});
    };
    for (const DiskId id : entry.second) {
      const bool may_be_queued =
          !context_.session_requests.IsEmpty() && gateways_.MayStillRegister(gateway, id);
      if (gateways_.IsConnected(gateway, id) || may_be_queued) continue;
      const pb::DiskRecord& disk = context_.state.disks.at(id).record;
      add_if_attached(disk, disk.name());
      for (const pb::SnapshotRecord& snapshot : disk.snapshots()) {
        add_if_attached(snapshot, disk.name() + "@" + snapshot.name());
      }
    }
  }
}

void ProblemFinder::AddUnfinishedRestores(ProblemSet& problems) const {
  for (const auto& [id, disk] : context_.state.disks) {
    const pb::SnapshotRecord* undo = FindUndoSnapshot(disk);
    const std::string& gateway = disk.record.restore().gateway();
    if (undo == nullptr || gateways_.IsConnected(gateway, id) ||
        gateways_.MayStillRegister(gateway, id)) {
      continue;
    }
    problems.insert(
        {.kind = kRestoreUnfinished, .disk = disk.record.name(), .detail = undo->name()});
  }
}

}  // namespace petal
