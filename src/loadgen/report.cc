#include "loadgen/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace petal::bench {
namespace {

using Json = nlohmann::ordered_json;

// Above this CPU utilization, a thread delays requests noticeably.
constexpr double kOverloadUtilization = 0.9;

double ToMicroseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

double Divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

Json DescribeLatency(const Histogram& histogram) {
  return {{"count", histogram.GetCount()},
          {"mean_us", ToMicroseconds(histogram.GetMean())},
          {"p50_us", ToMicroseconds(histogram.GetPercentile(0.5))},
          {"p90_us", ToMicroseconds(histogram.GetPercentile(0.9))},
          {"p99_us", ToMicroseconds(histogram.GetPercentile(0.99))},
          {"p999_us", ToMicroseconds(histogram.GetPercentile(0.999))},
          {"max_us", ToMicroseconds(histogram.GetMax())}};
}

Json DescribeBuckets(const Histogram& histogram) {
  Json bounds = Json::array();
  Json counts = Json::array();
  for (const Histogram::Bucket& bucket : histogram.GetBuckets()) {
    bounds.push_back(bucket.upper_bound.count());
    counts.push_back(bucket.count);
  }
  return {{"upper_bounds_ns", std::move(bounds)},
          {"counts", std::move(counts)},
          {"max_ns", histogram.GetMax().count()}};
}

Json DescribeTraffic(const Traffic& traffic, double seconds) {
  Json result = {{"completed", traffic.completed_count},
                 {"iops", Divide(static_cast<double>(traffic.completed_count), seconds)},
                 {"bytes_per_s", Divide(static_cast<double>(traffic.completed_bytes), seconds)}};
  result.update(DescribeLatency(traffic.latency));
  return result;
}

Json DescribePeriod(const Period& period, Duration unix_start, Duration unix_end) {
  const double seconds = ToSeconds(unix_end - unix_start);
  Json result = {{"start_unix_s", ToSeconds(unix_start)},
                 {"end_unix_s", ToSeconds(unix_end)},
                 {"total", DescribeTraffic(period.GetCombinedTraffic(), seconds)},
                 {"read", DescribeTraffic(period.reads, seconds)},
                 {"write", DescribeTraffic(period.writes, seconds)}};
  result["read"]["histogram"] = DescribeBuckets(period.reads.latency);
  result["write"]["histogram"] = DescribeBuckets(period.writes.latency);
  return result;
}

Json DescribeTimeline(const Measurements& measurements, Duration interval) {
  const Schedule& schedule = measurements.schedule;
  Json timeline = Json::array();
  for (size_t i = 0; i < measurements.timeline.size(); ++i) {
    const Duration start = schedule.GetPeriodUnixTime(i, interval);
    timeline.push_back(DescribePeriod(
        measurements.timeline[i], std::max(start, schedule.ToUnixTime(schedule.start)),
        std::min(start + interval, schedule.ToUnixTime(schedule.end))));
  }
  return timeline;
}

Json DescribeDisk(const DiskMeasurements& disk, const Schedule& schedule, Duration window) {
  Json windows = Json::array();
  for (size_t i = 0; i < disk.windows.size(); ++i) {
    if (disk.windows[i].GetCount() == 0) continue;
    const Duration start = schedule.GetPeriodUnixTime(i, window);
    windows.push_back({{"start_unix_s", ToSeconds(start)},
                       {"end_unix_s", ToSeconds(start + window)},
                       {"histogram", DescribeBuckets(disk.windows[i])}});
  }
  Json result = {{"name", disk.name}};
  result.update(DescribeLatency(disk.latency));
  result["windows"] = std::move(windows);
  return result;
}

Json DescribeWorstDisk(const std::vector<DiskMeasurements>& disks) {
  const auto get_p99 = [](const DiskMeasurements& disk) {
    return disk.latency.GetPercentile(0.99);
  };
  const auto worst = std::ranges::max_element(disks, {}, get_p99);
  if (worst == disks.end()) return {{"name", ""}, {"p99_us", 0.0}};
  return {{"name", worst->name}, {"p99_us", ToMicroseconds(get_p99(*worst))}};
}

Json DescribeGenerator(const Measurements& measurements) {
  const Duration cpu_time = measurements.process_cpu_time;
  const double seconds = ToSeconds(measurements.schedule.end - measurements.schedule.start);
  const auto count = static_cast<double>(measurements.total.GetCombinedTraffic().completed_count);
  return {{"cpu_cores", Divide(ToSeconds(cpu_time), seconds)},
          {"cpu_us_per_operation", Divide(ToMicroseconds(cpu_time), count)},
          {"busiest_thread_utilization",
           Divide(ToSeconds(measurements.busiest_thread_cpu_time), seconds)},
          {"scheduling_lag", DescribeLatency(measurements.scheduling_lag)},
          {"peak_backlog", measurements.peak_backlog}};
}

std::string FormatLatency(const Json& microseconds) {
  const auto value = microseconds.get<double>();
  if (value < 1e3) return fmt::format("{:.1f} us", value);
  return value < 1e6 ? fmt::format("{:.2f} ms", value / 1e3) : fmt::format("{:.2f} s", value / 1e6);
}

std::string FormatHeading(const char* label) {
  return fmt::format("{:<14} {:>9} {:>8} {:>10} {:>10} {:>10} {:>10}\n", label, "IOPS", "MiB/s",
                     "p50", "p99", "p99.9", "max");
}

std::string FormatTraffic(const std::string& label, const Json& traffic) {
  return fmt::format("{:<14} {:>9.0f} {:>8.1f} {:>10} {:>10} {:>10} {:>10}\n", label,
                     traffic["iops"].get<double>(), traffic["bytes_per_s"].get<double>() / kMiB,
                     FormatLatency(traffic["p50_us"]), FormatLatency(traffic["p99_us"]),
                     FormatLatency(traffic["p999_us"]), FormatLatency(traffic["max_us"]));
}

std::string FormatGenerator(const Json& generator, bool is_open_loop) {
  const auto utilization = generator["busiest_thread_utilization"].get<double>();
  std::string text =
      fmt::format("generator CPU     {:.2f} cores, {} per operation, busiest thread {:.0f}%{}\n",
                  generator["cpu_cores"].get<double>(),
                  FormatLatency(generator["cpu_us_per_operation"]), utilization * 100,
                  utilization > kOverloadUtilization ? " (overloaded; raise --threads)" : "");
  if (!is_open_loop) return text;
  return text + fmt::format("scheduling lag    p99 {}, max {}; peak backlog {} requests\n",
                            FormatLatency(generator["scheduling_lag"]["p99_us"]),
                            FormatLatency(generator["scheduling_lag"]["max_us"]),
                            generator["peak_backlog"].dump());
}

}  // namespace

Json BuildReport(const BenchOptions& options, const Measurements& measurements) {
  const Schedule& schedule = measurements.schedule;
  const Failures& failures = measurements.failures;
  const Stall& stall = measurements.longest_stall;
  const double rate_sum =
      std::accumulate(options.later_rates.begin(), options.later_rates.end(), options.rate);
  Json report = {{"ok", failures.messages.empty()},
                 {"offered_iops", rate_sum / static_cast<double>(options.later_rates.size() + 1)},
                 {"depth", options.depth},
                 {"seed", options.seed}};
  report.update(DescribePeriod(measurements.total, schedule.ToUnixTime(schedule.start),
                               schedule.ToUnixTime(schedule.end)));
  report["worst_disk"] = DescribeWorstDisk(measurements.disks);
  report["longest_stall"] = {{"duration_us", ToMicroseconds(stall.duration)},
                             {"due_unix_s", ToSeconds(schedule.ToUnixTime(stall.due_time))},
                             {"disk", stall.disk}};
  report["errors"] = {{"wrong_reads", failures.wrong_read_count},
                      {"io_errors", failures.io_error_count},
                      {"unanswered", failures.unanswered_count},
                      {"dropped", failures.dropped_count},
                      {"messages", failures.messages}};
  report["read_back_bytes"] = measurements.read_back_bytes;
  report["generator"] = DescribeGenerator(measurements);
  report["timeline"] = DescribeTimeline(measurements, options.interval);
  Json& disks = report["disks"] = Json::array();
  for (const DiskMeasurements& disk : measurements.disks) {
    disks.push_back(DescribeDisk(disk, schedule, options.window));
  }
  return report;
}

std::string FormatReport(const Json& report) {
  std::string text;
  if (!report["timeline"].empty()) {
    text += FormatHeading("Unix time");
    for (const Json& period : report["timeline"]) {
      text += FormatTraffic(fmt::format("{:.3f}", period["start_unix_s"].get<double>()),
                            period["total"]);
    }
    text += "\n";
  }
  const auto rate = report["offered_iops"].get<double>();
  text += fmt::format("{} disks, {}, {:.1f} s\n", report["disks"].size(),
                      rate > 0 ? fmt::format("open loop at {:.0f} IOPS", rate)
                               : fmt::format("closed loop at depth {}", report["depth"].dump()),
                      report["end_unix_s"].get<double>() - report["start_unix_s"].get<double>());
  text += FormatHeading("");
  for (const char* kind : {"read", "write", "total"}) text += FormatTraffic(kind, report[kind]);
  text +=
      fmt::format("\nworst disk's p99  {} on {}\n", FormatLatency(report["worst_disk"]["p99_us"]),
                  report["worst_disk"]["name"].get<std::string>());
  const Json& stall = report["longest_stall"];
  text +=
      fmt::format("longest stall     {} on {}, from {:.3f}\n", FormatLatency(stall["duration_us"]),
                  stall["disk"].get<std::string>(), stall["due_unix_s"].get<double>());
  text += FormatGenerator(report["generator"], rate > 0);
  text +=
      fmt::format("read back         {:.1f} MiB\n", report["read_back_bytes"].get<double>() / kMiB);
  const Json& errors = report["errors"];
  return text +
         fmt::format("errors            {} wrong reads, {} I/O errors, {} unanswered, {} dropped\n",
                     errors["wrong_reads"].dump(), errors["io_errors"].dump(),
                     errors["unanswered"].dump(), errors["dropped"].dump());
}

}  // namespace petal::bench
