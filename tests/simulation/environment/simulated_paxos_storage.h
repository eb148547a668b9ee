#pragma once

#include <memory>
#include <utility>

#include "metadata/change_witness.h"
#include "paxos/witnessed_storage.h"
#include "runtime/event_loop.h"

namespace petal {

// The durable contents of one Paxos member's storage, which survive its crashes.
//
//   SimulatedPaxosStorage disk;
//   paxos::Storage& storage = process.Adopt(disk.Open(process));
class SimulatedPaxosStorage {
 public:
  // The result must be destroyed before this object and `loop`. A write becomes durable halfway to
  // its completion, so a crash may or may not lose one that is in progress.
  std::unique_ptr<paxos::Storage> Open(EventLoop& loop);

  // May be changed at any time.
  void SetLatency(Duration min_latency, Duration max_latency) {
    min_latency_ = min_latency;
    max_latency_ = max_latency;
  }

  paxos::StorageImage CopyImage() const { return image_; }
  // These must not be called while the storage is open.
  void RestoreImage(paxos::StorageImage image) { image_ = std::move(image); }
  void Wipe() { RestoreImage({}); }
  // As after a reboot, nothing vouches for the image at the next Open.
  void ClearHostMemory() {
    witness_ = std::make_shared<paxos::CommitWitness>();
    history_ = std::make_shared<paxos::HistoryWitness>();
    change_witness_ = std::make_shared<ChangeWitness>();
  }
  // It shares the host memory of this storage.
  std::shared_ptr<ChangeWitness> GetChangeWitness() const { return change_witness_; }

  uint64_t GetCommitCount() const { return commit_count_; }

 private:
  class OpenStorage;

  paxos::StorageImage image_;
  std::shared_ptr<paxos::CommitWitness> witness_ = std::make_shared<paxos::CommitWitness>();
  std::shared_ptr<paxos::HistoryWitness> history_ = std::make_shared<paxos::HistoryWitness>();
  std::shared_ptr<ChangeWitness> change_witness_ = std::make_shared<ChangeWitness>();
  Duration min_latency_ = 200us;
  Duration max_latency_ = 2ms;
  uint64_t commit_count_ = 0;
};

}  // namespace petal
