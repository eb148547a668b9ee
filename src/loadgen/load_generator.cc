#include "loadgen/load_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace petal::bench {

LoadGenerator::LoadGenerator(EventLoop& loop, const BenchOptions& options,
                             const std::vector<uint32_t>& run_indices, VerifiedIo& io,
                             Measurements& measurements)
    : loop_(loop),
      options_(options),
      io_(io),
      measurements_(measurements),
      schedule_(measurements.schedule),
      random_(HashWords(~options.seed, run_indices.front())),
      arrival_timer_(loop) {
  std::vector<double> shares;
  for (const uint32_t run_index : run_indices) {
    const double share = GetLoadShare(options, run_index);
    shares.push_back(share);
    load_share_ += share;
    const double relative_depth = options.rate > 0 ? 1 : share * options.target.disk_count;
    disks_.push_back({Workload(options.workload, HashWords(options.seed, run_index)),
                      std::max<uint32_t>(1, std::lround(relative_depth * options.depth))});
  }
  disk_distribution_ = {shares.begin(), shares.end()};
}

void LoadGenerator::Start() {
  last_answer_time_ = loop_.GetTime();
  if (options_.rate > 0) {
    next_due_time_ = schedule_.warmup_start;
    AdvanceDueTime();
    AdmitDueRequests();
    return;
  }
  for (size_t index = 0; index < disks_.size(); ++index) {
    while (disks_[index].in_flight_count < disks_[index].depth) SendRequest(index, loop_.GetTime());
  }
}

void LoadGenerator::AdvanceDueTime() {
  const double rate = GetOfferedRate(options_, next_due_time_ - schedule_.start);
  next_due_time_ += DrawArrivalGap(load_share_ * rate, random_);
}

void LoadGenerator::AdmitDueRequests() {
  const Time now = loop_.GetTime();
  for (; next_due_time_ < schedule_.end; AdvanceDueTime()) {
    if (next_due_time_ > now) {
      arrival_timer_.Start(next_due_time_ - now, [this] { AdmitDueRequests(); });
      return;
    }
    if (schedule_.IsMeasured(next_due_time_)) {
      measurements_.scheduling_lag.Record(now - next_due_time_);
    }
    AdmitRequest(disk_distribution_(random_), next_due_time_);
  }
}

void LoadGenerator::AdmitRequest(size_t disk_index, Time due_time) {
  DiskLoad& disk = disks_[disk_index];
  if (io_.HasFailed(disk_index) ||
      (disk.in_flight_count == disk.depth && disk.backlog.size() == options_.max_backlog)) {
    ++measurements_.failures.dropped_count;
  } else if (disk.in_flight_count < disk.depth) {
    SendRequest(disk_index, due_time);
  } else {
    disk.backlog.push_back(due_time);
    measurements_.peak_backlog = std::max(measurements_.peak_backlog, disk.backlog.size());
  }
}

void LoadGenerator::SendRequest(size_t disk_index, Time due_time) {
  DiskLoad& disk = disks_[disk_index];
  ++disk.in_flight_count;
  io_.Submit({disk_index, disk.workload.DrawOperation(), due_time},
             [this](const VerifiedIo::Request& request, bool succeeded) {
               HandleAnswer(request, succeeded);
             });
}

void LoadGenerator::HandleAnswer(const VerifiedIo::Request& request, bool succeeded) {
  last_answer_time_ = loop_.GetTime();
  RecordLatency(request);
  if (succeeded) {
    measurements_.RecordCompletion(request.operation.is_read, request.operation.length,
                                   last_answer_time_, options_.interval);
  }

  DiskLoad& disk = disks_[request.disk_index];
  --disk.in_flight_count;
  if (io_.HasFailed(request.disk_index)) return;
  if (!disk.backlog.empty()) {
    SendRequest(request.disk_index, disk.backlog.front());
    disk.backlog.pop_front();
  } else if (options_.rate == 0 && last_answer_time_ < schedule_.end) {
    SendRequest(request.disk_index, last_answer_time_);
  }
}

void LoadGenerator::RecordLatency(const VerifiedIo::Request& request) {
  const Time now = loop_.GetTime();
  const Duration latency = now - request.due_time;
  DiskMeasurements& disk = measurements_.disks[request.disk_index];
  // A request of the warm-up can stall its disk for the whole measured period.
  if (now >= schedule_.start && latency > measurements_.longest_stall.duration) {
    measurements_.longest_stall = {latency, request.due_time, disk.name};
  }
  if (!schedule_.IsMeasured(request.due_time)) return;

  measurements_.RecordLatency(request.operation.is_read, request.due_time, now, options_.interval);
  disk.latency.Record(latency);
  if (options_.window > 0s) {
    const size_t index = schedule_.GetPeriodIndex(request.due_time, options_.window);
    GetOrAppend(disk.windows, index).Record(latency);
  }
}

bool LoadGenerator::IsDrained() const {
  return io_.GetInFlightCount() == 0 && (options_.rate == 0 || next_due_time_ >= schedule_.end);
}

void LoadGenerator::Finish() {
  arrival_timer_.Cancel();
  for (const VerifiedIo::Request& request : io_.AbandonRequests()) RecordLatency(request);
  Failures& failures = measurements_.failures;
  for (size_t index = 0; index < disks_.size(); ++index) {
    DiskLoad& disk = disks_[index];
    failures.dropped_count += disk.backlog.size();
    for (const Time due_time : std::exchange(disk.backlog, {})) {
      RecordLatency({index, disk.workload.DrawOperation(), due_time});
    }
  }
  if (failures.dropped_count > 0 && failures.messages.empty()) {
    failures.AddMessage(fmt::format(
        "requests were dropped because a disk's backlog reached {}; lower --rate or raise "
        "--max-backlog",
        options_.max_backlog));
  }
  if (options_.interval > 0s && schedule_.end > schedule_.start) {
    GetOrAppend(measurements_.timeline,
                schedule_.GetPeriodIndex(schedule_.end - 1ns, options_.interval));
  }
}

}  // namespace petal::bench
