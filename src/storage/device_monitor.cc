#include "storage/device_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/coverage.h"

namespace petal {

void DeviceMonitor::CheckHealth() {
  Status health = device_.store->GetHealth();
  const Duration timeout = context_.node.GetTiming().device_timeout;
  if (health.ok() && device_.store->GetOldestOperationAge() > timeout) {
    health = absl::UnavailableError(
        fmt::format("a device operation has taken over {:g} s", ToSeconds(timeout)));
  }
  if (health.ok() == health_.ok()) return;
  health_ = health;
  if (health.ok()) {
    spdlog::info("device {} responds again", device_.label);
  } else {
    MarkCovered("storage.device_offline");
    spdlog::error("device {} is offline: {}", device_.label, GetMessage(health));
  }
  context_.request_heartbeat();
}

void DeviceMonitor::CheckSpeed() {
  EventLoop& loop = context_.node.loop;
  const Time now = loop.GetTime();
  const bool was_slow = speed_.IsSlow();
  speed_.AddSample(now, load_.GetTotals(now));
  if (!speed_.IsSlow() || !health_.ok()) return;
  if (!was_slow) {
    MarkCovered("storage.device_slow");
    spdlog::warn("device {} has become much slower", device_.label);
    context_.request_heartbeat();
  }
  if (std::exchange(is_testing_speed_, true)) return;
  properties_.Save();
  device_.store->WaitDurable([this, &loop, now](const Status&) {
    is_testing_speed_ = false;
    speed_.AddTestWrite(loop.GetTime() - now);
    if (!speed_.IsSlow()) context_.request_heartbeat();
  });
}

}  // namespace petal
