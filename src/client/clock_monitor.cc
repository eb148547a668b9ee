#include "client/clock_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/saved_time.h"

namespace petal {
namespace {

// Healthy clocks drift apart by less than the elapsed time divided by this.
constexpr int kDriftDivisor = 1000;
// A lease ends a tenth of read_lease early. The interval of the reports takes a third of that
// margin, and a lag that is tolerated another one.
constexpr int kLagDivisor = 30;
// Keeps the arithmetic on a malformed report from overflowing.
constexpr int64_t kMaxTimeNs = int64_t{1} << 61;

}  // namespace

bool ClockMonitor::DetectLag(const std::string& server, const pb::ClockReport& report) {
  const Time now = node_.loop.GetTime();
  const Time server_time(Duration(std::clamp(report.server_time_ns(), -kMaxTimeNs, kMaxTimeNs)));
  const Time send_time(Duration(std::clamp(report.send_time_ns(), -kMaxTimeNs, kMaxTimeNs)));
  const OffsetBound latest{server_time - std::min(send_time, now), now};
  OffsetBound& bound = bounds_.try_emplace(server, latest).first->second;
  const Duration max_offset = bound.max_offset + (now - bound.time) / kDriftDivisor;
  const Duration lag = (server_time - now) - max_offset;
  bound = latest;
  if (lag <= node_.GetTiming().read_lease / kLagDivisor) {
    bound.max_offset = std::min(bound.max_offset, max_offset);
    return false;
  }
  spdlog::warn(
      "this machine's clock has fallen {:.1f} s behind that of {}; renewing all read leases",
      ToSeconds(lag), server);
  return true;
}

void ClockMonitor::SaveState(pb::SavedClient& saved) const {
  for (const auto& [server, bound] : bounds_) {
    pb::SavedOffsetBound& saved_bound = *saved.add_offset_bounds();
    saved_bound.set_server(server);
    saved_bound.set_max_offset_ns(bound.max_offset.count());
    saved_bound.set_time(SaveTime(bound.time));
  }
}

void ClockMonitor::RestoreState(const pb::SavedClient& saved) {
  for (const pb::SavedOffsetBound& bound : saved.offset_bounds())
    bounds_[bound.server()] = {Duration(bound.max_offset_ns()), RestoreTime(bound.time())};
}

}  // namespace petal
