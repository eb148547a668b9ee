#include "loadgen/measurements.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace petal::bench {

void Traffic::Merge(const Traffic& other) {
  latency.Merge(other.latency);
  completed_count += other.completed_count;
  completed_bytes += other.completed_bytes;
}

Traffic Period::GetCombinedTraffic() const {
  Traffic combined = reads;
  combined.Merge(writes);
  return combined;
}

void Period::Merge(const Period& other) {
  reads.Merge(other.reads);
  writes.Merge(other.writes);
}

void Failures::AddMessage(std::string message) {
  if (messages.size() < kMaxMessageCount && std::ranges::count(messages, message) == 0) {
    messages.push_back(std::move(message));
  }
}

void Failures::Merge(const Failures& other) {
  wrong_read_count += other.wrong_read_count;
  io_error_count += other.io_error_count;
  unanswered_count += other.unanswered_count;
  dropped_count += other.dropped_count;
  for (const std::string& message : other.messages) AddMessage(message);
}

void Measurements::RecordLatency(bool is_read, Time due_time, Time answer_time, Duration interval) {
  if (!schedule.IsMeasured(due_time)) return;
  total.GetTraffic(is_read).latency.Record(answer_time - due_time);
  if (interval == 0s) return;
  Period& period = GetOrAppend(timeline, schedule.GetPeriodIndex(due_time, interval));
  period.GetTraffic(is_read).latency.Record(answer_time - due_time);
}

void Measurements::RecordCompletion(bool is_read, uint64_t byte_count, Time answer_time,
                                    Duration interval) {
  if (!schedule.IsMeasured(answer_time)) return;
  const auto add_to_period = [&](Period& period) {
    Traffic& traffic = period.GetTraffic(is_read);
    ++traffic.completed_count;
    traffic.completed_bytes += byte_count;
  };
  add_to_period(total);
  if (interval == 0s) return;
  add_to_period(GetOrAppend(timeline, schedule.GetPeriodIndex(answer_time, interval)));
}

void Measurements::Merge(Measurements other) {
  if (other.schedule.end > schedule.end) schedule = other.schedule;
  total.Merge(other.total);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t i = 0; i < other.timeline.size(); ++i) timeline[i].Merge(other.timeline[i]);
  std::ranges::move(other.disks, std::back_inserter(disks));
  if (other.longest_stall.duration > longest_stall.duration) longest_stall = other.longest_stall;
  scheduling_lag.Merge(other.scheduling_lag);
  peak_backlog = std::max(peak_backlog, other.peak_backlog);
  busiest_thread_cpu_time = std::max(busiest_thread_cpu_time, other.busiest_thread_cpu_time);
  process_cpu_time = std::max(process_cpu_time, other.process_cpu_time);
  read_back_bytes += other.read_back_bytes;
  failures.Merge(other.failures);
}

}  // namespace petal::bench
