#include "metadata/planner/home_spread.h"

#include <algorithm>

namespace petal::planner {
namespace {

// A ring with `server` at `slot`.
struct EditedRing {
  ServerIndex GetServer(size_t index) const {
    index %= ring.servers.size();
    return index == slot ? server : ring.servers[index];
  }

  const Ring& ring;
  uint32_t slot;
  ServerIndex server;
};

// Returns the offset of the third home of `segment`, or 0 if that is outside the window.
uint32_t ExamineSegment(const ClusterModel& model, const EditedRing& edited, uint32_t segment,
                        SpreadDefects& defects) {
  const auto slot_count = static_cast<uint32_t>(edited.ring.servers.size());
  const auto locate_slot = [&](uint32_t slot) {
    return model.LocateServer(edited.GetServer(slot), slot);
  };
  const uint32_t offset = FindThirdHomeOffset(slot_count, segment, locate_slot);
  if (offset == 0 || offset >= kHomeWindowSize) {
    ++defects.missing_server_count;
    return 0;
  }
  const uint32_t rack = locate_slot(segment + offset).rack;
  if (model.rack_count >= kMaxCopyCount &&
      (rack == locate_slot(segment).rack || rack == locate_slot(segment + 1).rack)) {
    ++defects.missing_rack_count;
  }
  return offset;
}

void AddThirdHomes(HomeShift& shift, ServerIndex server, int count) {
  auto* delta = std::ranges::find(shift.deltas, server, &HomeShift::ServerDelta::server);
  if (delta == shift.deltas.end()) return shift.deltas.push_back({server, count});
  delta->third_home_count += count;
}

}  // namespace

SpreadDefects CountRingDefects(const ClusterModel& model, const Ring& ring) {
  SpreadDefects defects;
  for (uint32_t segment = 0; segment < ring.servers.size(); ++segment) {
    ExamineSegment(model, {ring, 0, ring.servers[0]}, segment, defects);
  }
  return defects;
}

HomeShift PredictHomeShift(const ClusterModel& model, Position position, ServerIndex server) {
  const Ring& ring = model.rings[position.ring];
  const EditedRing old_ring = {ring, position.slot, ring.servers[position.slot]};
  const EditedRing new_ring = {ring, position.slot, server};
  HomeShift shift = {.deltas = {{old_ring.server}, {server}}};
  if (ring.copy_count == kMinCopyCount) return shift;
  const auto slot_count = static_cast<uint32_t>(ring.servers.size());
  for (uint32_t distance = 0; distance < std::min(kHomeWindowSize, slot_count); ++distance) {
    const uint32_t segment = (position.slot + slot_count - distance) % slot_count;
    const uint32_t old_offset = ExamineSegment(model, old_ring, segment, shift.old_defects);
    const uint32_t new_offset = ExamineSegment(model, new_ring, segment, shift.new_defects);
    const auto get_slot = [&](uint32_t offset) {
      return offset == 0 ? std::nullopt : std::optional((segment + offset) % slot_count);
    };
    if (old_offset != new_offset)
      shift.moved_homes.push_back({get_slot(old_offset), get_slot(new_offset)});
    if (old_offset != 0) AddThirdHomes(shift, old_ring.GetServer(segment + old_offset), -1);
    if (new_offset == 0) continue;
    AddThirdHomes(shift, new_ring.GetServer(segment + new_offset), 1);
    if (new_offset == distance) ++shift.segment_count;
  }
  return shift;
}

bool HasSpaceForShift(const ClusterModel& model, const HomeShift& shift, double segment_bytes,
                      Eligibility eligibility) {
  return std::ranges::all_of(shift.deltas, [&](HomeShift::ServerDelta delta) {
    // The positions of a leaving server are about to move too.
    return delta.third_home_count <= 0 || model.GetVertex(delta.server) == kNoServer ||
           segment_bytes == 0 ||
           delta.third_home_count * segment_bytes <=
               model.servers[delta.server].free_bytes[eligibility];
  });
}

}  // namespace petal::planner
