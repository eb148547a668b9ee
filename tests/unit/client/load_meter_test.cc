#include "client/load_meter.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Returns the policy after a second of `rate` requests, each of which takes `latency`.
LoadMeter::WaitPolicy ChoosePolicy(int rate, Duration latency) {
  LoadMeter meter;
  LoadMeter::WaitPolicy policy;
  for (int index = 1; index <= rate; ++index)
    policy = meter.RecordRequest(Time(Duration(1s) * index / rate), latency).value_or(policy);
  return policy;
}

TEST(LoadMeterTest, PollsOnlyForAHighRateAtALowDepth) {
  EXPECT_TRUE(ChoosePolicy(20'000, 800us).polls);
  EXPECT_FALSE(ChoosePolicy(2'000, 800us).polls);
  EXPECT_FALSE(ChoosePolicy(50'000, 2ms).polls);
}

TEST(LoadMeterTest, BatchesOnlyAtAHighDepthAndForAFractionOfTheLatency) {
  EXPECT_EQ(ChoosePolicy(20'000, 800us).batch_interval, Duration::zero());
  EXPECT_EQ(ChoosePolicy(1'000, 1s).batch_interval, Duration::zero());
  EXPECT_EQ(ChoosePolicy(50'000, 2ms).batch_interval, 250us);
  EXPECT_LT(ChoosePolicy(50'000, 1s).batch_interval, 1ms);
}

}  // namespace
}  // namespace petal
