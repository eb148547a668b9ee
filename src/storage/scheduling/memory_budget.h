#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace petal {

// The memory for the indexes of all devices of one server. Thread-safe.
struct MemoryBudget {
  MemoryBudget(uint64_t limit, uint64_t target)
      : limit_bytes(limit), target_bytes(std::min(target, limit / 3 * 2)) {}

  // New data is refused near the limit. Only indexes that cannot be paged yet get there.
  const uint64_t limit_bytes;
  // The devices page their indexes to stay within it.
  const uint64_t target_bytes;
  std::atomic<uint64_t> used_bytes = 0;
  std::atomic<uint64_t> device_capacity_bytes = 0;
};

// One device's part of a MemoryBudget. A null budget has no limit.
class MemoryShare {
 public:
  explicit MemoryShare(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}
  MemoryShare(const MemoryShare&) = delete;
  MemoryShare& operator=(const MemoryShare&) = delete;
  ~MemoryShare() {
    SetUsedBytes(0);
    UpdateTarget(0);
  }

  void SetUsedBytes(uint64_t used_bytes) {
    if (budget_ == nullptr) return;
    const uint64_t total_bytes = budget_->used_bytes +=
        used_bytes - std::exchange(used_bytes_, used_bytes);
    server_fraction_ = static_cast<double>(total_bytes) / static_cast<double>(budget_->limit_bytes);
  }
  // Returns the part of MemoryBudget::target_bytes for a device of `capacity_bytes`.
  uint64_t UpdateTarget(uint64_t capacity_bytes) {
    if (budget_ == nullptr) return UINT64_MAX;
    const uint64_t total_bytes = budget_->device_capacity_bytes +=
        capacity_bytes - std::exchange(capacity_bytes_, capacity_bytes);
    const double fraction = static_cast<double>(capacity_bytes) /
                            static_cast<double>(std::max<uint64_t>(total_bytes, 1));
    return static_cast<uint64_t>(fraction * static_cast<double>(budget_->target_bytes));
  }
  // The fraction of the budget that all devices used at the last SetUsedBytes.
  double GetServerFraction() const { return server_fraction_; }

 private:
  const std::shared_ptr<MemoryBudget> budget_;
  uint64_t used_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
  double server_fraction_ = 0;
};

}  // namespace petal
