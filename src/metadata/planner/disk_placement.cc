// PlaceDisk: reuses a ring template or builds a new one, and chooses a device for each slot.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/check.h"
#include "metadata/placement.h"
#include "metadata/planner/cluster_model.h"
#include "metadata/planner/home_spread.h"
#include "metadata/planner/target_selection.h"

namespace petal {
namespace planner {
namespace {

// A new ring corrects a server's load by at most this many slots. Otherwise the emptiest servers
// would alternate in it, and have only each other as neighbors.
constexpr double kMaxCorrectionSlots = 2;
constexpr int kMaxBuildAttempts = 4;
// Rings that cover the same servers are equally dense. The one with the fewest disks is chosen, or
// a server would share most of its data with two neighbors.
constexpr double kTieBreakWeight = 1e-9;
// A device's slots at the same position count this many more times. They have the same neighbors,
// so the device would be the source of all of them in one repair. Below 1, empty disks still
// give the devices equal slot counts.
constexpr double kPositionLoadCost = 0.9;

struct RingScore {
  // This and `missing_rack_count` are as in SpreadDefects.
  int missing_server_count = 0;
  size_t down_count = 0;
  // Beyond those that the number of racks forces.
  size_t rack_conflict_count = 0;
  int missing_rack_count = 0;
  double density_sum = 0;

  auto GetDefects() const {
    return std::tuple(missing_server_count, down_count, rack_conflict_count, missing_rack_count);
  }
  friend auto operator<=>(const RingScore&, const RingScore&) = default;
};

// Returns nothing if a server of `ring` cannot take a slot.
std::optional<RingScore> ScoreRing(const ClusterModel& model, const Ring& ring,
                                   uint32_t copy_count) {
  RingScore score;
  uint32_t previous_rack = model.servers[ring.servers.back()].rack;
  for (const ServerIndex index : ring.servers) {
    const Server& server = model.servers[index];
    if (server.free_bytes[kLastResort] < 0) return std::nullopt;
    if (server.free_bytes[kRequired] < 0) ++score.down_count;
    if (server.rack == previous_rack && model.rack_count > 1) ++score.rack_conflict_count;
    score.density_sum += (server.load + model.slot_allowance / 2) / server.capacity;
    previous_rack = server.rack;
  }
  if (model.rack_count == 2) score.rack_conflict_count -= ring.servers.size() % 2;
  if (copy_count > kMinCopyCount) {
    const SpreadDefects defects = CountRingDefects(model, ring);
    score.missing_server_count = defects.missing_server_count;
    score.missing_rack_count = defects.missing_rack_count;
  }
  return score;
}

// Each ring size gets the share of the position budget that its disks have of all slots.
bool IsBelowTemplateBudget(const ClusterModel& model, const PlacementInput& input,
                           uint32_t slot_count) {
  size_t all_slots = slot_count;
  size_t same_size_slots = slot_count;
  size_t same_size_positions = slot_count;
  auto ring = model.rings.begin();
  for (const auto& [id, disks] : input.template_disks) {
    while (ring->id != id) ++ring;
    all_slots += disks.size() * ring->servers.size();
    if (ring->servers.size() != slot_count) continue;
    same_size_slots += disks.size() * slot_count;
    same_size_positions += slot_count;
  }
  return same_size_positions * all_slots <= model.GetPositionBudget() * same_size_slots;
}

void AssignPosition(ClusterModel& model, Position position, ServerIndex server) {
  const ServerIndex source = model.rings[position.ring].servers[position.slot];
  if (source != kNoServer) model.servers[source].load -= model.slot_allowance;
  if (server != kNoServer) model.servers[server].load += model.slot_allowance;
  model.SetServer(position, server);
}

// Fills the empty positions of `ring` in order. Returns a server whose position made a scatter
// width exceed the maximum, or kNoServer.
ServerIndex FillRing(ClusterModel& model, RingIndex ring) {
  ServerIndex violating_server = kNoServer;
  for (uint32_t slot = 0; slot < model.rings[ring].servers.size(); ++slot) {
    if (model.rings[ring].servers[slot] != kNoServer) continue;
    const auto choice = ChooseServer(
        model, {.position = {ring, slot}, .load = model.slot_allowance}, AcceptAnyServer);
    PETAL_CHECK(choice.has_value());
    if (choice->penalty.exceeds_max_width) violating_server = choice->server;
    AssignPosition(model, {ring, slot}, choice->server);
  }
  return violating_server;
}

// Appends a ring to `model`, which must have enough eligible servers. Overwrites Server::load.
void BuildRing(ClusterModel& model, uint32_t slot_count, uint32_t copy_count) {
  model.BuildGraph();
  const double slot_load = model.slot_allowance;
  for (Server& server : model.servers) {
    const double share = model.mean_density * server.capacity;
    const double excess = server.load - share;
    const double limit = kMaxCorrectionSlots * slot_load;
    // The last term keeps the order of the servers that are beyond the limit.
    server.load = share + std::clamp(excess, -limit, limit) + slot_load * excess / (share + limit);
  }
  const RingIndex ring = model.rings.size();
  model.rings.push_back({.id = model.GetUnusedTemplateId(),
                         .servers = std::vector<ServerIndex>(slot_count, kNoServer),
                         .copy_count = copy_count});
  // The last position has little choice. If a server is needed there but these neighbors would
  // exceed its scatter width, as for the only server of a third rack, the ring starts from it.
  ServerIndex first_server = kNoServer;
  for (int attempt = 0; attempt < kMaxBuildAttempts; ++attempt) {
    for (uint32_t slot = 0; slot < slot_count; ++slot) {
      AssignPosition(model, {ring, slot}, slot == 0 ? first_server : kNoServer);
    }
    first_server = FillRing(model, ring);
    if (first_server == kNoServer) break;
  }
  // The greedy pass trades balance for varied neighbors, and has little choice at the last slot.
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    const Position position = {ring, slot};
    const Server& source = model.servers[model.rings[ring].servers[slot]];
    if (source.load <= model.mean_density * source.capacity + slot_load) continue;
    const auto choice =
        ChooseServer(model, {.position = position, .load = slot_load}, [&](ServerIndex server) {
          return ComputeGain(source, model.servers[server], slot_load) > 0;
        });
    if (choice && choice->penalty == Penalty{}) AssignPosition(model, position, choice->server);
  }
}

Status CheckServerCount(const ClusterModel& model, uint32_t slot_count, uint32_t copy_count) {
  const auto count = std::ranges::count_if(
      model.servers, [](const Server& server) { return server.free_bytes[kLastResort] >= 0; });
  if (count < copy_count) {
    return absl::FailedPreconditionError(
        fmt::format("a disk with {0} copies needs {0} storage servers that are not leaving and are "
                    "under {1:.0f}% full, but the "
                    "cluster has {2}; add a server or free some space",
                    copy_count, kMaxFill * 100, count));
  }
  if (count == 2 && slot_count % 2 != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "2 storage servers cannot form a ring of {} slots; use an even slot count or add a server",
        slot_count));
  }
  return absl::OkStatus();
}

std::vector<StoreId> ChooseDevices(ClusterModel& model, const PlacementInput& input,
                                   const Ring& ring) {
  std::vector<const PlacementDisk*> ring_disks;
  if (const auto disks = input.template_disks.find(ring.id); disks != input.template_disks.end()) {
    for (const DiskId id : disks->second) ring_disks.push_back(&input.disks.at(id));
  }
  std::vector<StoreId> slots;
  absl::flat_hash_map<StoreId, double> position_loads;
  for (const ServerIndex server : ring.servers) {
    position_loads.clear();
    for (const PlacementDisk* disk : ring_disks)
      position_loads[disk->slots[slots.size()]] += disk->GetSlotBytes() + model.slot_allowance;
    const auto get_extra_load = [&](const Store& store) {
      return kPositionLoadCost * position_loads[store.id];
    };
    const bool is_up = model.servers[server].free_bytes[kRequired] >= 0;
    const std::optional<StoreIndex> store = ChooseStore(
        model, server, model.slot_allowance, 0, is_up ? kRequired : kLastResort, get_extra_load);
    PETAL_CHECK(store.has_value());
    model.stores[*store].load += model.slot_allowance;
    slots.push_back(model.stores[*store].id);
  }
  return slots;
}

DiskPlacement ChoosePlacement(ClusterModel& model, const PlacementInput& input, uint32_t slot_count,
                              uint32_t copy_count) {
  std::optional<std::pair<RingScore, RingIndex>> best;
  if (!IsBelowTemplateBudget(model, input, slot_count)) {
    for (RingIndex ring = 0; ring < model.rings.size(); ++ring) {
      if (model.rings[ring].servers.size() != slot_count) continue;
      std::optional<RingScore> score = ScoreRing(model, model.rings[ring], copy_count);
      if (!score) continue;
      const auto disks = input.template_disks.find(model.rings[ring].id);
      if (disks != input.template_disks.end()) {
        score->density_sum *= 1 + kTieBreakWeight * static_cast<double>(disks->second.size());
      }
      if (!best || *score < best->first) best = {*score, ring};
    }
  }

  DiskPlacement placement = {.copy_count = copy_count};
  if (!best || best->first.GetDefects() != RingScore{}.GetDefects()) {
    BuildRing(model, slot_count, copy_count);
    const std::optional<RingScore> score = ScoreRing(model, model.rings.back(), copy_count);
    PETAL_CHECK(score.has_value());
    if (!best || score->GetDefects() < best->first.GetDefects()) {
      best = {*score, model.rings.size() - 1};
      placement.new_template_servers = model.BuildChange().ring_templates[model.rings.back().id];
    }
  }
  placement.ring_template = model.rings[best->second].id;
  placement.slots = ChooseDevices(model, input, model.rings[best->second]);
  return placement;
}

}  // namespace
}  // namespace planner

StatusOr<DiskPlacement> PlaceDisk(const PlacementInput& input, DiskId disk, uint32_t slot_count,
                                  uint32_t copy_count) {
  PETAL_CHECK(!input.disks.contains(disk));
  if (slot_count < kMinSlotCount || slot_count > kMaxSlotCount) {
    return absl::InvalidArgumentError(fmt::format("the slot count is {}; use a value from {} to {}",
                                                  slot_count, kMinSlotCount, kMaxSlotCount));
  }
  auto model = planner::ClusterModel::BuildForNewDisk(input, slot_count);
  PETAL_RETURN_IF_ERROR(planner::CheckServerCount(model, slot_count, copy_count));
  return planner::ChoosePlacement(model, input, slot_count, copy_count);
}

}  // namespace petal
