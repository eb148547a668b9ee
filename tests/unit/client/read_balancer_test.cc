#include "client/read_balancer.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(ComputeChainSharesTest, SpreadsAFailedSlotsReadsEvenlyOverTheRing) {
  constexpr size_t kSlotCount = 8;
  for (size_t failed = 0; failed < kSlotCount; ++failed) {
    std::vector<bool> is_readable(kSlotCount, true);
    is_readable[failed] = false;
    const std::vector<double> shares = ComputeChainShares(is_readable);
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      const double load = shares[slot] + 1 - shares[(slot + kSlotCount - 1) % kSlotCount];
      EXPECT_NEAR(load, slot == failed ? 0 : 8.0 / 7, 1e-9) << slot;
    }
  }
}

TEST(ComputeChainSharesTest, BalancesEachArcBetweenFailures) {
  EXPECT_EQ(ComputeChainShares({true, true}), (std::vector{0.5, 0.5}));
  EXPECT_EQ(ComputeChainShares({false, true, true, false, true}),
            (std::vector{0.0, 0.5, 1.0, 0.0, 1.0}));
  EXPECT_EQ(ComputeChainShares({false, false}), (std::vector{0.0, 0.0}));
}

// Makes 1,000 choices in one second from `time`, which it advances.
int CountLeftChoices(ReadBalancer& balancer, Time& time, double left_load, double right_load) {
  int left_count = 0;
  for (int read = 0; read < 1000; ++read) {
    time += 1ms;
    left_count += balancer.ChooseLeft(time, left_load, right_load) ? 1 : 0;
  }
  return left_count;
}

TEST(ReadBalancerTest, FollowsTheChainShareAndThenTheReportedLoads) {
  ReadBalancer balancer;
  Time time;
  balancer.SetChainShare(0.25);
  EXPECT_EQ(CountLeftChoices(balancer, time, 0.5, 0.5), 250);
  EXPECT_LT(CountLeftChoices(balancer, time, 0.9, 0.1), 50);
  EXPECT_EQ(CountLeftChoices(balancer, time, 0.9, 0.1), 0);
  // The correction is bounded, so it reverses without delay.
  EXPECT_GT(CountLeftChoices(balancer, time, 0.1, 0.9), 750);
}

}  // namespace
}  // namespace petal
