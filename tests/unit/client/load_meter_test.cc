#include "client/load_meter.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Counts the samples that ask for polling, in a second of `rate` requests that take `latency` each.
int CountPollingSamples(int rate, Duration latency) {
  LoadMeter meter;
  int count = 0;
  for (int index = 1; index <= rate; ++index)
    count += meter.RecordRequest(Time(Duration(1s) * index / rate), latency) ? 1 : 0;
  return count;
}

TEST(LoadMeterTest, PollsOnlyForAHighRateAtALowDepth) {
  EXPECT_EQ(CountPollingSamples(20'000, 800us), 1s / LoadMeter::kSampleInterval);
  EXPECT_EQ(CountPollingSamples(5'000, 800us), 0);
  EXPECT_EQ(CountPollingSamples(50'000, 2ms), 0);
}

}  // namespace
}  // namespace petal
