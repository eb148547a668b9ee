#pragma once

#include <atomic>
#include <cstdint>

namespace petal {

// The commit counter of one boot of a store, in host memory: memory that outlives the process but
// not the kernel, and that no file operation can revert. A store raises it before it acknowledges a
// commit, so its next process can tell an intact device from an old image. All zeros mean unknown.
class HostCounter {
 public:
  uint64_t GetBootId() const { return boot_id_.load(); }
  uint64_t GetCommitCounter() const { return commit_counter_.load(); }

  // Call it once the boot is durable, and before that boot acknowledges anything.
  void BeginBoot(uint64_t boot_id, uint64_t commit_counter) {
    boot_id_.store(0);
    commit_counter_.store(commit_counter);
    boot_id_.store(boot_id);
  }
  void SetCommitCounter(uint64_t commit_counter) {
    commit_counter_.store(commit_counter, std::memory_order_release);
  }

 private:
  std::atomic<uint64_t> boot_id_;
  std::atomic<uint64_t> commit_counter_;
};

}  // namespace petal
