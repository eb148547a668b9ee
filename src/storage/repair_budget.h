#pragma once

#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "storage/load_meter.h"

namespace petal {

// Gives background work the capacity of one device that foreground requests leave, with a floor so
// that it always finishes.
class RepairBudget {
 public:
  RepairBudget(EventLoop& loop, LoadMeter& load)
      : loop_(loop), load_(load), turns_(loop, kIdleConcurrency) {}

  // Waits for the turn of one device transfer, which lasts while the permit is held.
  Task<Semaphore::Permit> WaitForTurn(Semaphore::Priority priority);

  void OnForegroundDone() {
    if (on_idle_ && IsIdle()) std::exchange(on_idle_, nullptr)(true);
  }

 private:
  static constexpr size_t kIdleConcurrency = 2;

  bool IsIdle();

  EventLoop& loop_;
  LoadMeter& load_;
  Semaphore turns_;
  std::function<void(bool)> on_idle_;
};

}  // namespace petal
