#include "base/histogram.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(HistogramSubtractionTest, LeavesTheLaterValuesAndRefusesAnUnrelatedHistogram) {
  Histogram histogram;
  histogram.Record(1s);
  const Histogram earlier = histogram;
  histogram.Record(1ms);
  ASSERT_TRUE(histogram.Subtract(earlier));
  EXPECT_NEAR(ToSeconds(histogram.GetPercentile(1)), 1e-3, 1e-3 / 32);
  EXPECT_FALSE(histogram.Subtract(earlier));
  EXPECT_FALSE(Histogram().Subtract(earlier));
  EXPECT_EQ(histogram.GetCount(), 1);
}

}  // namespace
}  // namespace petal
