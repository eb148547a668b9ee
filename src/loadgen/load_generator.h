#pragma once

#include <cstdint>
#include <deque>
#include <random>
#include <vector>

#include "loadgen/measurements.h"
#include "loadgen/options.h"
#include "loadgen/verified_io.h"
#include "loadgen/workload.h"
#include "runtime/event_loop.h"

namespace petal::bench {

// Issues one thread's share of the load until `measurements.schedule.end`, which may be moved
// earlier during the run, and records it in `measurements`.
class LoadGenerator {
 public:
  // Disk i of `io` and `measurements` is disk `run_indices[i]` of the whole run.
  LoadGenerator(EventLoop& loop, const BenchOptions& options,
                const std::vector<uint32_t>& run_indices, VerifiedIo& io,
                Measurements& measurements);

  // Call it at or after `schedule.warmup_start`.
  void Start();

  // Whether no request is in flight or still to be sent.
  bool IsDrained() const;
  Time GetLastAnswerTime() const { return last_answer_time_; }

  // Ends the load. Requests without an answer count as failures, with their age as the latency.
  void Finish();

 private:
  struct DiskLoad {
    Workload workload;
    uint32_t depth = 0;
    uint32_t in_flight_count = 0;
    // The due times of the requests that wait for `depth`.
    std::deque<Time> backlog;
  };

  void AdvanceDueTime();
  void AdmitDueRequests();
  void AdmitRequest(size_t disk_index, Time due_time);
  void SendRequest(size_t disk_index, Time due_time);
  void HandleAnswer(const VerifiedIo::Request& request, bool succeeded);
  void RecordLatency(const VerifiedIo::Request& request);

  EventLoop& loop_;
  const BenchOptions& options_;
  VerifiedIo& io_;
  Measurements& measurements_;
  const Schedule& schedule_;
  std::vector<DiskLoad> disks_;
  Time last_answer_time_;

  // The open loop's arrivals.
  Random random_;
  // This thread's fraction of the offered rate.
  double load_share_ = 0;
  std::discrete_distribution<size_t> disk_distribution_;
  Time next_due_time_;
  Timer arrival_timer_;
};

}  // namespace petal::bench
