#include "client/read_balancer.h"

#include <gtest/gtest.h>

#include <array>
#include <map>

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
    left_count += balancer.ChooseReplica(time, {{{1, left_load}, {2, right_load}}}) == 0 ? 1 : 0;
  }
  return left_count;
}

TEST(ReadBalancerTest, FollowsTheChainShareAndThenTheReportedLoads) {
  ReadBalancer balancer;
  Time time;
  balancer.SetShares({{1, 0.25}, {2, 0.75}});
  EXPECT_EQ(CountLeftChoices(balancer, time, 0.5, 0.5), 250);
  EXPECT_LT(CountLeftChoices(balancer, time, 0.9, 0.1), 50);
  EXPECT_EQ(CountLeftChoices(balancer, time, 0.9, 0.1), 0);
  // The correction is bounded, so it reverses without delay.
  EXPECT_GT(CountLeftChoices(balancer, time, 0.1, 0.9), 750);
}

TEST(ReadBalancerTest, UsesThreeReplicasAndAvoidsALoadedOne) {
  ReadBalancer balancer;
  Time time;
  balancer.SetShares({{1, 0.2}, {2, 0.3}, {3, 0.5}});
  const auto count_choices = [&](const std::vector<ReadBalancer::Candidate>& candidates) {
    std::array<int, 3> counts = {};
    for (int read = 0; read < 1000; ++read)
      ++counts[balancer.ChooseReplica(time += 1ms, candidates)];
    return counts;
  };
  EXPECT_EQ(count_choices({{1, 0.5}, {2, 0.5}, {3, 0.5}}), (std::array{200, 300, 500}));
  EXPECT_EQ(count_choices({{1, 0.5}, {2, 0.5}}), (std::array{400, 600, 0}));
  EXPECT_LT(count_choices({{1, 0.2}, {2, 0.2}, {3, 0.9}})[2], 60);
}

TEST(ComputeReadSharesTest, SpreadsAnyOneOrTwoFailuresOverAThreeCopyRing) {
  constexpr uint32_t kSlotCount = 32;
  for (StoreId first_failed = 0; first_failed < kSlotCount; ++first_failed) {
    for (StoreId second_failed = first_failed; second_failed < kSlotCount; ++second_failed) {
      std::vector<SegmentView> views(kSlotCount);
      std::vector<const SegmentView*> view_pointers;
      for (uint32_t index = 0; index < kSlotCount; ++index) {
        views[index] = {.config = {.copy_count = 3}, .left_store = index};
        for (uint32_t offset = 0; offset < 3; ++offset) {
          const StoreId store = (index + offset) % kSlotCount;
          if (store != first_failed && store != second_failed)
            views[index].config.replicas.push_back({.store = store});
        }
        view_pointers.push_back(&views[index]);
      }
      std::map<StoreId, double> loads;
      for (const ReadShares& shares : ComputeReadShares(view_pointers)) {
        for (const ReadShare share : shares) loads[share.store] += share.fraction;
      }
      for (const auto& [store, load] : loads) {
        ASSERT_NEAR(load * loads.size() / kSlotCount, 1, 0.02)
            << first_failed << " " << second_failed;
      }
    }
  }
}

}  // namespace
}  // namespace petal
