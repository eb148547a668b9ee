#pragma once

#include <algorithm>
#include <cmath>

#include "metadata/planner/cluster_model.h"

// The phases of PlanRebalancing. Each adds optional moves to `model` until the step is full.
namespace petal::planner {

// A device that differs from its share of the server's load by this fraction starts moves. It is
// wide because a position that leaves a server takes uneven amounts from its devices.
inline constexpr double kStoreTolerance = 0.20;

// Bounds the size of the command. The last position of a step may exceed it.
inline bool IsStepFull(const ClusterModel& model) {
  constexpr size_t kMaxMovesPerStep = 2048;
  return model.GetMoveCount() >= kMaxMovesPerStep;
}

// Whether `load` differs from `share` by more than both the fraction `tolerance` and one slot.
inline bool IsOutsideTolerance(const ClusterModel& model, double load, double share,
                               double tolerance) {
  return std::abs(load - share) > std::max(tolerance * share, 0.99 * model.load_granularity);
}

// Returns whether only the sizes of the slots cause `load_excess`, because `slot_count` is near
// `slot_share` or differs the other way.
inline bool IsDueToSlotSizes(double load_excess, int slot_count, double slot_share,
                             double tolerance) {
  const double slot_excess = std::copysign(1.0, load_excess) * (slot_count - slot_share);
  return slot_excess <= std::max(tolerance * slot_share, 0.99);
}

// Whether the load of `server` is far enough from the mean to justify a move between servers.
bool IsUnbalanced(const ClusterModel& model, const Server& server);

// Whether `server` has lost a device, and would be overloaded if that device did not count.
bool KeepsFailedShare(const ClusterModel& model, const Server& server);

// Moves slots off devices that are filling or persistently hot.
void RelieveStores(ClusterModel& model);
// See PlanRelief.
void RelieveStore(ClusterModel& model, StoreIndex store, double max_fill);

// Moves positions that share a rack with a neighbor.
void RepairRacks(ClusterModel& model);

// Moves positions until the window of each three-copy segment has three servers and three racks.
void RepairHomeSpread(ClusterModel& model);

// Splits the heaviest templates while there are too few, or while one is far too heavy.
void SplitHeavyRings(ClusterModel& model);

enum class BalancingMode : uint8_t {
  // Only moves that no later move will have to correct.
  kStrict,
  // Any legal move that improves the balance.
  kRelaxed,
};

// Moves positions from or to unbalanced servers.
void BalanceServers(ClusterModel& model, BalancingMode mode);

// Moves slots between the devices of each server. kStrict skips unbalanced servers, because the
// positions that they are about to gain or lose change their devices' loads.
void BalanceStores(ClusterModel& model, BalancingMode mode);

}  // namespace petal::planner
