#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/status.h"
#include "base/units.h"

namespace petal::bench {

template <typename T>
T& GetOrAppend(std::vector<T>& elements, size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

// The times of a run, which all of its threads share.
struct Schedule {
  Time warmup_start;
  // The measured period is [start, end).
  Time start;
  Time end;
  // The Unix time at monotonic time 0.
  Duration unix_offset{};

  Duration ToUnixTime(Time time) const { return time.time_since_epoch() + unix_offset; }
  bool IsMeasured(Time time) const { return start <= time && time < end; }

  // Periods start at multiples of their length in Unix time, so that those of different processes
  // coincide. Period 0 contains `start`.
  size_t GetPeriodIndex(Time time, Duration length) const {
    return ToUnixTime(time) / length - ToUnixTime(start) / length;
  }
  Duration GetPeriodUnixTime(size_t index, Duration length) const {
    return (ToUnixTime(start) / length + static_cast<int64_t>(index)) * length;
  }
};

// The reads or the writes of a period.
struct Traffic {
  // Of the requests that were due in the period, from their due time.
  Histogram latency;
  // Of the requests that succeeded in the period.
  uint64_t completed_count = 0;
  uint64_t completed_bytes = 0;

  void Merge(const Traffic& other);
};

struct Period {
  Traffic reads;
  Traffic writes;

  Traffic& GetTraffic(bool is_read) { return is_read ? reads : writes; }
  Traffic GetCombinedTraffic() const;
  void Merge(const Period& other);
};

struct DiskMeasurements {
  std::string name;
  Histogram latency;
  // By Schedule::GetPeriodIndex of the due time.
  std::vector<Histogram> windows;
};

// The longest time from a request's due time to its answer, or to the end of the run.
struct Stall {
  Duration duration{};
  Time due_time;
  std::string disk;
};

// Everything that makes a run fail, in any of its phases.
struct Failures {
  static constexpr size_t kMaxMessageCount = 100;

  uint64_t wrong_read_count = 0;
  uint64_t io_error_count = 0;
  uint64_t unanswered_count = 0;
  // Requests that were due, but never sent.
  uint64_t dropped_count = 0;
  // Empty only if the run succeeded.
  std::vector<std::string> messages;

  void AddMessage(std::string message);
  void Merge(const Failures& other);
};

// The result of one thread, or of several after merging.
struct Measurements {
  Schedule schedule;
  Period total;
  // By Schedule::GetPeriodIndex.
  std::vector<Period> timeline;
  std::vector<DiskMeasurements> disks;
  Stall longest_stall;
  // How late the generator noticed that requests were due. It is part of their latency.
  Histogram scheduling_lag;
  // The most requests that waited in the backlog of one disk.
  uint64_t peak_backlog = 0;
  // Both are over the measured period.
  Duration busiest_thread_cpu_time{};
  // Includes the socket workers.
  Duration process_cpu_time{};
  uint64_t read_back_bytes = 0;
  Failures failures;

  // These update `total` and, unless `interval` is 0, `timeline`. They ignore a `due_time` and an
  // `answer_time`, respectively, outside the measured period.
  void RecordLatency(bool is_read, Time due_time, Time answer_time, Duration interval);
  void RecordCompletion(bool is_read, uint64_t byte_count, Time answer_time, Duration interval);
  void Merge(Measurements other);
};

}  // namespace petal::bench
