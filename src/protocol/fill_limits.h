#pragma once

// The fractions of a device's capacity at which the cluster's behaviour changes.
namespace petal {

// The planner's limit for optional moves. The gap to kMaxFill keeps a shed slot from returning.
inline constexpr double kMaxOptionalFill = 0.80;
// A fuller device sheds slots, is a problem in the cluster status, and gets a slot or a spare only
// to restore a second copy. A drain that would fill the remaining devices beyond it is refused.
inline constexpr double kMaxFill = 0.85;
// The soft limit: owners refuse writes that need new space on a fuller device.
inline constexpr double kMaxWriteFill = 0.90;
// The leader extends that limit for a device that a write needs in a nearly full cluster.
inline constexpr double kMaxExtendedWriteFill = 0.96;
// The leader counts a copy to a fuller device as stalled, so that the planner may move its slot.
inline constexpr double kStalledCopyFill = 0.97;
// Repair allocates nothing on a fuller device. Restoring redundancy may use most of the reserve.
inline constexpr double kMaxBackgroundRepairFill = 0.98;
inline constexpr double kMaxUrgentRepairFill = 0.99;
// Tombstones and the replicas of new spares may take a part of what repair leaves free.
inline constexpr double kMaxTombstoneFill = 0.995;
// The limit for the slots of a failed device, and for a device's data plus its reservations.
inline constexpr double kMaxEvacuationFill = 0.97;
// A new spare on a fuller device takes only trims and the writes that were in flight.
inline constexpr double kOutOfSpaceFill = 0.975;

static_assert(kMaxOptionalFill < kMaxFill && kMaxFill < kMaxWriteFill,
              "a device must shed slots before it refuses writes");
static_assert(kMaxExtendedWriteFill < kStalledCopyFill, "new data must stop no copy");
static_assert(kStalledCopyFill < kMaxBackgroundRepairFill,
              "the leader must recognize every copy that repair has stopped");
static_assert(kMaxWriteFill < kMaxBackgroundRepairFill &&
                  kMaxBackgroundRepairFill < kMaxUrgentRepairFill,
              "writes must leave space for repair");
static_assert(kMaxEvacuationFill < kOutOfSpaceFill && kOutOfSpaceFill < kMaxBackgroundRepairFill,
              "a device must get no ordinary spare once repair stops");

}  // namespace petal
