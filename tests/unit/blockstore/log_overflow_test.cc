// Damage to several blocks of a log that is much longer than its ring.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "unit/blockstore/log_locations.h"

namespace petal::blockstore {
namespace {

class LogOverflowTest : public testing::Test {
 protected:
  // Creates replicas whose layers take as much log as the ring has, and overwrites those layers.
  void FillLog(uint64_t stride) {
    const uint64_t ring_block_count = stride * 8 * kParityGroupSize;
    host.GetOptions().log_block_count = ring_block_count;
    ASSERT_EQ(host.Format(), absl::OkStatus());
    host.GetStore().EnableCommitPairs();
    layers.snapshots.resize(kLogPayloadSize / sizeof(Layer));
    std::iota(layers.snapshots.begin(), layers.snapshots.end(), 0);
    layers.head = layers.snapshots.size();
    replica_count = ring_block_count;
    for (uint64_t i = 0; i < replica_count * 5 / 4; ++i) {
      host.GetStore().SetLayers({static_cast<DiskId>(i % replica_count), 0}, layers);
      if (i % 16 != 0) continue;
      ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    }
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    host.Crash(CrashKind::kPowerLoss);
    locations = ListLogLocations(host);
    ASSERT_GT(locations.size(), ring_block_count * 9 / 8);
    image = host.GetDrive().CopyImage();
  }

  // Opens the store of FillLog with the log blocks at `offsets` in `locations` unreadable.
  Status OpenWithDamage(const std::vector<uint64_t>& offsets) {
    host.Crash(CrashKind::kPowerLoss);
    host.GetDrive().RestoreImage(image);
    for (const uint64_t offset : offsets)
      host.GetDrive().MakeUnreadable(uint64_t{locations.at(offset)} * kBlockSize);
    PETAL_RETURN_IF_ERROR(host.Open(600s));
    EXPECT_EQ(host.GetStore().ListReplicas().size(), replica_count);
    for (const SegmentId segment : host.GetStore().ListReplicas())
      EXPECT_EQ(host.GetStore().GetLayers(segment), layers);
    return absl::OkStatus();
  }

  std::vector<uint64_t> ListOffsets(uint64_t begin, uint64_t end, uint64_t step = 1) const {
    std::vector<uint64_t> offsets;
    for (; begin < std::min<uint64_t>(end, locations.size()); begin += step)
      offsets.push_back(begin);
    return offsets;
  }

  StoreHost host{1, 256 * kMiB};
  LayerSet layers;
  uint64_t replica_count = 0;
  std::vector<Location> locations;
  DriveImage image;
};

TEST_F(LogOverflowTest, OneBlockOfEachGroupIsReconstructed) {
  ASSERT_NO_FATAL_FAILURE(FillLog(1));
  for (uint64_t first = 0; first < kParityGroupSize; ++first) {
    EXPECT_EQ(OpenWithDamage(ListOffsets(first, UINT64_MAX, kParityGroupSize)), absl::OkStatus())
        << first;
  }
}

TEST_F(LogOverflowTest, AdjacentBlocksAreReconstructed) {
  constexpr uint64_t kStride = 2;
  ASSERT_NO_FATAL_FAILURE(FillLog(kStride));
  for (uint64_t first = 0; first < locations.size(); first += first < 140 ? 1 : 37)
    EXPECT_EQ(OpenWithDamage(ListOffsets(first, first + kStride)), absl::OkStatus()) << first;
}

// Each write splits a run of pages with many layers, so the index grows much faster than the log.
TEST_F(LogOverflowTest, BlocksFromBeforeASuddenGrowthOfTheIndexAreReconstructed) {
  constexpr SegmentId kSegment = {1, 0};
  constexpr uint64_t kRingBlockCount = 8 * kParityGroupSize;
  host.GetOptions().log_block_count = kRingBlockCount;
  ASSERT_EQ(host.Format(), absl::OkStatus());
  BlockStore& store = host.GetStore();
  store.EnableCommitPairs();
  store.SetProgress(kSegment, {.gap = Gap{}});
  replica_count = 1;
  while (layers.head < 400) layers.snapshots.push_back(layers.head++);
  store.SetLayers(kSegment, layers);
  uint64_t sequence = 0;
  for (const Layer layer : layers.snapshots)
    ASSERT_EQ(store.Zero(kSegment, {{1, ++sequence}, {}, layer}, {0, kGiB}), absl::OkStatus());
  for (uint64_t block = 0; locations.size() < kRingBlockCount * 9 / 8;) {
    // The index first stays small for a checkpoint cycle.
    for (int count = 0; count < 64; ++count) {
      if (sequence > 2000 && block < 2 * kMiB) block += 1024;
      ASSERT_EQ(
          store.Write(kSegment, {{1, ++sequence}, {}, layers.head}, block, AsBytes(MakeBlocks(1))),
          absl::OkStatus());
    }
    ReplicaProgress progress = store.GetProgress(kSegment);
    progress.horizon = progress.last;
    store.SetProgress(kSegment, progress);
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    locations = ListLogLocations(host);
  }
  image = host.GetDrive().CopyImage();
  for (uint64_t offset = 0; offset < 40; offset += 3)
    EXPECT_EQ(OpenWithDamage({offset}), absl::OkStatus()) << offset;
}

TEST_F(LogOverflowTest, KnownBugTwelveAdjacentOverflowBlocksFailOpen) {
  ASSERT_NO_FATAL_FAILURE(FillLog(12));
  const auto last = std::ranges::find_if(locations.rbegin(), locations.rend(), [&](Location each) {
    return each >= kFirstLogLocation + host.GetOptions().log_block_count;
  });
  const uint64_t end = locations.rend() - last - 100;
  ASSERT_EQ(OpenWithDamage(ListOffsets(end - 9, end)), absl::OkStatus());
  const Status status = OpenWithDamage(ListOffsets(end - 12, end));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "cannot read the log");
}

}  // namespace
}  // namespace petal::blockstore
