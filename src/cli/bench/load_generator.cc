#include "cli/bench/load_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace petal::bench {
namespace {

template <typename T>
T& GetOrAppend(std::vector<T>& elements, size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

}  // namespace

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
    rate_ += share * options.rate;
    const double relative_depth = options.rate > 0 ? 1 : share * options.target.disk_count;
    disks_.push_back({Workload(options.workload, HashWords(options.seed, run_index)),
                      std::max<uint32_t>(1, std::lround(relative_depth * options.depth))});
  }
  disk_distribution_ = {shares.begin(), shares.end()};
}

void LoadGenerator::Start() {
  last_answer_time_ = loop_.GetTime();
  if (options_.rate > 0) {
    next_due_time_ = schedule_.warmup_start + DrawArrivalGap();
    AdmitDueRequests();
    return;
  }
  for (size_t index = 0; index < disks_.size(); ++index) {
    while (disks_[index].in_flight_count < disks_[index].depth) SendRequest(index, loop_.GetTime());
  }
}

Duration LoadGenerator::DrawArrivalGap() {
  constexpr double kMaxGapSeconds = 1e9;
  const double seconds = std::exponential_distribution<>(rate_)(random_);
  return std::chrono::round<Duration>(
      std::chrono::duration<double>(std::min(seconds, kMaxGapSeconds)));
}

void LoadGenerator::AdmitDueRequests() {
  const Time now = loop_.GetTime();
  for (; next_due_time_ < schedule_.end; next_due_time_ += DrawArrivalGap()) {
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
  if (succeeded) RecordCompletion(request.operation);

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

  const bool is_read = request.operation.is_read;
  measurements_.total.GetTraffic(is_read).latency.Record(latency);
  disk.latency.Record(latency);
  if (options_.interval > 0s) {
    const size_t index = schedule_.GetPeriodIndex(request.due_time, options_.interval);
    GetOrAppend(measurements_.timeline, index).GetTraffic(is_read).latency.Record(latency);
  }
  if (options_.window > 0s) {
    const size_t index = schedule_.GetPeriodIndex(request.due_time, options_.window);
    GetOrAppend(disk.windows, index).Record(latency);
  }
}

void LoadGenerator::RecordCompletion(const Operation& operation) {
  if (!schedule_.IsMeasured(last_answer_time_)) return;
  const auto add_to_period = [&](Period& period) {
    Traffic& traffic = period.GetTraffic(operation.is_read);
    ++traffic.completed_count;
    traffic.completed_bytes += operation.length;
  };
  add_to_period(measurements_.total);
  if (options_.interval > 0s) {
    const size_t index = schedule_.GetPeriodIndex(last_answer_time_, options_.interval);
    add_to_period(GetOrAppend(measurements_.timeline, index));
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
