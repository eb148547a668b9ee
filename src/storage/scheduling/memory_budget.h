#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace petal {

// The memory for the indexes of all devices of one server. Thread-safe.
struct MemoryBudget {
  explicit MemoryBudget(uint64_t limit) : limit_bytes(limit) {}

  const uint64_t limit_bytes;
  std::atomic<uint64_t> used_bytes = 0;
};

// One device's part of a MemoryBudget. A null budget has no limit.
class MemoryShare {
 public:
  explicit MemoryShare(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}
  MemoryShare(const MemoryShare&) = delete;
  MemoryShare& operator=(const MemoryShare&) = delete;
  ~MemoryShare() { SetUsedBytes(0); }

  void SetUsedBytes(uint64_t used_bytes) {
    if (budget_ == nullptr) return;
    const uint64_t total_bytes = budget_->used_bytes +=
        used_bytes - std::exchange(used_bytes_, used_bytes);
    server_fraction_ = static_cast<double>(total_bytes) / static_cast<double>(budget_->limit_bytes);
  }
  // The fraction of the budget that all devices used at the last SetUsedBytes.
  double GetServerFraction() const { return server_fraction_; }

 private:
  const std::shared_ptr<MemoryBudget> budget_;
  uint64_t used_bytes_ = 0;
  double server_fraction_ = 0;
};

}  // namespace petal
