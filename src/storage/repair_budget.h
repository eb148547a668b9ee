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
// that it always finishes. A transfer starts when the device is idle, or for kRedundancy nearly
// idle, and is sized to delay the next request by about one normal latency.
class RepairBudget {
 public:
  enum class Direction { kRead = 0, kWrite = 1 };

  // On a device that is never idle, long copies amount to this fraction of the foreground requests.
  static constexpr double kMinRateFraction = 0.05;

  RepairBudget(EventLoop& loop, LoadMeter& load)
      : loop_(loop),
        load_(load),
        deltas_(loop),
        copies_(loop),
        blocking_fetches_(loop, kMaxFetchCount) {}

  // Waits for the turn of one device transfer, which lasts while the permit is held. Among deltas,
  // those whose segment `is_covered` by a spare go last, because it survives another failure.
  Task<Semaphore::Permit> WaitForTurn(RepairUrgency urgency, bool is_covered = false);

  // Bounds the memory of transfers to this store. A fetch holds the permit until it is installed.
  Task<Semaphore::Permit> AcquireFetchPermit(RepairUrgency urgency, bool is_covered);

  // Returns how many records the next transfer should have, up to `max_record_count`.
  uint64_t GetTransferSize(Direction direction, RepairUrgency urgency, uint64_t max_record_count);
  void RecordTransfer(Direction direction, RepairUrgency urgency, uint64_t record_count,
                      Duration duration);

  void OnForegroundDone() {
    if (on_idle_ && IsIdle(waiter_urgency_)) std::exchange(on_idle_, nullptr)(true);
  }

 private:
  static constexpr size_t kIdleConcurrency = 2;
  static constexpr size_t kMaxFetchCount = 16;

  struct Lane {
    explicit Lane(EventLoop& loop) : turns(loop, kIdleConcurrency), fetches(loop, kMaxFetchCount) {}

    Semaphore turns;
    Semaphore fetches;
    // In records, by direction; used only while there is foreground load.
    std::array<double, 2> transfer_sizes = {4, 4};
  };

  bool IsIdle(RepairUrgency urgency);
  bool HasForegroundLoad();
  double GetLatencySeconds();
  Lane& GetLane(RepairUrgency urgency);
  double GetLoadedTransferSize(RepairUrgency urgency, Direction direction);
  Task<> WaitUntilIdleOrOverdue(RepairUrgency urgency);

  EventLoop& loop_;
  LoadMeter& load_;
  // Long copies hold their permits while they wait for an idle device, so deltas have their own.
  Lane deltas_;
  Lane copies_;
  Semaphore blocking_fetches_;
  std::function<void(bool)> on_idle_;
  RepairUrgency waiter_urgency_ = RepairUrgency::kBackground;
  // When a long copy would fall below its floor, and until when a catch-up has the device to
  // itself.
  Time copy_deadline_;
  Time resume_time_;
};

}  // namespace petal
