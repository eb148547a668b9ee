#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "metadata/leader/command_log.h"
#include "runtime/semaphore.h"

namespace petal {

// Places and commits new disks. Those that wait for `placement_lock` together share one acquisition
// of it and one Paxos round.
class DiskCreator {
 public:
  DiskCreator(LeaderContext& context, Semaphore& placement_lock)
      : context_(context), placement_lock_(placement_lock) {}

  // `command` holds a create_disk request. Yields OK if that request has already been applied.
  // A repetition never enters the queue, behind which the global state could forget its key.
  Future<Status> CreateDisk(pb::Command command);

 private:
  Task<> RunBatches();
  // Adds a ring to each command, and completes the creations that have nothing to commit.
  std::vector<pb::Command> PlaceNextBatch();
  Task<> CommitCreation(pb::Command command, Semaphore::Permit lock);
  void CompleteCreation(uint64_t idempotency_key, const Status& status);

  LeaderContext& context_;
  Semaphore& placement_lock_;
  // Bounded by the channels' limit on unanswered requests.
  std::deque<pb::Command> waiting_;
  // The callers of each waiting or committing creation, by its idempotency key.
  std::map<uint64_t, std::vector<std::function<void(Status)>>> callbacks_;
  TaskScope commits_;
  TaskScope runner_;
};

}  // namespace petal
