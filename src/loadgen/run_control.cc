#include "loadgen/run_control.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace petal::bench {
namespace {

// Long enough for every thread to see a change of the schedule before it takes effect.
constexpr Duration kPropagationDelay = 3 * RunControl::kPollInterval;

}  // namespace

RunControl::RunControl(const BenchOptions& options, std::function<Duration()> get_unix_time,
                       std::function<void(const std::string&)> print_line)
    : options_(options),
      get_unix_time_(std::move(get_unix_time)),
      print_line_(std::move(print_line)) {}

void RunControl::ReportPrepared(Time now) {
  const std::lock_guard lock(mutex_);
  if (++prepared_count_ < options_.thread_count) return;
  Schedule& schedule = schedule_.emplace();
  schedule.unix_offset = get_unix_time_() - now.time_since_epoch();
  const Time earliest = now + kPropagationDelay;
  const Time planned =
      options_.start_at == 0s ? earliest : Time(options_.start_at - schedule.unix_offset);
  // A late process keeps the planned end, so that it does not outlast the others.
  schedule.warmup_start = std::max(planned, earliest);
  schedule.start = std::max(planned + options_.warmup, earliest);
  schedule.end = std::max(planned + options_.warmup + options_.duration, earliest);
  print_line_(fmt::format("disks ready at {:.6f}", ToSeconds(schedule.ToUnixTime(now))));
  if (planned < earliest) {
    print_line_(
        fmt::format("warning: missed --start-at by {:.3f} s", ToSeconds(earliest - planned)));
  }
}

std::optional<Schedule> RunControl::GetSchedule() const {
  const std::lock_guard lock(mutex_);
  return schedule_;
}

void RunControl::ReportMeasuring() {
  const std::lock_guard lock(mutex_);
  if (!schedule_.has_value() || std::exchange(is_measuring_, true)) return;
  print_line_(fmt::format("measurement started at {:.6f}",
                          ToSeconds(schedule_->ToUnixTime(schedule_->start))));
}

void RunControl::ReportDrained() {
  const std::lock_guard lock(mutex_);
  if (!schedule_.has_value() || ++drained_count_ < options_.thread_count) return;
  print_line_(
      fmt::format("measurement ended at {:.6f}", ToSeconds(schedule_->ToUnixTime(schedule_->end))));
}

bool RunControl::AreAllDrained() const {
  const std::lock_guard lock(mutex_);
  return drained_count_ == options_.thread_count;
}

void RunControl::ReportReadBack(Time now) {
  const std::lock_guard lock(mutex_);
  if (!schedule_.has_value() || ++read_back_count_ < options_.thread_count) return;
  print_line_(fmt::format("read-back ended at {:.6f}", ToSeconds(schedule_->ToUnixTime(now))));
}

void RunControl::Interrupt(Time now) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_interrupted_, true) || !is_measuring_) is_aborted_ = true;
  print_line_(is_aborted_ ? "interrupted; cleaning up"
                          : "interrupted; verifying the disks (a second signal skips this)");
  ShortenSchedule(now + kPropagationDelay);
}

void RunControl::Abort(Time now) {
  const std::lock_guard lock(mutex_);
  is_aborted_ = true;
  ShortenSchedule(now);
}

bool RunControl::IsAborted() const {
  const std::lock_guard lock(mutex_);
  return is_aborted_;
}

void RunControl::ShortenSchedule(Time end) {
  if (schedule_.has_value()) schedule_->end = std::clamp(end, schedule_->start, schedule_->end);
}

}  // namespace petal::bench
