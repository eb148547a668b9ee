#include "metadata/planner/home_spread.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// Each search takes O(servers).
constexpr int kMaxSpreadSearchCount = 256;

using DefectCount = int SpreadDefects::*;

// Moves positions of `ring` so that its `defect_count` falls.
void RepairRing(ClusterModel& model, RingIndex ring, DefectCount defect_count, int& search_count) {
  // A ring gets all positions of a missing server in one step. Otherwise the first would become a
  // home of every segment.
  const bool is_required = defect_count == &SpreadDefects::missing_server_count;
  const auto slot_count = static_cast<uint32_t>(model.rings[ring].servers.size());
  // The positions in the most defective windows go first, so that few have to move.
  for (int min_count = kHomeWindowSize; min_count > 0; --min_count) {
    for (uint32_t slot = 0; slot < slot_count; ++slot) {
      const Position position = {ring, slot};
      const SpreadDefects defects = PredictHomeShift(model, position, kNoServer).old_defects;
      if (defects.*defect_count != min_count) continue;
      if (model.GetMoveCount() >= kMaxMovesPerCall) return;
      if (!is_required) {
        if (model.servers[model.rings[ring].servers[slot]].is_busy) continue;
        if (IsStepFull(model) || search_count >= kMaxSpreadSearchCount) return;
      }
      ++search_count;
      MoveToBestServer(model, position, ListSlots(model, position),
                       is_required ? kRequired : kOptional, [&](ServerIndex target) {
                         const SpreadDefects new_defects =
                             PredictHomeShift(model, position, target).new_defects;
                         return new_defects.*defect_count < min_count &&
                                (is_required || KeepsSeparation(model, position, target));
                       });
    }
  }
}

}  // namespace

void RepairHomeSpread(ClusterModel& model) {
  if (model.server_count < kMaxCopyCount) return;
  for (const DefectCount defect_count :
       {&SpreadDefects::missing_server_count, &SpreadDefects::missing_rack_count}) {
    int search_count = 0;
    for (RingIndex ring = 0; ring < model.rings.size() && search_count < kMaxSpreadSearchCount;
         ++ring) {
      if (model.rings[ring].copy_count > kMinCopyCount &&
          CountRingDefects(model, model.rings[ring]).*defect_count > 0) {
        RepairRing(model, ring, defect_count, search_count);
      }
    }
  }
}

}  // namespace petal::planner
