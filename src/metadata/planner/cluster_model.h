#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "metadata/placement.h"
#include "metadata/planner/neighbor_graph.h"
#include "protocol/fill_limits.h"

namespace petal::planner {

// Indexes into the vectors of ClusterModel.
using StoreIndex = uint32_t;
using RingIndex = uint32_t;
using DiskIndex = uint32_t;

// Rebalancing starts no move at a device with this many segment copies under way.
inline constexpr uint32_t kMaxCopiesPerStore = 8;

// A change must fit in one Paxos command, at up to 17 bytes a move.
inline constexpr size_t kMaxMovesPerCall = 32768;

// Which devices may receive a slot. Each value selects a subset of the one before it.
enum Eligibility : uint8_t {
  kLastResort,  // Not leaving, and within the model's maximum fill.
  kRequired,    // Also up.
  kOptional,    // Also within kMaxOptionalFill, and not much busier than the mean.
};

// One position of one ring template: that slot of each of the template's disks.
struct Position {
  RingIndex ring = 0;
  uint32_t slot = 0;

  friend bool operator==(const Position&, const Position&) = default;
};

struct DiskSlot {
  DiskIndex disk = 0;
  uint32_t slot = 0;
};

// "Load" is the quantity that the planner balances: bytes, plus an allowance for each slot.
struct Store {
  StoreId id = 0;
  ServerIndex server = 0;
  uint32_t copy_count = 0;
  int slot_count = 0;
  bool is_up = true;
  bool is_leaving = false;
  bool is_blocked_target = false;
  double capacity = 0;
  double utilization = 0;
  // The sum over its busy slots. Unlike `utilization`, it does not lag behind moves.
  double busy_utilization = 0;
  double load = 0;
  // The sum over its slots, which does not depend on the progress of copies.
  double planned_bytes = 0;
  // PlacementStore::used_bytes without extra_bytes, adjusted for the moves of this plan.
  double reported_bytes = 0;
  // The load that it sends or receives to replace lost slots.
  double repair_load = 0;

  bool IsBusy() const { return copy_count >= kMaxCopiesPerStore; }
  void AddBytes(double bytes, double added_load) {
    load += added_load;
    planned_bytes += bytes;
    reported_bytes += bytes;
  }
};

struct Server {
  ServerId id = 0;
  uint32_t rack = 0;
  int slot_count = 0;
  // Of the devices that are not leaving; 0 if the whole server leaves.
  double capacity = 0;
  double leaving_capacity = 0;
  double load = 0;
  // The part of `load` that this plan moved here.
  double received_load = 0;
  // The sum over its devices.
  double repair_load = 0;
  // The sum of GetFreeBytes by Eligibility; negative if no device is eligible.
  std::array<double, 3> free_bytes = {};
  bool has_leaving_store = false;
  // A device is down or busy, so the server takes no part in optional moves between servers.
  bool is_busy = false;
  absl::InlinedVector<StoreIndex, 12> stores;
  std::vector<Position> positions;
};

struct Ring {
  TemplateId id = 0;
  std::vector<ServerIndex> servers;
  std::vector<DiskIndex> disks;
  // The mean over its positions.
  double load = 0;
  // The highest of its disks.
  uint32_t copy_count = kMinCopyCount;
  // The sum over its disks.
  double third_copy_bytes = 0;
  // Empty without a three-copy disk.
  ThirdHomes third_homes;
  bool is_changed = false;
};

struct Disk {
  DiskId id = 0;
  RingIndex ring = 0;
  const PlacementDisk* original = nullptr;
  // Both are the mean over its slots.
  double slot_bytes = 0;
  double slot_load = 0;
  // The bytes of one segment if it has three copies; otherwise 0.
  double third_copy_bytes = 0;
  // Empty until this plan moves one of the disk's slots.
  std::vector<StoreId> new_slots;
};

// A mutable, densely indexed copy of a PlacementInput, on which one plan is made. Callers read the
// fields, and change slots and rings through the methods. `input` must outlive the model.
class ClusterModel {
 public:
  // Takes O(stores + template positions), and leaves `disks`, `graph` and Server::positions empty.
  // `new_slot_count` is the size of the disk to be placed.
  static ClusterModel BuildForNewDisk(const PlacementInput& input, uint32_t new_slot_count);
  // Takes O(stores + template positions + disks).
  static ClusterModel BuildForMoves(const PlacementInput& input);
  // Fills `graph`, without the edges of leaving servers. BuildForMoves has done so.
  void BuildGraph();

  // The number of template positions, over all templates, that the planner aims for.
  size_t GetPositionBudget() const;
  size_t GetPositionCount() const;
  TemplateId GetUnusedTemplateId() const { return rings.empty() ? 1 : rings.back().id + 1; }
  StoreIndex GetStore(DiskSlot slot) const;
  StoreIndex GetStoreIndex(StoreId id) const { return store_indexes_.at(id); }
  // Whether the device of `slot` is leaving and down.
  bool IsLost(DiskSlot slot) const;
  double GetBytes(DiskSlot slot) const;
  double GetLoad(DiskSlot slot) const { return GetBytes(slot) + slot_allowance; }
  double GetPositionLoad(Position position) const;
  double GetPositionBytes(Position position) const;
  // An empty position is in a server and a rack of its own, which `slot` identifies.
  SlotLocation LocateServer(ServerIndex server, uint32_t slot) const {
    return server == kNoServer ? SlotLocation{~slot, ~slot}
                               : SlotLocation{server, servers[server].rack};
  }
  // The part of its device's utilization that `slot` causes; 0 unless it is busy.
  double GetUtilization(DiskSlot slot) const;
  bool IsHot(double utilization) const;
  // Whether `slot` is busy, and would make `store` hot.
  bool WouldOverload(const Store& store, DiskSlot slot) const;
  // The bytes that `store` can still receive; negative if it is not eligible.
  double GetFreeBytes(const Store& store, Eligibility eligibility) const;
  // Returns kNoServer for a leaving server, which `graph` omits, and otherwise `server`.
  ServerIndex GetVertex(ServerIndex server) const;
  size_t GetMoveCount() const { return move_count_; }

  // Replaces kMaxFill as the limit of kRequired and kLastResort.
  void SetMaxFill(double max_fill);
  // Makes the free bytes depend only on the reports, and on the moves of this plan.
  void LimitPlannedBytesToReports();
  void AddRepairLoad(StoreIndex store, double load);
  // Moves slots[i] to targets[i]. A move between servers also needs SetServer.
  void MoveSlots(std::span<const DiskSlot> slots, std::span<const StoreIndex> targets);
  // kNoServer empties a position of a ring that is under construction.
  void SetServer(Position position, ServerIndex server);
  // Moves `moved_disks`, a proper subset of the disks of `ring`, to a copy of it, and returns that.
  RingIndex SplitRing(RingIndex ring, std::span<const DiskIndex> moved_disks);

  // Returns the difference from the input.
  PlacementChange BuildChange() const;

  std::vector<Server> servers;
  std::vector<Store> stores;
  std::vector<Ring> rings;
  std::vector<Disk> disks;
  NeighborGraph graph;

  // These five omit leaving servers and devices.
  size_t server_count = 0;
  size_t rack_count = 0;
  double total_capacity = 0;
  // Load per byte of capacity.
  double mean_density = 0;
  double mean_utilization = 0;
  // The load of an empty slot.
  double slot_allowance = 0;
  // The load-weighted mean load of a slot. A smaller imbalance is rounding error.
  double load_granularity = 0;
  // Slots per byte of capacity.
  double mean_slot_density = 0;
  bool are_sizes_changing = false;

 private:
  explicit ClusterModel(const PlacementInput& input);
  void AddDisks(const PlacementInput& input);
  void SetStoreLoads();
  uint32_t CountSegments(DiskSlot slot) const;
  ThirdHomes FindRingThirdHomes(const Ring& ring) const;
  // Derives the fields about third copies from ring.disks.
  void SummarizeRing(Ring& ring) const;
  // Accounts the third homes of `ring` to their devices after a change of its servers.
  void ShiftThirdHomes(Ring& ring);
  void SummarizeServer(Server& server);
  void SummarizeServers();
  void UpdateEdges(Position position, int delta);
  void AddRingEdges(const Ring& ring);
  void AddRingPositions(RingIndex ring);

  const PlacementInput* input_;
  std::vector<StoreIndex> store_indexes_;  // By StoreId.
  size_t move_count_ = 0;
  double max_fill_ = kMaxFill;
};

inline Neighbors GetNeighbors(std::span<const ServerIndex> ring, uint32_t slot) {
  return {.left = ring[(slot == 0 ? ring.size() : slot) - 1],
          .right = ring[slot + 1 == ring.size() ? 0 : slot + 1]};
}

}  // namespace petal::planner
