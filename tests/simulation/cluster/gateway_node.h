#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/routing/server_address_cache.h"
#include "runtime/task.h"
#include "simulation/checker/durability_checker.h"
#include "simulation/checker/history.h"
#include "simulation/cluster/simulated_node.h"
#include "simulation/cluster/simulated_watermark_store.h"

namespace petal {

// A gateway's client library. Every request through it is recorded in the History.
class GatewayNode final : public SimulatedNode {
 public:
  GatewayNode(Simulation& simulation, const ClusterConfig& config, History& history,
              DurabilityChecker& checker, size_t index);

  // True if the client has registered and knows its attachments.
  bool IsReady() const { return instance_ != nullptr && instance_->is_ready; }

  // Whether later processes prove that their predecessors have exited; by default, half of them do.
  void SetProvesExits(bool proves_exits) { proves_exits_ = proves_exits; }

  // Sorted by name. Empty while the process is stopped.
  std::vector<std::shared_ptr<Disk>> ListDisks() const;

  // Sends `request` to an attached disk; a write carries its pattern. Returns false, and drops
  // `on_done`, if `export_name` is not attached. The process must not be paused.
  bool SubmitRequest(const std::string& export_name, const DiskRequest& request,
                     StatusCallback on_done = nullptr);

  bool IsPending(RequestId id) const {
    return instance_ != nullptr && instance_->pending_requests.contains(id);
  }

  // Ascending; of all exports if `export_name` is empty.
  std::vector<RequestId> ListPendingRequests(const std::string& export_name = "") const;

  // Returns whether `block` holds the bytes that a pending write stores in one of its blocks.
  bool MatchesPendingWrite(ByteSpan block) const;

  // The result of the last successful kGetExtents request.
  const std::vector<DiskExtent>& GetLastExtents() const { return last_extents_; }

  // Replaces the running client by a successor, shortly, unless it has no state to pass on.
  void StartHandover() { instance_->tasks.Spawn(HandOver()); }
  // Returns whether the process runs, and neither has a handover in progress nor repeats them.
  bool CanStartHandover() {
    return IsReady() && !GetProcess().IsPaused() && instance_->tasks.GetTaskCount() == 0;
  }

  SimulatedWatermarkStore& GetWatermarkStore() { return *watermarks_; }

 private:
  struct PendingRequest {
    std::shared_ptr<Disk> disk;
    DiskRequest parameters;
    std::vector<uint8_t> buffer;
    StatusCallback on_done;
    Duration start_time;
    DiskRequestId disk_request = 0;
  };

  // The state that one process loses when it crashes.
  struct Instance {
    explicit Instance(GatewayNode& node) : node(node) {}
    ~Instance();

    GatewayNode& node;
    ClientOptions options;
    std::unique_ptr<Client> client;
    bool is_ready = false;
    std::map<std::shared_ptr<Disk>, History::SessionId> sessions;  // Ordered by address.
    std::map<RequestId, PendingRequest> pending_requests;
    TaskScope tasks;
  };

  void Launch() override;
  void ClearHostMemory() override {
    watermarks_->RemoveAllArrays();
    last_update_ = {};
  }
  // Returns the later pending writes that replace the 4 KiB write `id`; none for another length.
  std::vector<RequestId> ListOverwrites(RequestId id) const;
  StatusCallback BindCompletion(RequestId id);
  Disk::ExtentsCallback BindExtentsCompletion(RequestId id);
  void FinishRequest(RequestId id, const Status& status);

  // Defined in gateway_handover.cc.
  Task<> RepeatHandovers();
  Task<> HandOver();
  void ReplaceClient(std::unique_ptr<Client> successor);

  const Simulation& simulation_;
  History& history_;
  DurabilityChecker& checker_;
  std::vector<uint64_t> exited_instance_ids_;
  std::optional<bool> proves_exits_;
  UpdatePosition last_update_;
  std::vector<DiskExtent> last_extents_;
  std::shared_ptr<SimulatedWatermarkStore> watermarks_ =
      std::make_shared<SimulatedWatermarkStore>();
  const std::shared_ptr<ServerAddressCache> known_servers_ = std::make_shared<ServerAddressCache>();
  Instance* instance_ = nullptr;
};

}  // namespace petal
