#include "metadata/rules/store_exclusions.h"

#include <gtest/gtest.h>

#include <vector>

namespace petal {
namespace {

using enum ExclusionReason;
using enum ExclusionEvent::Kind;

class StoreExclusionsTest : public ::testing::Test {
 protected:
  StoreExclusionsTest() { Apply({kHeartbeat}); }

  void Apply(const ExclusionEvent& event) {
    state_ = ApplyExclusionEvent(state_, event, now_, /*max_rejoin_delay=*/5s);
  }

  void Advance(Duration duration) {
    now_ += duration;
    Apply({kTick});
  }

  // Returns the rejoin delay after an exclusion for each of `reasons` and a return.
  Duration FailAndReturn(const std::vector<ExclusionReason>& reasons) {
    for (const ExclusionReason reason : reasons) Apply({kStart, reason});
    Apply({kEnd, kSlow});
    Apply({kHeartbeat});
    const Exclusion* delay = state_.Find(kFlapping);
    return delay == nullptr ? Duration::zero() : delay->end_time - now_;
  }

  Time now_{1h};
  StoreExclusions state_;
};

TEST_F(StoreExclusionsTest, RejoinDelayDoublesUpToItsLimitAndIsForgotten) {
  for (const Duration expected : {0s, 0s, 1s, 2s, 4s, 5s})
    EXPECT_EQ(FailAndReturn({kDown}), expected);
  Advance(5s);
  EXPECT_TRUE(state_.rows.empty());
  EXPECT_FALSE(state_.has_pending_delay);
  Advance(5 * 30s);
  EXPECT_EQ(FailAndReturn({kDown}), 0s);
}

TEST_F(StoreExclusionsTest, SlownessThatEndsInAnOutageIsOneFailure) {
  EXPECT_EQ(FailAndReturn({kSlow, kDown}), 0s);
  EXPECT_EQ(FailAndReturn({kSlow, kDown}), 0s);
  EXPECT_EQ(FailAndReturn({kSlow}), 1s);
}

TEST_F(StoreExclusionsTest, DeviceIsStillSlowWhenItRespondsAgain) {
  Apply({kStart, kSlow});
  Apply({kStart, kDown});
  Apply({kHeartbeat});
  EXPECT_TRUE(state_.IsUp());
  EXPECT_TRUE(state_.Contains(kSlow));
}

TEST_F(StoreExclusionsTest, StopAndIsolationAreNoFailures) {
  FailAndReturn({kStopping, kDown});
  FailAndReturn({kIsolated});
  EXPECT_EQ(state_.failure_count, 0U);
}

TEST_F(StoreExclusionsTest, DeathOfAnIsolatedStoreDoesNotPostponeItsExpulsion) {
  const Time start_time = now_;
  Apply({kStart, kIsolated});
  Advance(1min);
  Apply({kStart, kDown});
  Apply({kStart, kSlow});
  ASSERT_FALSE(state_.IsUp());
  EXPECT_EQ(state_.FindAbsence()->start_time, start_time);
}

TEST_F(StoreExclusionsTest, StoreIsUnreachableForOneGatewayWhileThatRepeatsItsReport) {
  for (int round = 0; round < 10; ++round) {
    Apply({kStart, kUnreachable, /*scope=*/7});
    Advance(2s);
    Apply({kHeartbeat});
    EXPECT_TRUE(state_.Contains(kUnreachable, 7));
    EXPECT_FALSE(state_.Contains(kUnreachable, 9));
  }
  Advance(1s);
  EXPECT_TRUE(state_.rows.empty());
}

TEST_F(StoreExclusionsTest, ReportThatMayPredateAReturnIsIgnored) {
  for (const auto& [outage, grace] : {std::pair(1500ms, 3000ms), {60s, 3s}, {200ms, 400ms}}) {
    Apply({kStart, kDown});
    Advance(outage);
    Apply({kHeartbeat});
    Advance(grace - 1ms);
    Apply({kStart, kUnreachable, /*scope=*/7});
    EXPECT_FALSE(state_.Contains(kUnreachable, 7));
    Advance(1ms);
    Apply({kStart, kUnreachable, /*scope=*/7});
    EXPECT_TRUE(state_.Contains(kUnreachable, 7));
  }
}

}  // namespace
}  // namespace petal
