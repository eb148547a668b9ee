#include "metadata/planner/position_moves.h"

#include <algorithm>

namespace petal::planner {
namespace {

// A server can have enough free bytes in total, yet no way to fit the slots on its devices.
constexpr size_t kMaxRejectedServers = 4;

}  // namespace

std::vector<DiskSlot> ListSlots(const ClusterModel& model, Position position) {
  const std::vector<DiskIndex>& disks = model.rings[position.ring].disks;
  std::vector<DiskSlot> slots;
  slots.reserve(disks.size());
  for (const DiskIndex disk : disks) slots.push_back({disk, position.slot});
  return slots;
}

ServerRequest MakeRequest(const ClusterModel& model, Position position,
                          std::span<const DiskSlot> slots, Eligibility eligibility) {
  ServerRequest request = {
      .position = position,
      .is_whole_position = slots.size() == model.rings[position.ring].disks.size(),
      .eligibility = eligibility};
  for (const DiskSlot slot : slots) {
    request.is_repair |= model.IsLost(slot);
    request.load += model.GetLoad(slot);
    request.bytes += model.GetBytes(slot);
    request.third_copy_bytes += model.disks[slot.disk].third_copy_bytes;
  }
  return request;
}

bool WouldLoseHomes(const ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                    ServerIndex server) {
  const Ring& ring = model.rings[position.ring];
  if (ring.copy_count == kMinCopyCount) return false;
  absl::InlinedVector<ServerIndex, kMaxCopyCount> servers = {server};
  for (uint32_t slot = 0; slot < ring.servers.size(); ++slot) {
    if (slot == position.slot || std::ranges::count(servers, ring.servers[slot]) != 0) continue;
    servers.push_back(ring.servers[slot]);
    if (servers.size() == kMaxCopyCount) return false;
  }
  return std::ranges::count(servers, ring.servers[position.slot]) == 0 &&
         std::ranges::any_of(slots, [&](DiskSlot slot) {
           return model.disks[slot.disk].original->copy_count > servers.size();
         });
}

bool MoveToServer(ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                  ServerIndex server, Eligibility eligibility) {
  if (WouldLoseHomes(model, position, slots, server)) return false;
  auto targets = ChooseStores(model, server, slots, std::max(eligibility, kRequired));
  if (!targets && eligibility == kLastResort) {
    targets = ChooseStores(model, server, slots, kLastResort);
  }
  if (!targets) return false;
  if (slots.size() < model.rings[position.ring].disks.size()) {
    std::vector<DiskIndex> disks;
    for (const DiskSlot slot : slots) disks.push_back(slot.disk);
    position.ring = model.SplitRing(position.ring, disks);
  }
  model.SetServer(position, server);
  model.MoveSlots(slots, *targets);
  return true;
}

bool MoveToBestServer(ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                      Eligibility eligibility, ServerFilter filter) {
  const ServerRequest request = MakeRequest(model, position, slots, eligibility);
  std::vector<ServerIndex> rejected;
  while (rejected.size() < kMaxRejectedServers) {
    const std::optional<ServerChoice> choice =
        ChooseServer(model, request, [&](ServerIndex server) {
          return !(eligibility == kOptional && model.servers[server].is_busy) &&
                 std::ranges::count(rejected, server) == 0 &&
                 !WouldLoseHomes(model, position, slots, server) && filter(server);
        });
    if (!choice) return false;
    if (choice->penalty.exceeds_max_width) {
      if (!request.is_whole_position &&
          MoveToBestServer(model, position, ListSlots(model, position), eligibility, filter)) {
        return true;
      }
      if (eligibility == kOptional) return false;
    }
    if (MoveToServer(model, position, slots, choice->server, eligibility)) return true;
    rejected.push_back(choice->server);
  }
  return false;
}

bool MoveToSibling(ClusterModel& model, DiskSlot slot, Eligibility eligibility) {
  const StoreIndex source = model.GetStore(slot);
  const auto targets = ChooseStores(model, model.stores[source].server, {&slot, 1}, eligibility);
  if (!targets || targets->front() == source) return false;
  if (eligibility == kOptional && model.stores[targets->front()].IsBusy()) return false;
  model.MoveSlots({&slot, 1}, *targets);
  return true;
}

}  // namespace petal::planner
