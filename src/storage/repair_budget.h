#pragma once

#include <array>

#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "storage/load_meter.h"

namespace petal {

// From the most to the least urgent. The first two do not wait for an idle device, and the first
// has no budget at all.
enum class RepairUrgency : uint8_t {
  kBlocking = 0,    // Requests wait for it.
  kDelta = 1,       // Restores a second copy by copying the missed writes.
  kRedundancy = 2,  // Restores a second copy by copying everything.
  kBackground = 3,  // Rebalancing and scrubbing.
};

// Gives background work the capacity of one device that foreground requests leave, with a floor so
// that it always finishes. A transfer starts when the device is idle, and is sized to delay the
// next request by about one normal latency.
class RepairBudget {
 public:
  enum class Direction { kRead = 0, kWrite = 1 };

  RepairBudget(EventLoop& loop, LoadMeter& load)
      : loop_(loop),
        load_(load),
        turns_(loop, kIdleConcurrency),
        delta_turns_(loop, kIdleConcurrency),
        fetches_(loop, kMaxFetchCount),
        delta_fetches_(loop, kMaxFetchCount),
        blocking_fetches_(loop, kMaxFetchCount) {}

  // Waits for the turn of one device transfer, which lasts while the permit is held.
  Task<Semaphore::Permit> WaitForTurn(RepairUrgency urgency);

  // Bounds the memory of transfers to this store. A fetch holds the permit until it is installed.
  Task<Semaphore::Permit> AcquireFetchPermit(RepairUrgency urgency);

  // Returns how many records the next transfer should have, up to `max_record_count`.
  uint64_t GetTransferSize(Direction direction, RepairUrgency urgency, uint64_t max_record_count);
  void RecordTransfer(Direction direction, uint64_t record_count, Duration duration);

  void OnForegroundDone() {
    if (on_idle_ && IsIdle()) std::exchange(on_idle_, nullptr)(true);
  }

 private:
  static constexpr size_t kIdleConcurrency = 2;
  static constexpr size_t kMaxFetchCount = 16;

  bool IsIdle();
  bool HasForegroundLoad();
  double GetLoadedTransferSize(Direction direction);

  EventLoop& loop_;
  LoadMeter& load_;
  // Long copies hold their permits while they wait for an idle device, so deltas have their own.
  Semaphore turns_;
  Semaphore delta_turns_;
  Semaphore fetches_;
  Semaphore delta_fetches_;
  Semaphore blocking_fetches_;
  std::function<void(bool)> on_idle_;
  Time resume_time_;
  // In records, by direction; used only while there is foreground load.
  std::array<double, 2> transfer_sizes_ = {4, 4};
};

}  // namespace petal
