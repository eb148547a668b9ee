#include <algorithm>
#include <optional>

#include "metadata/planner/home_spread.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// Each search takes O(servers).
constexpr int kMaxSearchesPerStep = 256;
// RealignRing copies the model, so a step tries only as many rings as copy this many devices.
constexpr size_t kMaxCopiedStoreCount = 65536;

// With two racks, one move cannot remove an isolated conflict: a whole run of positions has to
// change rack. Returns which ones do, for the alternation that is nearer to the present ring.
std::vector<bool> FindMisalignedSlots(const ClusterModel& model, const Ring& ring) {
  const size_t slot_count = ring.servers.size();
  const auto get_rack = [&](size_t slot) {
    return model.servers[ring.servers[slot % slot_count]].rack;
  };
  std::vector<bool> is_misaligned(slot_count);
  size_t conflict_count = 0;
  for (size_t slot = 0; slot < slot_count; ++slot) {
    if (model.servers[ring.servers[slot]].capacity == 0) return std::vector<bool>(slot_count);
    if (get_rack(slot) == get_rack(slot + 1)) ++conflict_count;
    is_misaligned[slot] = (get_rack(slot) == get_rack(0)) != (slot % 2 == 0);
  }
  if (conflict_count <= slot_count % 2) return std::vector<bool>(slot_count);
  const size_t misaligned_count = std::count(is_misaligned.begin(), is_misaligned.end(), true);
  if (2 * misaligned_count > slot_count) is_misaligned.flip();
  return is_misaligned;
}

// Moves all misaligned positions of `ring` to the other rack, or none. In small racks, each single
// move could make a server its own neighbor.
void RealignRing(ClusterModel& model, RingIndex ring, const std::vector<bool>& is_misaligned,
                 size_t& copied_store_count) {
  if (std::ranges::count(is_misaligned, true) == 0 || copied_store_count >= kMaxCopiedStoreCount ||
      model.GetMoveCount() != 0 || std::ranges::any_of(model.servers, &Server::is_busy) ||
      model.rings[ring].disks.size() * is_misaligned.size() > kMaxMovesPerCall) {
    return;
  }
  copied_store_count += model.stores.size();
  ClusterModel trial = model;
  const std::vector<ServerIndex>& members = trial.rings[ring].servers;
  for (uint32_t slot = 0; slot < members.size(); ++slot) {
    if (!is_misaligned[slot]) continue;
    const uint32_t rack = trial.servers[members[slot]].rack;
    const auto get_rank = [&](const Server& server) {
      const bool is_target = server.rack != rack && server.free_bytes[kOptional] >= 0;
      return std::pair(!is_target, is_target ? server.load / server.capacity : 0);
    };
    const auto target = std::ranges::min_element(trial.servers, {}, get_rank);
    const Position position = {ring, slot};
    if (target->rack == rack || !MoveToServer(trial, position, ListSlots(trial, position),
                                              target - trial.servers.begin(), kOptional)) {
      return;
    }
  }
  // An odd ring keeps one conflict, which must be between two servers.
  if (members.front() == members.back()) return;
  // With two racks, the scatter width goes before the racks.
  const auto exceeds_width = [&](ServerIndex server) {
    return trial.graph.GetWidth(server) >
           std::max(static_cast<int>(kMaxScatterWidth), model.graph.GetWidth(server));
  };
  if (std::ranges::any_of(members, exceeds_width)) return;
  if (trial.rings[ring].copy_count > kMinCopyCount &&
      CountRingDefects(trial, trial.rings[ring]) > CountRingDefects(model, model.rings[ring])) {
    return;
  }
  model = std::move(trial);
}

}  // namespace

void RepairRacks(ClusterModel& model) {
  if (model.rack_count < 2) return;
  const bool has_two_racks = model.rack_count == 2;
  int search_count = 0;
  size_t copied_store_count = 0;
  for (RingIndex ring = 0; ring < model.rings.size(); ++ring) {
    const std::vector<bool> is_misaligned =
        has_two_racks ? FindMisalignedSlots(model, model.rings[ring]) : std::vector<bool>();
    for (uint32_t slot = 0; slot < model.rings[ring].servers.size(); ++slot) {
      const Position position = {ring, slot};
      const ServerIndex source = model.rings[ring].servers[slot];
      const int conflict_count = CountRackConflicts(model, position, source);
      if (conflict_count == 0 || model.servers[source].is_busy ||
          (has_two_racks && !is_misaligned[slot])) {
        continue;
      }
      if (IsStepFull(model) || ++search_count > kMaxSearchesPerStep) return;
      MoveToBestServer(
          model, position, ListSlots(model, position), kOptional, [&](ServerIndex target) {
            const HomeShift shift = PredictHomeShift(model, position, target);
            if (shift.new_defects.missing_server_count > shift.old_defects.missing_server_count)
              return false;
            return has_two_racks ? model.servers[target].rack != model.servers[source].rack
                                 : CountRackConflicts(model, position, target) < conflict_count;
          });
    }
    RealignRing(model, ring, is_misaligned, copied_store_count);
  }
}

}  // namespace petal::planner
