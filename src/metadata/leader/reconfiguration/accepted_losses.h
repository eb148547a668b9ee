#pragma once

#include <map>
#include <set>

#include "metadata/leader/membership/store_monitor.h"

namespace petal {

// What the running `disk recover` commands may give up: of the segments that were unavailable when
// a command started, the replicas on stores that have been down ever since. It is not replicated,
// so that no acceptance outlives its command.
class AcceptedLosses {
 public:
  AcceptedLosses(const LeaderContext& context, const StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Replaces any earlier command of `disk`. It has no effect before RenewCommand.
  void AddCommand(DiskId disk, uint64_t idempotency_key, std::set<uint32_t> segment_indexes,
                  std::set<std::string> given_up_servers);
  bool HasCommand(DiskId disk, uint64_t idempotency_key) const;
  // Returns Unavailable while an outage is so recent that it may be a pause or a restart.
  Status CheckOutageTimes(DiskId disk) const;
  // Keeps the command of `disk` in effect until its next poll. Returns whether it had expired.
  bool RenewCommand(DiskId disk, bool is_remirroring);
  // Ends the command of `disk`, if there is one, with `message` as its error.
  void FailCommand(DiskId disk, const std::string& message);
  const Status& GetFailure(DiskId disk) const { return commands_.at(disk).failure; }
  // Leaves a segment out of the command. Its other segments continue, while all of their replicas
  // still run, and CheckRefusals then returns `message`.
  void RefuseSegment(SegmentId id, const std::string& message);
  Status CheckRefusals(DiskId disk) const;
  // The command has been in effect for long, and not because replicas of `disk` are being copied.
  bool IsStalled(DiskId disk) const;
  void BeginCatchUp(DiskId disk) { catching_up_disks_.insert(disk); }
  void EndCatchUp(DiskId disk) { catching_up_disks_.erase(catching_up_disks_.find(disk)); }

  bool IsReplicaGivenUp(SegmentId id, StoreId store) const;
  // Returns whether the operator has named the server of `store`, for replicas that cannot be
  // combined.
  bool MayOmitRunningReplica(SegmentId id, StoreId store) const;
  // Returns whether the segment may continue without all of its replicas that are down.
  bool CoversSegment(SegmentId id) const;

 private:
  struct Command {
    uint64_t idempotency_key = 0;
    std::set<uint32_t> segment_indexes;
    // As in pb::AdminRequest::RecoverDisk.
    std::set<std::string> given_up_servers;
    Time start_time;
    Epoch start_epoch = 0;
    Time expiry_time = Time::min();
    Time stall_time;
    Status failure;
    Status refusal;
  };

  // Returns null unless a command is in effect for the segment.
  const Command* FindCommand(SegmentId id) const;
  bool IsDownSinceStart(const Command& command, StoreId store) const;

  const LeaderContext& context_;
  const StoreMonitor& monitor_;
  std::map<DiskId, Command> commands_;
  std::multiset<DiskId> catching_up_disks_;
};

}  // namespace petal
