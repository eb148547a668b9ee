#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/id_map.h"
#include "base/status.h"
#include "metadata/homes.h"
#include "protocol/identifiers.h"

namespace petal {

using TemplateId = uint32_t;

inline constexpr uint32_t kDefaultSlotCount = 32;
inline constexpr uint32_t kMinSlotCount = 2;
// The maximum number of other servers that are adjacent to one server in the rings.
inline constexpr uint32_t kMaxScatterWidth = 32;

// The planner's view of one device.
struct PlacementStore {
  ServerId server = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  // Long-term average of the fraction of time that the device is busy.
  double utilization = 0;
  // False while it is down: it keeps its slots, and receives new ones only as a last resort.
  bool is_up = true;
  // Expelled or draining: all of its slots must move.
  bool is_leaving = false;
  // The part of `used_bytes` in spares and unfinished copies, whose data counts at other devices.
  uint64_t extra_bytes = 0;
  // It is down, and its slots move although it is not expelled yet.
  bool is_presumed_lost = false;

  bool IsEvacuated() const { return is_leaving || is_presumed_lost; }
};

// The planner's view of one disk. homes.h defines the slots that hold each segment.
struct PlacementDisk {
  TemplateId ring_template = 0;
  uint32_t copy_count = kMinCopyCount;
  std::vector<StoreId> slots;
  // Bytes of one copy, as last reported. Only SetPlacedDiskBytes may change it.
  uint64_t used_bytes = 0;
  // Derived from `copy_count`, and from the servers and racks of `slots`.
  ThirdHomes third_homes;

  HomeSlots GetHomeSlots(uint32_t segment) const;
  Homes GetHomes(uint32_t segment) const;
  double GetSegmentBytes() const {
    return static_cast<double>(used_bytes) / static_cast<double>(slots.size());
  }
  // The mean over the slots.
  double GetSlotBytes() const { return copy_count * GetSegmentBytes(); }
};

// Everything that placement decisions depend on. Slot i of a disk is on a device of server i of the
// disk's template. Only the functions below may change which disks exist, their templates, slots
// and copy counts, and the rack of a server with slots. A store that holds a slot must stay in
// `stores`, and the server of every store in `server_racks`. docs/placement.md describes the
// policy.
struct PlacementInput {
  // Servers in one rack have the same number; a server without a rack has a number of its own.
  IdMap<ServerId, uint32_t> server_racks;
  IdMap<StoreId, PlacementStore> stores;
  // The rings of servers that disks share.
  std::map<TemplateId, std::vector<ServerId>> ring_templates;
  IdMap<DiskId, PlacementDisk> disks;
  // Devices that are the source or target of a copy still under way, with the number of segments.
  std::map<StoreId, uint32_t> active_copy_counts;
  // Devices that lack the space to start a move that has been planned.
  std::set<StoreId> blocked_targets;
  // The segments that cause much of a device's utilization, each with its part of it.
  std::map<StoreId, std::map<SegmentId, double>> busy_segments;
  // The disks' sizes are changing, so an imbalance counts only if the slot counts show it too.
  bool are_sizes_changing = false;

  // Derived from `disks`, without empty entries or entries of 0.
  std::map<TemplateId, absl::btree_set<DiskId>> template_disks;
  absl::btree_map<StoreId, uint32_t> store_slot_counts;
  // The sum of each device's slots. Unlike the devices' reports, these are all of the same age.
  absl::flat_hash_map<StoreId, uint64_t> store_slot_bytes;
};

// A change to the placement, which the global state applies as one command.
struct PlacementChange {
  struct SlotMove {
    DiskId disk = 0;
    uint32_t slot = 0;
    StoreId store = 0;
  };

  // Templates to create or overwrite. The global state deletes a template that no disk uses.
  std::map<TemplateId, std::vector<ServerId>> ring_templates;
  // Disks that change template, as in a split. This moves no data.
  std::map<DiskId, TemplateId> disk_templates;
  std::vector<SlotMove> slot_moves;

  bool IsEmpty() const {
    return ring_templates.empty() && disk_templates.empty() && slot_moves.empty();
  }
};

struct DiskPlacement {
  TemplateId ring_template = 0;
  // Non-empty if the template is new.
  std::vector<ServerId> new_template_servers;
  std::vector<StoreId> slots;
  uint32_t copy_count = kMinCopyCount;
};

// Returns the entry that AddPlacedDisk would add.
PlacementDisk BuildPlacedDisk(const PlacementInput& input, const DiskPlacement& placement);

// Adds `disk`, which must not exist, with used_bytes 0, and its template if that is new. To rebuild
// an input, set ring_templates and then add each disk with empty new_template_servers.
void AddPlacedDisk(PlacementInput& input, DiskId disk, const DiskPlacement& placement);

// Removes `disk`, which must exist, and its template if no other disk uses it.
void RemovePlacedDisk(PlacementInput& input, DiskId disk);

void SetPlacedDiskBytes(PlacementInput& input, DiskId disk, uint64_t used_bytes);
void SetPlacedCopyCount(PlacementInput& input, DiskId disk, uint32_t copy_count);
// Takes O(slots of three-copy disks).
void MoveServerToRack(PlacementInput& input, ServerId server, uint32_t rack);

// Applies `change` and deletes the templates that no disk uses. No disk may have been added,
// removed or moved since `change` was planned.
void ApplyPlacementChange(PlacementInput& input, const PlacementChange& change);

// These functions are deterministic. Adjacent slots are always on different servers.

// Chooses the ring of a new disk. Fails with FailedPrecondition, naming the remedy, if the servers
// cannot form a ring of `slot_count` slots, and with InvalidArgument if that is out of range.
// `disk` must not be in `input`.
StatusOr<DiskPlacement> PlaceDisk(const PlacementInput& input, DiskId disk, uint32_t slot_count,
                                  uint32_t copy_count = kMinCopyCount);

// Moves every slot that can move off the leaving devices. With very many slots, or in an
// almost full cluster, that takes several calls, so call it again while such a device holds a slot.
// When only two servers remain, it also moves slots between those two, and may move both slots of
// one segment.
PlacementChange PlanEvacuation(const PlacementInput& input);

// By disk and slot index: the device that had the slot, and still has data of it.
using FormerHomes = std::map<std::pair<DiskId, uint32_t>, StoreId>;

// Moves slots back to their former homes, each with the other slots of its template position.
PlacementChange PlanReturn(const PlacementInput& input, const FormerHomes& former_homes);

// Returns the next bounded step towards balance, or an empty change. `input` counts the bytes of a
// moved slot at its old device until the copy is done.
PlacementChange PlanRebalancing(const PlacementInput& input);

// Moves one position off `store`, to devices that stay within `max_fill`, whatever their racks.
PlacementChange PlanRelief(const PlacementInput& input, StoreId store, double max_fill);

// Returns the servers whose remaining devices hold the share of a leaving one. Deleting that device
// from `input` would make PlanRebalancing move the share a second time.
std::set<ServerId> ListServersWithFailedShares(const PlacementInput& input);

}  // namespace petal
