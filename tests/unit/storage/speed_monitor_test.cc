#include "storage/speed_monitor.h"

#include <gtest/gtest.h>

#include <optional>

namespace petal {
namespace {

// A FIFO device that is limited to one block a millisecond, with a history of 4 KiB reads.
class SpeedMonitorTest : public ::testing::Test {
 protected:
  struct Workload {
    uint64_t block_count = 1;
    bool is_write = false;
    int depth = 16;
    Duration block_time = 1ms;
  };

  SpeedMonitorTest() { EXPECT_EQ(Run({}), std::nullopt); }

  // Runs a closed loop for about 5 s, and returns after how long the device first counted as slow.
  // Writes complete together, as in a commit.
  std::optional<Duration> Run(const Workload& workload) {
    const Time start_time = now_;
    const uint64_t byte_count = workload.block_count * kBlockSize;
    const int batch_size = workload.is_write ? workload.depth : 1;
    slow_time_.reset();
    for (int i = 0; i < workload.depth; ++i)
      load_.BeginRequest(now_, byte_count, workload.is_write);
    while (now_ - start_time < 5s) {
      Advance(batch_size * workload.block_count * workload.block_time);
      for (int i = 0; i < batch_size; ++i) {
        load_.EndRequest(now_, byte_count, workload.is_write);
        load_.BeginRequest(now_, byte_count, workload.is_write);
      }
    }
    for (int i = 0; i < workload.depth; ++i) load_.EndRequest(now_, byte_count, workload.is_write);
    return slow_time_ ? std::optional(*slow_time_ - start_time) : std::nullopt;
  }

  void Advance(Duration duration) {
    now_ += duration;
    for (; sample_time_ <= now_; sample_time_ += SpeedMonitor::kSampleInterval) {
      monitor_.AddSample(sample_time_, load_.GetTotals(sample_time_));
      if (monitor_.IsSlow() && !slow_time_) slow_time_ = sample_time_;
    }
  }

  LoadMeter load_;
  SpeedMonitor monitor_;
  Time now_;
  Time sample_time_;
  std::optional<Time> slow_time_;
};

TEST_F(SpeedMonitorTest, DetectsATwentyFoldSlowdownAndItsEnd) {
  EXPECT_LE(Run({.block_time = 20ms}).value_or(1h), 400ms);
  Run({});
  EXPECT_FALSE(monitor_.IsSlow());
}

TEST_F(SpeedMonitorTest, DetectsASlowdownUnderLargeWrites) {
  Workload workload{.block_count = 8, .is_write = true, .depth = 4};
  EXPECT_EQ(Run(workload), std::nullopt);
  workload.block_time = 20ms;
  EXPECT_LE(Run(workload).value_or(1h), 600ms);
}

TEST_F(SpeedMonitorTest, OverloadIsNotSlowness) { EXPECT_EQ(Run({.depth = 1000}), std::nullopt); }

TEST_F(SpeedMonitorTest, LargeReadsAreNotSlowness) {
  EXPECT_EQ(Run({.block_count = 64}), std::nullopt);
}

TEST_F(SpeedMonitorTest, LongCommitsOfLargeWritesAreNotSlowness) {
  EXPECT_EQ(Run({.block_count = 64, .is_write = true}), std::nullopt);
}

TEST_F(SpeedMonitorTest, WaitingBehindABulkRepairTransferIsNotSlowness) {
  load_.RecordBulkTransfer(now_);
  load_.BeginRequest(now_, kBlockSize, /*is_write=*/false);
  Advance(800ms);
  EXPECT_EQ(slow_time_, std::nullopt);
  Advance(800ms);
  EXPECT_TRUE(monitor_.IsSlow());
}

}  // namespace
}  // namespace petal
