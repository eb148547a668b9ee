#include "blockstore/log/flush_monitor.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

namespace petal::blockstore {
namespace {

// The test runs the callbacks.
struct ManualDevice final : Device {
  uint64_t GetSize() const override { return 0; }
  void Read(uint64_t, MutableByteSpan, StatusCallback) override {}
  void Write(uint64_t, ByteSpan, StatusCallback on_done) override { on_done(absl::OkStatus()); }
  void Flush(StatusCallback on_done) override { flushes.push_back(std::move(on_done)); }

  std::vector<StatusCallback> flushes;
};

TEST(FlushMonitorTest, SuccessWaitsForTheErrorOfAConcurrentDurableWrite) {
  ManualDevice device;
  FlushMonitor monitor(device);
  const uint64_t error_count = monitor.GetErrorCount();
  std::optional<Status> result;
  monitor.Flush([&](const Status&) { result = monitor.CheckErrorsSince(error_count); });
  monitor.WriteDurably(0, {}, [](const Status&) {});
  device.flushes[0](absl::OkStatus());
  EXPECT_EQ(result, std::nullopt);

  // A flush that starts later delays it no further.
  monitor.Flush([](const Status&) {});
  device.flushes[1](absl::ResourceExhaustedError("full"));
  EXPECT_EQ(result, absl::ResourceExhaustedError("full"));
  EXPECT_EQ(monitor.CheckErrorsSince(monitor.GetErrorCount()), absl::OkStatus());
}

}  // namespace
}  // namespace petal::blockstore
