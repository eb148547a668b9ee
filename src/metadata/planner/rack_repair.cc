#include <optional>

#include "metadata/planner/home_spread.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// Each search takes O(servers).
constexpr int kMaxSearchesPerStep = 256;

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

}  // namespace

void RepairRacks(ClusterModel& model) {
  if (model.rack_count < 2) return;
  const bool has_two_racks = model.rack_count == 2;
  int search_count = 0;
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
  }
}

}  // namespace petal::planner
