#include "storage/device_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/coverage.h"
#include "blockstore/block_buffer.h"

namespace petal {
namespace {

// One operation on an idle slow device takes no longer than one on a loaded healthy device.
constexpr uint64_t kTestReadCount = 8;
constexpr int kMaxPendingTestCount = 16;
constexpr Duration kWarningInterval = 10s;

}  // namespace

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
    on_offline_();
  }
  context_.request_heartbeat();
}

void DeviceMonitor::CheckSpeed() {
  const Time now = context_.node.loop.GetTime();
  const bool was_slow = speed_.IsSlow();
  speed_.AddSample(now, load_.GetTotals(now));
  if (was_slow || !speed_.IsSlow() || !health_.ok()) return;
  MarkCovered("storage.device_slow");
  context_.request_heartbeat();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("device {} has become much slower", device_.label);
}

void DeviceMonitor::StartTest(StatusCallback on_done) {
  if (pending_test_count_ == kMaxPendingTestCount) {
    return on_done(absl::ResourceExhaustedError("earlier tests of the device are still pending"));
  }
  struct Test {
    blockstore::BlockBuffer buffer{kTestReadCount};
    uint64_t pending_count = kTestReadCount + 1;
    StatusCallback on_done;
  };
  ++pending_test_count_;
  const auto test = std::make_shared<Test>();
  test->on_done = std::move(on_done);
  // Only the time counts. CheckHealth and the scrub deal with errors.
  const auto finish_operation = [this, test](const Status&) {
    if (--test->pending_count != 0) return;
    --pending_test_count_;
    test->on_done(absl::OkStatus());
  };
  properties_.Save();
  device_.store->WaitDurable(finish_operation);
  Device& device = *device_.device;
  for (uint64_t index = 0; index < kTestReadCount; ++index) {
    const uint64_t location = context_.node.loop.GetRandom() % (device.GetSize() / kBlockSize);
    device.Read(location * kBlockSize, test->buffer.GetBlocks(index), finish_operation);
  }
}

}  // namespace petal
