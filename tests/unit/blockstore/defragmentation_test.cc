#include <numeric>

#include "protocol/geometry.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class DefragmentationTest : public StoreFixture {
 protected:
  void SetUp() override {
    host.GetDrive().SetDiscardSupport(true);
    StoreFixture::SetUp();
    GetStore().EnableDefragmentation();
  }

  void WriteValue(uint64_t block) {
    values[block] = next_value++;
    ASSERT_EQ(Write(block, MakeBlocks(values[block]), head), absl::OkStatus());
    if (sequence % 16 != 0) return;
    GetStore().SetProgress(kSegment, {.horizon = {1, sequence}});
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  void FillDevice(uint64_t percent) {
    values.resize(GetStore().GetUsage().capacity_bytes * percent / 100 / kStripeSize *
                  kStripeBlocks);
    for (uint64_t block = 0; block < values.size(); ++block) WriteValue(block);
  }

  void OverwriteAtRandom(uint64_t percent) {
    for (uint64_t i = 0; i < values.size() * percent / 100; ++i)
      WriteValue(random.DrawBelow(values.size()));
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  // Verifies every block, and returns the device reads for each stripe.
  double ReadStripes(const std::vector<uint64_t>& expected_values, Layer layer) {
    const uint64_t read_count = host.GetDrive().GetCounters().read_count;
    for (uint64_t begin = 0; begin < expected_values.size(); begin += kStripeBlocks) {
      std::string expected;
      for (uint64_t i = 0; i < kStripeBlocks; ++i)
        expected += MakeBlocks(expected_values[begin + i]);
      EXPECT_TRUE(host.Read(kSegment, layer, {begin, begin + kStripeBlocks}).value_or("") ==
                  expected)
          << "stripe at block " << begin;
    }
    return static_cast<double>((host.GetDrive().GetCounters().read_count - read_count) *
                               kStripeBlocks) /
           static_cast<double>(expected_values.size());
  }
  double ReadStripes() { return ReadStripes(values, head); }

  Simulation& simulation = host.GetSimulation();
  Random& random = simulation.GetRandom();
  std::vector<uint64_t> values;
  uint64_t next_value = 1;
  Layer head = 0;
};

TEST_F(DefragmentationTest, IdleDeviceMakesStripesContiguousAtEveryFill) {
  for (const uint64_t fill_percent : {20, 50, 86}) {
    for (const uint64_t overwrite_percent : {20, 300}) {
      SCOPED_TRACE(testing::Message()
                   << fill_percent << "% full, " << overwrite_percent << "% overwritten");
      SetUp();
      FillDevice(fill_percent);
      OverwriteAtRandom(overwrite_percent);
      EXPECT_GT(ReadStripes(), 8);
      EXPECT_EQ(GetStore().GetDefragmentedBytes(), 0);
      const std::deque<Change> changes = GetStore().GetChanges(kSegment);
      simulation.RunFor(60s);
      EXPECT_LT(ReadStripes(), 1.2);
      EXPECT_LT(GetStore().GetDefragmentedBytes(), values.size() * kBlockSize * 18 / 10);
      EXPECT_EQ(GetStore().GetUsage().used_bytes, values.size() * kBlockSize);
      EXPECT_TRUE(GetStore().GetChanges(kSegment) == changes);
      const uint64_t event_count = simulation.GetEventCount();
      simulation.RunFor(1h);
      EXPECT_LE(simulation.GetEventCount(), event_count + 1);
    }
  }
}

TEST_F(DefragmentationTest, MovesAtMostTwoBlocksForEachWrittenOne) {
  FillDevice(50);
  for (int round = 0; round < 30; ++round) {
    OverwriteAtRandom(10);
    simulation.RunFor(5s);
  }
  const uint64_t written_bytes = (next_value - 1) * kBlockSize;
  EXPECT_GT(GetStore().GetDefragmentedBytes(), written_bytes);
  EXPECT_LE(GetStore().GetDefragmentedBytes(), 2 * written_bytes);
}

TEST_F(DefragmentationTest, TakesLittleTimeFromALightLoadAndNoneFromAHeavyOne) {
  FillDevice(50);
  OverwriteAtRandom(300);
  const auto read_for = [&](Duration duration, Duration interval) {
    for (const Duration end = simulation.GetElapsedTime() + duration;
         simulation.GetElapsedTime() < end;) {
      ASSERT_EQ(ReadValue(0), values[0]);
      if (interval > 0s) simulation.RunFor(interval);
    }
  };
  read_for(5s, 0s);
  EXPECT_EQ(GetStore().GetDefragmentedBytes(), 0);
  read_for(3s, 3ms);
  EXPECT_LT(GetStore().GetDefragmentedBytes(), values.size() * kBlockSize / 2);
  read_for(60s, 3ms);
  EXPECT_LT(ReadStripes(), 1.2);
}

TEST_F(DefragmentationTest, WritesSnapshotsAndCrashesDuringMovesLoseNothing) {
  host.GetOptions().idle_time = 80us;
  host.GetOptions().discard_delay = 1ms;
  FillDevice(60);
  OverwriteAtRandom(300);
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const std::vector<uint64_t> snapshot_values = values;
    GetStore().SetLayers(kSegment, {.head = head + 1, .snapshots = {head}});
    ++head;
    for (int burst = 0; burst < 10; ++burst) {
      OverwriteAtRandom(2);
      simulation.RunFor(random.DrawDuration(0ms, 4ms));
    }
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    ReadStripes(snapshot_values, head - 1);
    ReadStripes();
    GetStore().EnableDefragmentation();
  }
  for (const std::string name :
       {"group_evacuated", "move_abandoned", "torn_batch_dropped", "discard"}) {
    EXPECT_GT(GetCoverageCounts()["blockstore." + name], 0) << name;
  }
}

TEST_F(DefragmentationTest, BlockThatCannotBeReadStays) {
  FillDevice(20);
  OverwriteAtRandom(300);
  host.GetDrive().GetOptions().read_error_probability = 0.1;
  simulation.RunFor(60s);
  host.GetDrive().GetOptions() = {};
  EXPECT_GT(GetCoverageCounts()["blockstore.move_abandoned"], 0);
  EXPECT_LT(ReadStripes(), 20);
}

TEST_F(DefragmentationTest, FreedSpaceIsDiscardedOnceAfterTheDelay) {
  FillDevice(50);
  simulation.RunFor(60s);
  const auto count_discarded_bytes = [&, start = host.GetDrive().GetCounters().discarded_bytes] {
    return host.GetDrive().GetCounters().discarded_bytes - start;
  };
  const uint64_t trimmed_count = 10 * kStripeBlocks;
  ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(), {0, trimmed_count}).ok());
  std::fill_n(values.begin(), trimmed_count, 0);
  simulation.RunFor(9s);
  EXPECT_EQ(count_discarded_bytes(), 0);
  simulation.RunFor(5min);
  EXPECT_GE(count_discarded_bytes(), (trimmed_count - 2 * kStripeBlocks) * kBlockSize);
  EXPECT_LE(count_discarded_bytes(), trimmed_count * kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  ReadStripes();
}

}  // namespace
}  // namespace petal::blockstore
