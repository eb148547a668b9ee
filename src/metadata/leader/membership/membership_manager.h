#pragma once

#include "metadata/leader/membership/early_evacuation.h"
#include "metadata/leader/membership/expulsion_fence.h"
#include "metadata/leader/membership/server_maintenance.h"
#include "metadata/leader/reconfiguration/reconciler.h"
#include "runtime/semaphore.h"

namespace petal {

// The leader's slow decisions: it expels stores that stay down, readmits those that return, runs
// the placement planner, and records failure histories and commit counters.
class MembershipManager {
 public:
  MembershipManager(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
                    GatewaySessions& gateways, const Reconciler& reconciler);

  // The planner runs again soon, and the cluster counts as rebalancing until it has.
  void RequestPlanning();
  bool IsBalanced() const { return is_balanced_; }

  // The servers whose expulsion is held because too many are down at once.
  const std::set<ServerId>& GetHeldServers() const { return held_servers_; }

  ServerMaintenance& GetMaintenance() { return maintenance_; }
  EarlyEvacuation& GetEarlyEvacuation() { return early_evacuation_; }

  // Held from planning a change of disks or rings until it is committed.
  Semaphore& GetPlacementLock() { return placement_lock_; }

  // Starts a move off `store` as by PlanRelief, unless a copy is under way there. Returns whether
  // one of the two holds.
  Task<bool> RelieveStore(StoreId store, double max_fill);

  // From feature level 4, the same command remembers an `idempotency_key` other than 0.
  Task<Status> SetExpelled(std::vector<StoreId> stores, bool is_expelled, std::string event,
                           uint64_t idempotency_key = 0);
  // It is expelled, and can complete no write.
  bool IsFenced(const StoreState& store) const { return fence_.IsFenced(store); }

 private:
  Task<> Run();
  Task<> UpdateExpulsions();
  Task<> RestoreLabels();
  Task<> RunPlanner();
  Task<> CommitPlacementChange(const PlacementChange& change, const char* event);
  Task<> RecordCounters();
  void UpdateDiskSizes();
  void UpdatePlacementInput();

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ExpulsionFence fence_;
  EarlyEvacuation early_evacuation_{context_, monitor_};
  ServerMaintenance maintenance_{context_, monitor_};
  const Reconciler& reconciler_;
  Semaphore placement_lock_;
  std::set<ServerId> held_servers_;
  bool is_balanced_ = false;
  Time planning_time_;
  // The sum of the disks' sizes at its last large change, and the time of that.
  double settled_bytes_ = 0;
  Time size_change_time_;
  TaskScope tasks_;
};

}  // namespace petal
