#pragma once

#include <deque>
#include <functional>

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
  Future<Status> CreateDisk(pb::Command command);

 private:
  struct Creation {
    pb::Command command;
    std::function<void(Status)> on_done;
  };

  Task<> RunBatches();
  // Adds a ring to each command, and completes the creations that have nothing to commit.
  std::vector<Creation> PlaceNextBatch();
  Task<> CommitCreation(Creation creation, Semaphore::Permit lock);

  LeaderContext& context_;
  Semaphore& placement_lock_;
  // Bounded by the channels' limit on unanswered requests.
  std::deque<Creation> waiting_;
  TaskScope commits_;
  TaskScope runner_;
};

}  // namespace petal
