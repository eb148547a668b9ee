#pragma once

#include "blockstore/block_reader.h"
#include "runtime/task.h"

namespace petal::blockstore {

// What a store's users do on its device.
class ForegroundActivity {
 public:
  ForegroundActivity(const LogWriter& log, const BlockReader& reader)
      : log_(log), reader_(reader) {}

  void RecordRequest() { ++request_count_; }
  uint64_t GetRequestCount() const { return request_count_; }
  bool IsDeviceBusy() const { return log_.GetSubmitTime() || reader_.GetOldestStart(); }

 private:
  const LogWriter& log_;
  const BlockReader& reader_;
  uint64_t request_count_ = 0;
};

// Schedules the steps of optional work. They run back to back on a device without requests, take at
// most 1% of the time of a lightly loaded one, and do not run on a busy one.
class BackgroundPacer {
 public:
  // See BlockStoreOptions::idle_time.
  BackgroundPacer(EventLoop& loop, const ForegroundActivity& activity, Duration idle_time)
      : loop_(loop), activity_(activity), idle_time_(idle_time) {}

  Task<> BeginStep();
  // Returns the duration of the step.
  Duration EndStep();

 private:
  EventLoop& loop_;
  const ForegroundActivity& activity_;
  const Duration idle_time_;
  Time step_start_time_;
  std::optional<uint64_t> request_count_;  // At the start of the last step.
  Time resume_time_;                       // If requests keep arriving.
};

}  // namespace petal::blockstore
