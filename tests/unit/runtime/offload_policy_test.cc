#include "runtime/workers/offload_policy.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

constexpr LoopLoad kSaturated{.bytes_per_second = 1e9, .cpu_share = 1, .bytes_per_iteration = 1e6};

class OffloadPolicyTest : public testing::Test {
 protected:
  // Returns the fraction of `duration` in which the workers ran.
  double ApplyLoad(const LoopLoad& local, const LoopLoad& offloaded, Duration duration = 60s) {
    Duration worker_time{};
    for (const Time end = now_ + duration; now_ < end; now_ += OffloadPolicy::kSampleInterval) {
      uses_workers_ = policy_.UpdateDecision(now_, uses_workers_ ? offloaded : local);
      if (uses_workers_) worker_time += OffloadPolicy::kSampleInterval;
    }
    return ToSeconds(worker_time) / ToSeconds(duration);
  }

  OffloadPolicy policy_;
  Time now_;
  bool uses_workers_ = false;
};

TEST_F(OffloadPolicyTest, UsesWorkersUntilTheLoopAloneWouldSuffice) {
  EXPECT_GT(ApplyLoad(kSaturated, {2e9, 0.3, 1e4}), 0.99);
  EXPECT_EQ(ApplyLoad({}, {}, 200ms), 1);
  EXPECT_LT(ApplyLoad({5e8, 0.3, 1e4}, {5e8, 0.3, 1e4}), 0.01);
}

TEST_F(OffloadPolicyTest, RarelyRetriesWorkersThatDoNotRaiseTheRate) {
  EXPECT_LT(ApplyLoad(kSaturated, kSaturated), 0.03);
  EXPECT_GT(ApplyLoad(kSaturated, {2e9, 1, 1e6}), 0.85);
}

TEST_F(OffloadPolicyTest, IgnoresPollingLargeBatchesAtLowLoadAndBursts) {
  EXPECT_EQ(ApplyLoad({1e8, 1, 1e4}, {}), 0);
  EXPECT_EQ(ApplyLoad({1e8, 0.1, 1e6}, {}), 0);
  for (int count = 0; count < 20; ++count)
    EXPECT_EQ(ApplyLoad(count % 2 == 0 ? kSaturated : LoopLoad(), {}, 40ms), 0);
}

}  // namespace
}  // namespace petal
