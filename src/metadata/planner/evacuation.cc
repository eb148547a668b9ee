// PlanEvacuation: moves slots off leaving devices.

#include <algorithm>
#include <array>
#include <optional>

#include "metadata/placement.h"
#include "metadata/planner/cluster_model.h"
#include "metadata/planner/position_exchange.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"
#include "metadata/planner/repair_sources.h"

namespace petal {
namespace planner {
namespace {

// Bounds the time of one call in an almost full cluster, where most positions fit only in parts.
constexpr int kMaxBisectionsPerCall = 128;
// Templates are never merged, so splits that only save copying stop at this multiple of the budget.
constexpr size_t kMaxPositionBudgetFactor = 2;

// One search for targets. Each takes the slots for which those before it found none.
struct Pass {
  Eligibility eligibility;
  double max_fill;
  // A draining device still holds its copies, so its slots can wait for more space.
  bool skips_up_devices = false;
};
constexpr Pass kLostSlotPass = {kRequired, kMaxEvacuationFill, true};
// The last one completes a drain in a cluster that is close to its usable capacity.
constexpr std::array<Pass, 4> kPasses = {
    {{kRequired, kMaxFill}, kLostSlotPass, {kLastResort, kMaxFill}, {kRequired, kMaxWriteFill}}};

// Returns the slots of `position` that are on leaving devices, largest first.
std::vector<DiskSlot> ListLeavingSlots(const ClusterModel& model, Position position) {
  std::vector<DiskSlot> slots = ListSlots(model, position);
  std::erase_if(slots,
                [&](DiskSlot slot) { return !model.stores[model.GetStore(slot)].is_leaving; });
  std::ranges::stable_sort(slots, std::greater(),
                           [&](DiskSlot slot) { return model.disks[slot.disk].slot_load; });
  return slots;
}

// Moves `slots`, sorted largest first, to other servers, in parts if no server can take them all.
void MoveInParts(ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                 Eligibility eligibility, int& bisection_count) {
  // An earlier part may have taken the whole position with it.
  if (slots.empty() || !model.stores[model.GetStore(slots[0])].is_leaving) return;
  if (MoveToBestServer(model, position, slots, eligibility, AcceptAnyServer)) return;
  if (slots.size() == 1 || bisection_count == kMaxBisectionsPerCall) return;
  const ServerRequest smallest = MakeRequest(model, position, slots.last(1), eligibility);
  if (!ChooseServer(model, smallest, AcceptAnyServer)) return;
  ++bisection_count;
  MoveInParts(model, position, slots.first(slots.size() / 2), eligibility, bisection_count);
  MoveInParts(model, position, slots.subspan(slots.size() / 2), eligibility, bisection_count);
}

// Two copies matter more than slack, so a replacement device takes over even from a full one.
void MoveToFullSibling(ClusterModel& model, DiskSlot slot) {
  for (const StoreIndex index : model.servers[model.stores[model.GetStore(slot)].server].stores) {
    const Store& store = model.stores[index];
    if (store.is_leaving || !store.is_up ||
        store.planned_bytes + model.GetBytes(slot) > store.capacity) {
      continue;
    }
    return model.MoveSlots({&slot, 1}, {&index, 1});
  }
}

// Moves the leaving slots of `position` to another server, if that improves the balance and breaks
// no rule of rebalancing, which would otherwise copy as much again.
void MoveToLessLoadedServer(ClusterModel& model, Position position) {
  const std::vector<DiskSlot> slots = ListLeavingSlots(model, position);
  if (slots.empty()) return;
  const ServerRequest request = MakeRequest(model, position, slots, kRequired);
  if (!request.is_whole_position &&
      model.GetPositionCount() >= kMaxPositionBudgetFactor * model.GetPositionBudget())
    return;
  const Server& source = model.servers[model.rings[position.ring].servers[position.slot]];
  const std::optional<ServerChoice> choice = ChooseServer(model, request, [&](ServerIndex target) {
    return ComputeGain(source, model.servers[target], request.load) > 0 &&
           KeepsSeparation(model, position, target);
  });
  if (choice && !choice->penalty.exceeds_preferred_width) {
    MoveToServer(model, position, slots, choice->server, kRequired);
  }
}

// Lets other servers take the slots that would overload a server's remaining devices.
void MoveExcessToOtherServers(ClusterModel& model) {
  for (const Server& server : model.servers) {
    if (!server.has_leaving_store || !IsUnbalanced(model, server)) continue;
    // A copy, because a move changes the list.
    const std::vector<Position> positions = server.positions;
    for (const Position position : positions) {
      if (model.GetMoveCount() < kMaxMovesPerCall) MoveToLessLoadedServer(model, position);
    }
  }
}

void EvacuatePosition(ClusterModel& model, Position position, const Pass& pass,
                      int& bisection_count) {
  const auto is_up = [&](DiskSlot slot) { return model.stores[model.GetStore(slot)].is_up; };
  std::vector<DiskSlot> slots = ListLeavingSlots(model, position);
  if (pass.skips_up_devices) std::erase_if(slots, is_up);
  std::erase_if(slots, [&](DiskSlot slot) { return MoveToSibling(model, slot, pass.eligibility); });
  MoveInParts(model, position, slots, pass.eligibility, bisection_count);
  // The two-copy disks of a ring do not wait for a third server.
  const size_t three_copy_count = std::erase_if(slots, [&](DiskSlot slot) {
    return model.disks[slot.disk].original->copy_count > kMinCopyCount;
  });
  std::erase_if(slots,
                [&](DiskSlot slot) { return !model.stores[model.GetStore(slot)].is_leaving; });
  if (three_copy_count != 0) MoveInParts(model, position, slots, pass.eligibility, bisection_count);
  if (pass.eligibility != kLastResort || bisection_count == kMaxBisectionsPerCall) return;
  for (const DiskSlot slot : ListLeavingSlots(model, position)) {
    if (!is_up(slot)) MoveToFullSibling(model, slot);
  }
}

// Moves the three-copy disks of `ring` to a new ring. Returns false if it has no other disk.
bool SplitOffThreeCopyDisks(ClusterModel& model, RingIndex ring) {
  std::vector<DiskIndex> disks = model.rings[ring].disks;
  const size_t two_copy_count = std::erase_if(disks, [&](DiskIndex disk) {
    return model.disks[disk].original->copy_count == kMinCopyCount;
  });
  if (two_copy_count != 0 && !disks.empty()) model.SplitRing(ring, disks);
  return two_copy_count != 0;
}

// Makes `ring` alternate between the two servers of `pair`, with the fewest moves, if the slots
// fit. One position of an odd ring stays on the third server. Three-copy disks already have a copy
// on each of the two, so their slots wait for a third server.
void RecolorRing(ClusterModel& model, RingIndex ring, std::array<ServerIndex, 2> pair) {
  const std::vector<ServerIndex> members = model.rings[ring].servers;
  const auto leaving = std::ranges::find_if(
      members, [&](ServerIndex server) { return std::ranges::count(pair, server) == 0; });
  if (leaving == members.end() || !SplitOffThreeCopyDisks(model, ring)) return;
  const size_t first_slot = leaving - members.begin() + 1;
  const size_t path_length = members.size() - members.size() % 2;

  const auto list_moves = [&](size_t parity) {
    std::vector<std::pair<Position, size_t>> moves;
    for (size_t i = 0; i < path_length; ++i) {
      const uint32_t slot = (first_slot + i) % members.size();
      const size_t color = (i + parity) % 2;
      if (members[slot] != pair[color]) moves.push_back({{ring, slot}, color});
    }
    return moves;
  };
  const auto moves =
      std::min(list_moves(0), list_moves(1),
               [](const auto& left, const auto& right) { return left.size() < right.size(); });

  // The disks that do not fit in this change get a template of their own.
  const std::span<const DiskIndex> disks = model.rings[ring].disks;
  if (disks.size() * moves.size() > kMaxMovesPerCall) {
    model.SplitRing(ring, disks.subspan(kMaxMovesPerCall / moves.size()));
  }
  std::array<std::vector<DiskSlot>, 2> slots;
  for (const auto& [position, color] : moves) {
    std::ranges::copy(ListSlots(model, position), std::back_inserter(slots[color]));
  }
  // The two servers exchange slots, so each has the space of those that it gives away.
  const auto add_source_bytes = [&](double sign) {
    for (const std::vector<DiskSlot>& moved_slots : slots) {
      for (const DiskSlot slot : moved_slots) {
        Store& source = model.stores[model.GetStore(slot)];
        source.planned_bytes += sign * model.GetBytes(slot);
        source.reported_bytes += sign * model.GetBytes(slot);
      }
    }
  };
  add_source_bytes(-1);
  const std::array targets = {ChooseStores(model, pair[0], slots[0], kRequired),
                              ChooseStores(model, pair[1], slots[1], kRequired)};
  add_source_bytes(1);
  if (!targets[0] || !targets[1]) return;
  for (const auto& [position, color] : moves) model.SetServer(position, pair[color]);
  model.MoveSlots(slots[0], *targets[0]);
  model.MoveSlots(slots[1], *targets[1]);
}

// Among three `servers`, a lost slot that fits no sibling can have both others as its neighbors.
// Its server then leaves that ring, as it would after the loss of all its devices.
void RecolorRingsWithLostSlots(ClusterModel& model, const std::vector<ServerIndex>& servers) {
  for (size_t index = 0; index < 3; ++index) {
    // A copy, because a move changes the list.
    const std::vector<Position> positions = model.servers[servers[index]].positions;
    for (const Position position : positions) {
      if (model.GetMoveCount() == 0 && HasLostSlot(model, position))
        RecolorRing(model, position.ring, {servers[(index + 1) % 3], servers[(index + 2) % 3]});
    }
  }
}

void Evacuate(ClusterModel& model) {
  std::vector<ServerIndex> remaining;
  for (ServerIndex server = 0; server < model.servers.size(); ++server) {
    if (model.servers[server].capacity > 0) remaining.push_back(server);
  }
  AddSourceLoads(model);
  MoveExcessToOtherServers(model);
  int bisection_count = 0;
  for (const Pass& pass : kPasses) {
    // A pass runs only once those before it have searched completely.
    if (bisection_count == kMaxBisectionsPerCall) return;
    const auto has_work = [&](const Store& store) {
      return store.is_leaving && store.load > model.slot_allowance / 2 &&
             !(pass.skips_up_devices && store.is_up);
    };
    if (std::ranges::none_of(model.stores, has_work)) continue;
    model.SetMaxFill(pass.max_fill);
    // A split appends a ring, which this loop then visits too.
    for (RingIndex ring = 0; ring < model.rings.size(); ++ring) {
      if (model.GetMoveCount() >= kMaxMovesPerCall) return;
      if (remaining.size() == 2) RecolorRing(model, ring, {remaining[0], remaining[1]});
      for (uint32_t slot = 0; slot < model.rings[ring].servers.size(); ++slot) {
        if (model.servers[model.rings[ring].servers[slot]].has_leaving_store &&
            model.GetMoveCount() < kMaxMovesPerCall) {
          EvacuatePosition(model, {ring, slot}, pass, bisection_count);
        }
      }
    }
    if (pass.skips_up_devices && model.GetMoveCount() == 0) EvacuateByExchange(model);
    if (pass.skips_up_devices && remaining.size() == 3) RecolorRingsWithLostSlots(model, remaining);
  }
}

// The planned bytes assume that a disk's segments have one size. If they differ, one device can be
// too full by its plan and another by its report. Without copies in progress the reports are exact.
void EvacuateByReportedBytes(ClusterModel& model) {
  model.SetMaxFill(kLostSlotPass.max_fill);
  model.LimitPlannedBytesToReports();
  int bisection_count = 0;
  for (const Server& server : model.servers) {
    for (const Position position : server.positions) {
      if (!HasLostSlot(model, position)) continue;
      EvacuatePosition(model, position, kLostSlotPass, bisection_count);
      // A move changes the list.
      if (model.GetMoveCount() != 0) return;
    }
  }
  EvacuateByExchange(model);
}

}  // namespace
}  // namespace planner

PlacementChange PlanEvacuation(const PlacementInput& input) {
  if (std::ranges::none_of(input.stores, [&](const auto& entry) {
        return entry.second.IsEvacuated() && input.store_slot_counts.contains(entry.first);
      })) {
    return {};
  }
  auto model = planner::ClusterModel::BuildForMoves(input);
  planner::Evacuate(model);
  if (model.GetMoveCount() == 0 && input.active_copy_counts.empty())
    planner::EvacuateByReportedBytes(model);
  return model.BuildChange();
}

}  // namespace petal
