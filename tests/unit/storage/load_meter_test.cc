#include "storage/scheduling/load_meter.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

LoadMeter CreateMeter(int outstanding_count, Duration read_latency) {
  LoadMeter meter;
  for (int i = 0; i < outstanding_count; ++i) meter.BeginRequest(Time(), kBlockSize);
  for (int i = 0; i < 100; ++i) meter.RecordReadLatency(read_latency);
  return meter;
}

double ConvertToLoad(double mean_count) { return mean_count / (1 + mean_count); }

TEST(LoadMeterTest, OnlyALongQueueIsBusierThanAnIdlePeer) {
  EXPECT_FALSE(CreateMeter(16, 10ms).IsBusierThanPeer(0));
  EXPECT_TRUE(CreateMeter(17, 10ms).IsBusierThanPeer(0));
}

TEST(LoadMeterTest, SaturatedStoreIsBusierOnlyThanAPeerWithAShorterQueue) {
  EXPECT_FALSE(CreateMeter(64, 50ms).IsBusierThanPeer(ConvertToLoad(60)));
  EXPECT_FALSE(CreateMeter(64, 50ms).IsBusierThanPeer(1));
  EXPECT_TRUE(CreateMeter(64, 50ms).IsBusierThanPeer(ConvertToLoad(40)));
}

TEST(LoadMeterTest, PinnedReadsDoubleTheWeightedQueueLength) {
  for (const bool is_pinned : {false, true}) {
    LoadMeter meter = CreateMeter(4, 10ms);
    for (int i = 0; i < 1000; ++i) meter.RecordReadArrival(is_pinned);
    EXPECT_NEAR(meter.GetWeightedLoad(Time(1s)), ConvertToLoad(is_pinned ? 8 : 4), 0.001);
    EXPECT_EQ(meter.GetLoad(Time(1s)), ConvertToLoad(4));
  }
}

TEST(LoadMeterTest, ExcessThatDrainsQuicklyIsNotBusier) {
  LoadMeter meter = CreateMeter(64, 3ms);
  for (Time now; now < Time(1s); now += 50us) {
    meter.EndRequest(now, kBlockSize);
    meter.BeginRequest(now, kBlockSize);
  }
  EXPECT_FALSE(meter.IsBusierThanPeer(ConvertToLoad(40)));
}

TEST(LoadMeterTest, ParallelDeviceWithFastReadsIsNotBusier) {
  EXPECT_FALSE(CreateMeter(256, 300us).IsBusierThanPeer(0));
}

}  // namespace
}  // namespace petal
