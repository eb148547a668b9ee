#include "simulation/seeded_run/modelled_outages.h"

#include <fmt/format.h>

#include <utility>

#include "base/coverage.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/seeded_run/modelled_disk.h"

namespace petal {
namespace {

class OutageRunner {
 public:
  OutageRunner(Simulation& simulation, SimulatedCluster& cluster)
      : simulation_(simulation), cluster_(cluster), disk_(simulation, cluster) {}

  Status RunOutages(int outage_count) {
    PETAL_RETURN_IF_ERROR(disk_.Create());
    for (int outage = 0; outage < outage_count; ++outage) {
      PETAL_RETURN_IF_ERROR(ChangeDisk(30));
      if (random_.DrawChance(0.15)) PETAL_RETURN_IF_ERROR(MergeDuringMove());
      PETAL_RETURN_IF_ERROR(random_.DrawChance(0.25) ? MergeAfterSnapshotDeletion()
                                                     : StartOutage());
      if (random_.DrawChance(0.25)) PETAL_RETURN_IF_ERROR(ReuseSpare());
      if (random_.DrawChance(0.25)) PETAL_RETURN_IF_ERROR(RejoinWithoutRepair());
      if (random_.DrawChance(0.2)) PETAL_RETURN_IF_ERROR(ReplaceSpare());
      simulation_.GetNetwork().Heal();
      // Without the survivor, the returning server must merge.
      if (random_.DrawChance(0.5)) CrashServer({"current"});
      simulation_.RunFor(random_.DrawOneOf({0ms, 500ms, 500ms}));
      for (uint64_t count = random_.DrawBelow(5); count > 0; --count) {
        PETAL_RETURN_IF_ERROR(InterruptRepair());
      }
      PETAL_RETURN_IF_ERROR(ChangeDisk(4));
      PETAL_RETURN_IF_ERROR(EndOutage());
    }
    return absl::OkStatus();
  }

  Status RunLoss() {
    PETAL_RETURN_IF_ERROR(disk_.Create());
    PETAL_RETURN_IF_ERROR(ChangeDisk(30));
    PETAL_RETURN_IF_ERROR(StartOutage());
    for (uint64_t count = random_.DrawBetween(1, 3); count > 0; --count) {
      CrashServer({"spare", "syncing"});
      PETAL_RETURN_IF_ERROR(ChangeDisk(8));
      StartServer();
      WaitForRepair();
      PETAL_RETURN_IF_ERROR(ChangeDisk(8));
    }
    const std::vector<StorageNode*> lost_servers = disk_.ListServers({"current"});
    for (StorageNode* server : lost_servers) server->Kill();
    while (!stopped_servers_.empty()) StartServer();
    for (size_t index = 0; index < lost_servers.size(); ++index) cluster_.AddStorageNode();
    simulation_.RunFor(20s);
    PETAL_RETURN_IF_ERROR(disk_.CompareReplicas().status());
    const bool is_interrupted = random_.DrawChance(0.4);
    Status status = disk_.Recover(is_interrupted);
    // Only an overflowed change log or a partial salvage can hide which version is newer.
    const bool may_refuse = is_interrupted || cluster_.GetConfig().storage.max_change_count < 1000;
    if (!may_refuse || GetMessage(status).find("which is newer") == std::string::npos)
      return status;
    MarkCovered("simulator.recovery_refused");
    stopped_servers_ = lost_servers;
    return EndOutage();
  }

  Status RunSpareReplacement() {
    PETAL_RETURN_IF_ERROR(disk_.Create());
    PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    CrashServer({"current"});
    PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    for (uint64_t count = random_.DrawBetween(1, cluster_.GetConfig().storage_count - 3); count > 0;
         --count) {
      CrashServer({"spare"});
      PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    }
    stopped_servers_.front()->Start();
    stopped_servers_.erase(stopped_servers_.begin());
    WaitForRepair();
    if (random_.DrawChance(0.5)) PETAL_RETURN_IF_ERROR(ChangeDisk(4));
    simulation_.RunFor(random_.DrawDuration(0s, random_.DrawOneOf({0ms, 10ms})));
    const std::vector<StorageNode*> spares = std::exchange(stopped_servers_, {});
    CrashServer({"current"});
    for (StorageNode* spare : spares) spare->Start();
    return MergeWithoutSurvivor("repair.merge_of_several_runs");
  }

  Status RunInterruptedMove() {
    PETAL_RETURN_IF_ERROR(disk_.Create());
    PETAL_RETURN_IF_ERROR(ChangeDisk(30));
    const std::vector<StorageNode*> sources = disk_.ListServers({"current"});
    const auto set_latency = [&](Duration latency) {
      for (const StorageNode* source : sources) {
        for (const StorageNode& target : cluster_.GetStorageNodes()) {
          simulation_.GetNetwork().SetLinkLatency(source->GetName(), target.GetName(), latency);
        }
      }
    };
    set_latency(500ms);
    PETAL_RETURN_IF_ERROR(
        cluster_.CallAdmin("drain_server", fmt::format("name: '{}'", sources.front()->GetName()))
            .status());
    simulation_.RunFor(random_.DrawDuration(500ms, 3s));
    PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    CrashServer({"syncing"});
    PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    StartServer();
    simulation_.RunFor(random_.DrawDuration(100ms, 3s));
    PETAL_RETURN_IF_ERROR(ChangeDisk(4));
    CrashServer({"current"});
    PETAL_RETURN_IF_ERROR(ChangeAndWriteDisk());
    simulation_.RunFor(random_.DrawOneOf<Duration>({0s, 2s}));
    CrashServer({"current"});
    set_latency(1ms);
    stopped_servers_.front()->Start();
    return MergeWithoutSurvivor("repair.merge_of_logged_writes");
  }

 private:
  // After two writes, no replay of the last one can replace a merge.
  Status ChangeAndWriteDisk() {
    PETAL_RETURN_IF_ERROR(ChangeDisk(12));
    return MakeChanges({ModelledDisk::Change::kWrites, ModelledDisk::Change::kWrites});
  }

  // Interrupts the merge up to twice, after the coverage mark `mark`.
  Status MergeWithoutSurvivor(const std::string& mark) {
    for (uint64_t count = random_.DrawBelow(3); count > 0; --count) {
      if (!cluster_.WaitForMark(mark, 20s).ok()) break;
      simulation_.RunFor(random_.DrawDuration(0s, random_.DrawOneOf({1ms, 30ms})));
      const std::vector<StorageNode*> servers = disk_.ListServers({"syncing", "spare", "offline"});
      if (servers.empty()) break;
      StorageNode& server = *random_.DrawElement(servers);
      server.PowerOff();
      server.Start();
    }
    disk_.StartChange(ModelledDisk::Change::kWrites);
    if (!simulation_.RunUntil([&] { return disk_.IsIdle(); }, SimulatedCluster::kRequestTimeout)) {
      return absl::DeadlineExceededError("P4: the modelled disk waits for its survivor");
    }
    PETAL_RETURN_IF_ERROR(disk_.CompareReplicas().status());
    return EndOutage();
  }

  // The merge starts before its server has freed the records that only the deleted snapshot saw.
  Status MergeAfterSnapshotDeletion() {
    using enum ModelledDisk::Change;
    PETAL_RETURN_IF_ERROR(
        MakeChanges({kWrites, kCreateSnapshot, kWrites, kCreateSnapshot, kWrites}));
    CrashServer({"current"});
    PETAL_RETURN_IF_ERROR(MakeChanges({kWrites, kWrites, kDeleteNewestSnapshot}));
    CrashServer({"current"});
    StartServer();
    simulation_.RunFor(1s);
    return disk_.CompareReplicas().status();
  }

  // The target of a move takes the place of a spare, and copies between the changes.
  Status MergeDuringMove() {
    const std::vector<StorageNode*> servers = disk_.ListServers({"current"});
    if (servers.empty()) return absl::OkStatus();
    const std::string fields = fmt::format("name: '{}'", servers.front()->GetName());
    BlockRepair();
    const bool is_draining = cluster_.CallAdmin("drain_server", fields).ok();
    if (is_draining) {
      simulation_.RunFor(2s);
      CrashServer({"current"});
      PETAL_RETURN_IF_ERROR(ChangeDisk(6));
    }
    simulation_.GetNetwork().Heal();
    if (!is_draining) return absl::OkStatus();
    cluster_.WaitForMark("repair.copy_below_run", 3s).IgnoreError();
    simulation_.RunFor(random_.DrawDuration(0s, random_.DrawOneOf({0ms, 5ms, 30ms})));
    CrashServer({"current"});
    StartServer();
    PETAL_RETURN_IF_ERROR(ChangeDisk(4));
    PETAL_RETURN_IF_ERROR(cluster_.CallAdmin("drain_server", fields + " cancel: true").status());
    return EndOutage();
  }

  void BlockRepair() {
    for (const StorageNode& server : cluster_.GetStorageNodes()) {
      for (const StorageNode& peer : cluster_.GetStorageNodes()) {
        simulation_.GetNetwork().BlockLink(server.GetName(), peer.GetName());
      }
    }
  }

  Status StartOutage() {
    CrashServer({"current"});
    PETAL_RETURN_IF_ERROR(ChangeDisk(10));
    // Long enough to trim the change logs, or to move the slot after a short expulsion timeout.
    simulation_.RunFor(random_.DrawOneOf<Duration>({0s, 0s, 6s, 6s, 25s}));
    return ChangeDisk(4);
  }

  // The spare misses the end of one outage and the start of the next.
  Status ReuseSpare() {
    const std::vector<StorageNode*> spares = disk_.ListServers({"spare"});
    if (spares.empty()) return absl::OkStatus();
    StartServer();
    WaitForRepair();
    cluster_.PartitionFromMetadata(*spares.front());
    simulation_.RunFor(200ms);
    PETAL_RETURN_IF_ERROR(ChangeDisk(3));
    CrashServer({"current"});
    PETAL_RETURN_IF_ERROR(ChangeDisk(3));
    simulation_.GetNetwork().Heal();
    return ChangeDisk(8);
  }

  // The spare misses some changes, and returns.
  Status ReplaceSpare() {
    const size_t stopped_count = stopped_servers_.size();
    CrashServer({"spare"});
    PETAL_RETURN_IF_ERROR(random_.DrawChance(0.3) ? ChangeOwner() : ChangeDisk(6));
    if (stopped_servers_.size() > stopped_count) {
      stopped_servers_.back()->Start();
      stopped_servers_.pop_back();
    }
    return ChangeDisk(2);
  }

  // The server joins the write set, but copies nothing until the network heals.
  Status RejoinWithoutRepair() {
    if (stopped_servers_.empty()) return absl::OkStatus();
    for (const StorageNode& peer : cluster_.GetStorageNodes()) {
      simulation_.GetNetwork().BlockLink(stopped_servers_.front()->GetName(), peer.GetName());
    }
    StartServer();
    simulation_.RunFor(1s);
    return ChangeDisk(6);
  }

  Status InterruptRepair() {
    StartServer();
    const bool is_concurrent = random_.DrawChance(0.5);
    if (is_concurrent) disk_.StartRandomChange();
    WaitForRepair();
    if (!is_concurrent && random_.DrawChance(0.5)) PETAL_RETURN_IF_ERROR(ChangeDisk(4));
    if (!is_concurrent && random_.DrawChance(0.3)) PETAL_RETURN_IF_ERROR(ChangeOwner());
    simulation_.RunFor(random_.DrawDuration(0s, random_.DrawOneOf({1ms, 10ms, 100ms})));
    if (disk_.IsIdle() && random_.DrawChance(0.5)) {
      disk_.StartRandomChange();
      simulation_.RunFor(random_.DrawDuration(0s, 1ms));
    }
    CrashServer({"current", "merging", "syncing", "spare"});
    return ChangeDisk(4);
  }

  Status EndOutage() {
    while (!stopped_servers_.empty()) StartServer();
    PETAL_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
    PETAL_ASSIGN_OR_RETURN(const size_t replica_count, disk_.CompareReplicas());
    if (replica_count >= 2) return absl::OkStatus();
    return absl::InternalError(fmt::format("health is ok with replica_count={}", replica_count));
  }

  // Ends the change in progress, and makes up to `max_change_count` more.
  Status ChangeDisk(uint64_t max_change_count) {
    PETAL_RETURN_IF_ERROR(FinishChange());
    for (uint64_t count = random_.DrawBetween(0, max_change_count); count > 0; --count) {
      disk_.StartRandomChange();
      PETAL_RETURN_IF_ERROR(FinishChange());
    }
    return disk_.CompareReplicas().status();
  }

  Status MakeChanges(std::initializer_list<ModelledDisk::Change> changes) {
    for (const ModelledDisk::Change change : changes) {
      disk_.StartChange(change);
      PETAL_RETURN_IF_ERROR(FinishChange());
    }
    return absl::OkStatus();
  }

  Status ChangeOwner() {
    using enum ModelledDisk::Change;
    return MakeChanges({kDetach, kWrites, kWrites});
  }

  // Starts as many servers as the change needs.
  Status FinishChange() {
    const auto is_idle = [&] { return disk_.IsIdle(); };
    while (!simulation_.RunUntil(is_idle, 2s)) {
      simulation_.GetNetwork().Heal();
      if (stopped_servers_.empty()) break;
      StartServer();
    }
    if (simulation_.RunUntil(is_idle, SimulatedCluster::kRequestTimeout)) return absl::OkStatus();
    return absl::DeadlineExceededError("P4: a change of the modelled disk waits without a fault");
  }

  void WaitForRepair() { cluster_.WaitForMark("repair.fetch", 3s).IgnoreError(); }

  void CrashServer(const std::vector<std::string>& states) {
    const std::vector<StorageNode*> servers = disk_.ListServers(states);
    if (servers.empty()) return;
    disk_.PrepareForCrash();
    StorageNode& server = *stopped_servers_.emplace_back(random_.DrawElement(servers));
    random_.DrawChance(0.5) ? server.PowerOff() : server.Kill();
  }

  // Usually the one that has been stopped the longest.
  void StartServer() {
    if (stopped_servers_.empty()) return;
    StorageNode* server =
        random_.DrawChance(0.7) ? stopped_servers_.front() : random_.DrawElement(stopped_servers_);
    std::erase(stopped_servers_, server);
    server->Start();
  }

  Simulation& simulation_;
  Random& random_ = simulation_.GetRandom();
  SimulatedCluster& cluster_;
  ModelledDisk disk_;
  std::vector<StorageNode*> stopped_servers_;
};

}  // namespace

Status RunModelledOutages(Simulation& simulation, SimulatedCluster& cluster, int outage_count) {
  return OutageRunner(simulation, cluster).RunOutages(outage_count);
}

Status RunModelledLoss(Simulation& simulation, SimulatedCluster& cluster) {
  return OutageRunner(simulation, cluster).RunLoss();
}

Status RunModelledSpareReplacement(Simulation& simulation, SimulatedCluster& cluster) {
  return OutageRunner(simulation, cluster).RunSpareReplacement();
}

Status RunModelledInterruptedMove(Simulation& simulation, SimulatedCluster& cluster) {
  return OutageRunner(simulation, cluster).RunInterruptedMove();
}

}  // namespace petal
