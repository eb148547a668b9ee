#include <gtest/gtest.h>

#include "runtime/workers/stream_balancer.h"

namespace petal {
namespace {

constexpr LoopLoad kSaturated{.bytes_per_second = 1e9, .cpu_share = 1, .bytes_per_iteration = 1e6};

bool ApplySteadyLoad(OffloadPolicy& policy, const LoopLoad& load) {
  for (int count = 0; count < 20; ++count) policy.UpdateDecision(load);
  return policy.UpdateDecision(load);
}

TEST(OffloadPolicyTest, UsesWorkersUntilTheLoopAloneWouldSuffice) {
  OffloadPolicy policy;
  EXPECT_TRUE(ApplySteadyLoad(policy, kSaturated));
  EXPECT_TRUE(ApplySteadyLoad(policy, {1e9, 0.3, 1e4}));
  EXPECT_FALSE(ApplySteadyLoad(policy, {5e8, 0.3, 1e4}));
}

TEST(OffloadPolicyTest, IgnoresPollingLargeBatchesAtLowLoadAndBursts) {
  OffloadPolicy policy;
  EXPECT_FALSE(ApplySteadyLoad(policy, {1e8, 1, 1e4}));
  EXPECT_FALSE(ApplySteadyLoad(policy, {1e8, 0.1, 1e6}));
  for (int count = 0; count < 20; ++count)
    EXPECT_FALSE(policy.UpdateDecision(count % 2 == 0 ? kSaturated : LoopLoad()));
}

}  // namespace
}  // namespace petal
