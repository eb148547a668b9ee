#include "storage/scheduling/repair_window.h"

#include <gtest/gtest.h>

#include "simulation/environment/random.h"

namespace petal {
namespace {

// A device with 10,000 requests a second. Each record of the window delays a request by 2 us.
class RepairWindowTest : public ::testing::Test {
 protected:
  // Returns the mean window.
  double RunLoad(Duration duration, Duration max_latency, bool has_repair) {
    double record_sum = 0;
    const int64_t request_count = duration / 100us;
    for (int64_t request = 0; request < request_count; ++request, now_ += 100us) {
      const uint64_t record_count = has_repair ? window_.GetLoadedRecordCount(now_) : 0;
      if (record_count != 0) window_.RecordUse(now_);
      window_.RecordForegroundLatency(now_, random_.DrawDuration(max_latency / 2, max_latency) +
                                                2us * static_cast<int64_t>(record_count));
      record_sum += static_cast<double>(record_count);
    }
    return record_sum / static_cast<double>(request_count);
  }

  Random random_{1};
  Time now_{1h};
  RepairWindow window_;
};

TEST_F(RepairWindowTest, LongCopyAddsAFifthToTheTailLatencyAndNoMore) {
  RunLoad(5s, 2ms, /*has_repair=*/false);
  // A fifth of the 90th percentile is 380 us, or 190 records.
  EXPECT_NEAR(RunLoad(10s, 2ms, /*has_repair=*/true), 180, 30);
  RunLoad(100s, 2ms, /*has_repair=*/true);
  EXPECT_NEAR(RunLoad(10s, 2ms, /*has_repair=*/true), 180, 30);
}

TEST_F(RepairWindowTest, TargetFollowsAChangeOfTheLoadDuringACopy) {
  RunLoad(5s, 6ms, /*has_repair=*/false);
  EXPECT_GT(RunLoad(5s, 6ms, /*has_repair=*/true), 400);
  RunLoad(60s, 2ms, /*has_repair=*/true);
  EXPECT_NEAR(RunLoad(10s, 2ms, /*has_repair=*/true), 180, 30);
}

TEST_F(RepairWindowTest, SaturatedDeviceHasNoWindow) {
  RunLoad(5s, 50ms, /*has_repair=*/false);
  EXPECT_EQ(RunLoad(5s, 50ms, /*has_repair=*/true), 0);
}

TEST_F(RepairWindowTest, IdleWindowHoldsAtMostATenthOfASecondOfWork) {
  for (int transfer = 0; transfer < 100; ++transfer) {
    const uint64_t record_count = window_.GetIdleRecordCount();
    window_.RecordIdleTransfer(record_count / 2, 400us * static_cast<int64_t>(record_count));
  }
  EXPECT_GE(window_.GetIdleRecordCount(), 125);
  EXPECT_LE(window_.GetIdleRecordCount(), 250);
}

}  // namespace
}  // namespace petal
