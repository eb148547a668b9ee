#include "metadata/leader/overload_estimator.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(OverloadEstimatorTest, SlowServersLengthenOnlyTheTimeoutOfTheirHost) {
  OverloadEstimator estimator(150ms);
  const Time now(1h);
  estimator.RecordAnswer("host-1:1", 100ms, now);
  estimator.RecordAnswer("host-1:2", 1s, now);
  estimator.RecordAnswer("host-1:3", 30ms, now);
  EXPECT_EQ(estimator.GetProbeTimeout("host-1:9", 1000, now), 150ms);
  estimator.RecordAnswer("host-1:4", 120ms, now);
  EXPECT_EQ(estimator.GetProbeTimeout("host-1:9", 1000, now), 400ms);
  EXPECT_EQ(estimator.GetProbeTimeout("host-10:9", 1000, now), 150ms);
  EXPECT_EQ(estimator.GetProbeTimeout("host-10:9", 30, now), 400ms);
  EXPECT_EQ(estimator.GetProbeTimeout("host-1:9", 1000, now + 5s), 150ms);
}

}  // namespace
}  // namespace petal
