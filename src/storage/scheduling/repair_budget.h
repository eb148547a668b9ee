#pragma once

#include <array>

#include "base/status.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "storage/scheduling/load_meter.h"
#include "storage/scheduling/repair_share.h"
#include "storage/scheduling/repair_window.h"

namespace petal {

// The values are those of pb::FetchRecords.
enum class RepairUrgency : uint8_t {
  kBlocking = 0,        // Requests wait for it, so it has no budget.
  kDelta = 1,           // Restores a second copy by copying the missed writes.
  kRedundancy = 2,      // Restores a second copy by copying everything.
  kBackground = 3,      // Rebalancing and scrubbing.
  kThirdCopyDelta = 4,  // As kDelta, for a three-copy segment that has two.
  kThirdCopy = 5,       // As kRedundancy, for such a segment.
};

// The work that has a budget, from the most to the least urgent.
inline constexpr std::array kRepairOrder = {RepairUrgency::kDelta, RepairUrgency::kRedundancy,
                                            RepairUrgency::kThirdCopyDelta,
                                            RepairUrgency::kThirdCopy, RepairUrgency::kBackground};

// Returns whether the work is for a segment that has at most one complete copy.
constexpr bool RestoresSecondCopy(RepairUrgency urgency) {
  return urgency <= RepairUrgency::kRedundancy;
}

constexpr bool IsRemirroring(RepairUrgency urgency) {
  return urgency == RepairUrgency::kRedundancy || urgency == RepairUrgency::kThirdCopy;
}

// Gives background work the capacity of one device that foreground requests leave. The most urgent
// work has the device's RepairWindow. Other work, and all while that is closed, has a floor so that
// it always finishes: one transfer at a time starts when the device is idle, or for re-mirroring
// nearly idle or within its RepairShare, and is sized to delay the next request by about one normal
// latency. Behind a queue of many megabytes, several transfers share that size.
class RepairBudget {
 public:
  enum class Direction { kRead = 0, kWrite = 1 };

  // On a device that is never idle, long copies amount to this fraction of the foreground blocks.
  static constexpr double kMinRateFraction = 0.05;

  RepairBudget(EventLoop& loop, LoadMeter& load)
      : loop_(loop),
        load_(load),
        lanes_{Lane(loop), Lane(loop), Lane(loop), Lane(loop), Lane(loop)},
        blocking_fetches_(loop, kMaxFetchCount) {}

  // Waits for the turn of one device transfer, which lasts while the permit is held. Among deltas,
  // those whose segment `is_covered` by a spare go last and wait for a short queue, because it
  // survives another failure.
  Task<Semaphore::Permit> WaitForTurn(RepairUrgency urgency, bool is_covered = false);

  // Bounds the memory of transfers to this store. A fetch holds the permit until it is installed.
  Task<Semaphore::Permit> AcquireFetchPermit(RepairUrgency urgency, bool is_covered);

  // Returns how many records the next transfer should have, up to `max_record_count`.
  uint64_t GetTransferSize(Direction direction, RepairUrgency urgency, uint64_t max_record_count);
  void RecordTransfer(Direction direction, RepairUrgency urgency, uint64_t record_count,
                      Duration duration);

  // Holds the `turn` of a write until it is `durable`, and then records the transfer.
  void HoldUntilDurable(Semaphore::Permit turn, Future<Status> durable, RepairUrgency urgency,
                        uint64_t record_count);

  // Returns the records that work of `urgency` may have in flight; 0 if it has only its floor.
  uint64_t GetWindow(RepairUrgency urgency);

  bool HasHeadroom() const { return window_.HasHeadroom(); }

  // Pauses other transfers for a short time, because requests wait for this device.
  void PauseForCatchUp();

  void RecordForegroundLatency(Time now, Duration latency);

 private:
  static constexpr size_t kMaxFetchCount = 16;

  struct Lane {
    explicit Lane(EventLoop& loop) : turns(loop, 1), fetches(loop, kMaxFetchCount) {}

    Semaphore turns;
    Semaphore fetches;
    // In records, by direction; used only without a window.
    std::array<double, 2> transfer_sizes = {4, 4};
    // Until then, less urgent work yields to it.
    Time priority_end;
    std::function<void(bool)> on_idle;
  };

  bool IsIdle(RepairUrgency urgency);
  bool HasForegroundLoad();
  // Returns until when more urgent work has priority.
  Time GetYieldEnd(RepairUrgency urgency);
  double GetLatencySeconds();
  Lane& GetLane(RepairUrgency urgency);
  // Returns how many concurrent transfers share the floor's size, which can exceed that of a fetch.
  size_t GetFloorTurnCount();
  double GetFloorTransferSize(RepairUrgency urgency, Direction direction);
  Task<> WaitUntilIdleOrOverdue(RepairUrgency urgency);
  Task<> FinishWrite(Semaphore::Permit turn, Future<Status> durable, RepairUrgency urgency,
                     uint64_t record_count);

  EventLoop& loop_;
  LoadMeter& load_;
  RepairWindow window_;
  RepairShare share_;
  // In kRepairOrder. Long copies hold their permits while they wait for an idle device.
  std::array<Lane, kRepairOrder.size()> lanes_;
  Semaphore blocking_fetches_;
  // When a long copy would fall below its floor, and until when a catch-up has the device to
  // itself.
  Time copy_deadline_;
  Time resume_time_;
  TaskScope writes_;
};

}  // namespace petal
