#include "base/p99_estimator.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Records each multiple of `unit` from 1 to 1,000, in a scattered order, `round_count` times.
void RecordUniformLatencies(P99Estimator& estimator, Duration unit, int round_count) {
  for (int i = 0; i < 1000 * round_count; ++i) estimator.RecordLatency(unit * (i * 617 % 1000 + 1));
}

TEST(P99EstimatorTest, FollowsThePercentileUpAndDown) {
  P99Estimator estimator({.step = 0.05});
  for (const Duration unit : {10us, 100us, 1us}) {
    RecordUniformLatencies(estimator, unit, 20);
    EXPECT_NEAR(ToSeconds(estimator.GetEstimate()) / ToSeconds(unit), 990, 50);
  }
}

TEST(P99EstimatorTest, StaysWithinItsBounds) {
  P99Estimator estimator({.initial = 10ms, .min = 2ms, .max = 50ms});
  EXPECT_EQ(estimator.GetEstimate(), 10ms);
  RecordUniformLatencies(estimator, 1s, 1);
  EXPECT_EQ(estimator.GetEstimate(), 50ms);
  RecordUniformLatencies(estimator, 1ns, 10);
  EXPECT_EQ(estimator.GetEstimate(), 2ms);
}

}  // namespace
}  // namespace petal
