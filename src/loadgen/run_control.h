#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "loadgen/measurements.h"
#include "loadgen/options.h"

namespace petal::bench {

// The state that the threads of a run share. They poll it. Thread-safe.
class RunControl {
 public:
  static constexpr Duration kPollInterval = 10ms;

  // `get_unix_time` reads the wall clock. `print_line` receives the progress messages.
  RunControl(const BenchOptions& options, std::function<Duration()> get_unix_time,
             std::function<void(const std::string&)> print_line);

  // A thread has prepared its disks. The last call fixes the schedule.
  void ReportPrepared(Time now);
  std::optional<Schedule> GetSchedule() const;
  // A thread has reached the measured period. The first call prints a line.
  void ReportMeasuring();
  // A thread has no request left. Reading back earlier would disturb the other threads.
  void ReportDrained();
  bool AreAllDrained() const;
  // A thread has read its disks back. The last call prints a line.
  void ReportReadBack(Time now);

  // Ends the load early; the disks are still drained and read back. Aborts a run that has not
  // reached the measured period, or that was interrupted before.
  void Interrupt(Time now);
  // Makes all threads skip to closing their disks.
  void Abort(Time now);
  bool IsAborted() const;

 private:
  void ShortenSchedule(Time end);

  const BenchOptions& options_;
  const std::function<Duration()> get_unix_time_;
  const std::function<void(const std::string&)> print_line_;

  mutable std::mutex mutex_;
  uint32_t prepared_count_ = 0;
  uint32_t drained_count_ = 0;
  uint32_t read_back_count_ = 0;
  std::optional<Schedule> schedule_;
  bool is_measuring_ = false;
  bool is_interrupted_ = false;
  bool is_aborted_ = false;
};

}  // namespace petal::bench
