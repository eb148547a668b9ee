#pragma once

#include <array>

#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "storage/load_meter.h"

namespace petal {

// Gives background work the capacity of one device that foreground requests leave, with a floor so
// that it always finishes. A transfer starts when the device is idle, and is sized to delay the
// next request by about one normal latency.
class RepairBudget {
 public:
  enum class Direction { kRead = 0, kWrite = 1 };

  RepairBudget(EventLoop& loop, LoadMeter& load)
      : loop_(loop), load_(load), turns_(loop, kIdleConcurrency) {}

  // Waits for the turn of one device transfer, which lasts while the permit is held.
  Task<Semaphore::Permit> WaitForTurn(Semaphore::Priority priority);

  // Returns how many records the next transfer should have, up to `max_record_count`.
  uint64_t GetTransferSize(Direction direction, uint64_t max_record_count);
  void RecordTransfer(Direction direction, uint64_t record_count, Duration duration);

  void OnForegroundDone() {
    if (on_idle_ && IsIdle()) std::exchange(on_idle_, nullptr)(true);
  }

 private:
  static constexpr size_t kIdleConcurrency = 2;

  bool IsIdle();
  bool HasForegroundLoad();

  EventLoop& loop_;
  LoadMeter& load_;
  Semaphore turns_;
  std::function<void(bool)> on_idle_;
  // In records, by direction; used only while there is foreground load.
  std::array<double, 2> transfer_sizes_ = {4, 4};
};

}  // namespace petal
