#include "blockstore/device_format.h"
#include "simulation/checker/stored_leaves.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

// Block b of the replica holds the value b + 1.
class IndexPagingTest : public StoreFixture {
 protected:
  static constexpr uint64_t kBlockCount = 2200;

  void WriteBlocks(uint64_t count, uint64_t stride = 1) {
    for (uint64_t block = 0; block < count * stride; block += stride) {
      ASSERT_EQ(WriteDurably(block, MakeBlocks(block + 1)), absl::OkStatus());
    }
    GetStore().SetProgress(kSegment, {.horizon = {1, sequence}});
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  void PageOutIndex() {
    GetStore().LimitIndexMemory(1);
    host.GetSimulation().RunFor(2s);
  }

  void ExpectBlocks(uint64_t count, uint64_t stride = 1) {
    for (uint64_t block = 0; block < count * stride; block += stride) {
      ASSERT_EQ(ReadValue(block), block + 1);
    }
  }

  // Returns the drive offsets of the two copies of each leaf. No other blocks are equal in pairs.
  std::vector<std::pair<uint64_t, uint64_t>> FindLeafOffsets() {
    const DriveImage image = host.GetDrive().CopyImage();
    const auto superblock = LoadStruct<Superblock>(*image.at(0));
    std::map<std::string_view, uint64_t> first_copies;
    std::vector<std::pair<uint64_t, uint64_t>> offsets;
    for (const auto& [location, block] : image) {
      if (location < superblock.GetFirstDataLocation() || location >= superblock.block_count)
        continue;
      const auto [first, is_new] = first_copies.emplace(AsStringView(*block), location);
      if (!is_new) offsets.emplace_back(first->second * kBlockSize, location * kBlockSize);
    }
    return offsets;
  }

  StoredLeaf DestroyLeafOf(uint64_t block) {
    PageOutIndex();
    for (const StoredLeaf& leaf : FindStoredLeaves(host.GetDrive())) {
      if (!ContainsRange(leaf.blocks, {block, block + 1})) continue;
      DestroyLeaf(host.GetDrive(), leaf);
      return leaf;
    }
    ADD_FAILURE() << "no leaf holds block " << block;
    return {};
  }

  void ScrubMetadata() {
    GetStore().StartMetadataScrub();
    ASSERT_TRUE(
        host.GetSimulation().RunUntil([&] { return !GetStore().IsScrubbingMetadata(); }, 10s));
  }

  // Returns the number of blocks that fit.
  uint64_t FillDevice(uint64_t first_block) {
    uint64_t block = first_block;
    for (Status status; !absl::IsResourceExhausted(status); block += status.ok() ? 1 : 0) {
      if (!status.ok()) host.GetSimulation().RunFor(10ms);
      status = Write(block, MakeBlocks(block + 1));
    }
    EXPECT_EQ(host.WaitDurable(), absl::OkStatus());
    return block;
  }

  uint64_t GetMemorySize() {
    return GetStore().GetUsage().memory_bytes + GetStore().GetUsage().cache_bytes;
  }
  uint64_t GetIndexReadCount() { return GetStore().GetUsage().index_read_count; }
};

TEST_F(IndexPagingTest, SparseIndexStaysWithinItsLimit) {
  constexpr uint64_t kLimit = 64 * kKiB;
  WriteBlocks(3000, 1000);
  ASSERT_GT(GetMemorySize(), 10 * kLimit);
  GetStore().LimitIndexMemory(kLimit);
  host.GetSimulation().RunFor(1s);
  EXPECT_LT(GetMemorySize(), kLimit);
  ExpectBlocks(3000, 1000);
  host.GetSimulation().RunFor(1ms);
  EXPECT_LT(GetMemorySize(), kLimit);
  EXPECT_LT(GetStore().GetUsage().index_bytes, GetStore().GetUsedBytes(kSegment) / 100);
}

TEST_F(IndexPagingTest, IndexWithinItsLimitKeepsTheFormatVersion) {
  GetStore().LimitIndexMemory(kMiB);
  WriteBlocks(kBlockCount);
  host.GetSimulation().RunFor(1s);
  const auto get_version = [&] {
    return LoadStruct<Superblock>(*host.GetDrive().CopyImage().at(0)).version;
  };
  EXPECT_EQ(get_version(), kFormatVersion);
  PageOutIndex();
  EXPECT_EQ(get_version(), kFormatVersionV06);
}

TEST_F(IndexPagingTest, MissTakesOneReadBelowSnapshots) {
  for (LayerSet layers; layers.head < 8; layers.snapshots.push_back(layers.head++)) {
    GetStore().SetLayers(kSegment, layers);
    for (uint64_t block = layers.head; block < 2000; block += 8) {
      ASSERT_EQ(Write(block, MakeBlocks(block + 1), layers.head), absl::OkStatus());
    }
  }
  PageOutIndex();
  for (uint64_t block = 0; block < 1000; block += 37) {
    const uint64_t read_count = GetIndexReadCount();
    EXPECT_EQ(ReadValue(block, 7), block + 1);
    EXPECT_EQ(GetIndexReadCount(), read_count + 1);
  }
}

TEST_F(IndexPagingTest, WorkingSetThatFitsTakesNoReads) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  GetStore().LimitIndexMemory(kMiB);
  ExpectBlocks(kBlockCount);
  const uint64_t read_count = GetIndexReadCount();
  WriteBlocks(kBlockCount);
  ExpectBlocks(kBlockCount);
  EXPECT_EQ(GetIndexReadCount(), read_count);
}

TEST_F(IndexPagingTest, OpenReadsNoLeaf) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  const uint64_t used_bytes = GetStore().GetUsage().used_bytes;
  for (const auto& [first, second] : FindLeafOffsets()) {
    host.GetDrive().MakeUnreadable(first);
    host.GetDrive().MakeUnreadable(second);
  }
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetUsage().used_bytes, used_bytes);
  EXPECT_EQ(GetStore().GetUsedBytes(kSegment), kBlockCount * kBlockSize);
  EXPECT_EQ(GetStore().FindRecordBounds(kSegment).end_block, kBlockCount);
  EXPECT_EQ(ReadValue(0), std::nullopt);
}

TEST_F(IndexPagingTest, ReadThatMissesIgnoresLaterMutations) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  ASSERT_EQ(Write(5, MakeBlocks(9000)), absl::OkStatus());
  std::string read_data;
  GetStore().Read(kSegment, 0, {5, 6},
                  [&](const Status&, ByteSpan data) { read_data = AsStringView(data); });
  ASSERT_EQ(Write(5, MakeBlocks(9001)), absl::OkStatus());
  EXPECT_EQ(ReadValue(5), 9001);
  host.GetSimulation().RunFor(1s);
  EXPECT_TRUE(read_data == MakeBlocks(9000));
}

TEST_F(IndexPagingTest, MissRepairsADamagedCopy) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  const auto offsets = FindLeafOffsets();
  ASSERT_GE(offsets.size(), 3);
  host.GetDrive().MakeUnreadable(offsets[0].first);
  for (size_t i = 1; i < offsets.size(); ++i) host.GetDrive().FlipBit(offsets[i].first + 20);
  ExpectBlocks(kBlockCount);
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), offsets.size());
  ScrubMetadata();
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), offsets.size());
}

TEST_F(IndexPagingTest, ScrubRepairsTheSecondCopy) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  const auto offsets = FindLeafOffsets();
  for (const auto& [first, second] : offsets) host.GetDrive().FlipBit(second + 20);
  for (int pass = 0; pass < 2; ++pass) {
    ScrubMetadata();
    EXPECT_EQ(GetStore().GetMetadataErrorCount(), offsets.size());
  }
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  ExpectBlocks(kBlockCount);
}

TEST_F(IndexPagingTest, ScrubSkipsLeavesThatAreBeingWritten) {
  WriteBlocks(kBlockCount);
  host.GetDrive().GetOptions().added_write_latency = 500ms;
  GetStore().LimitIndexMemory(1);
  host.GetSimulation().RunFor(10ms);
  ASSERT_GT(GetStore().GetUsage().index_bytes, 0);
  ScrubMetadata();
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 0);
}

TEST_F(IndexPagingTest, LossOfBothCopiesFailsOnlyTheBlocksOfTheLeaf) {
  WriteBlocks(kBlockCount);
  const BlockRange lost = DestroyLeafOf(1000).blocks;
  EXPECT_LE(lost.GetCount(), 512);
  for (int round = 0; round < 2; ++round) {
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(ReadValue(block),
                ContainsRange(lost, {block, block + 1}) ? std::nullopt : std::optional(block + 1));
    }
    ScrubMetadata();
    EXPECT_EQ(GetStore().GetHealth(), absl::OkStatus());
    EXPECT_EQ(GetStore().GetMetadataErrorCount(), 1);
    EXPECT_EQ(GetStore().TakeLostRanges(), (std::vector{std::pair(kSegment, lost)}));
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
}

TEST_F(IndexPagingTest, UnchangedLostLeafReturnsOnceItIsReadable) {
  WriteBlocks(kBlockCount);
  const StoredLeaf leaf = DestroyLeafOf(1000);
  GetStore().LimitIndexMemory(kMiB);
  EXPECT_EQ(ReadValue(1000), std::nullopt);
  ScrubMetadata();
  DestroyLeaf(host.GetDrive(), leaf);  // Inverts the same bits again.
  ScrubMetadata();
  ExpectBlocks(kBlockCount);
}

TEST_F(IndexPagingTest, DataOfALostLeafIsFreedAfterARestartAndReused) {
  WriteBlocks(kBlockCount);
  const BlockRange lost = DestroyLeafOf(0).blocks;
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  host.GetSimulation().RunFor(50ms);
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().ListDamagedBlocks(kSegment), std::vector{lost});
  host.GetSimulation().RunFor(1s);
  const StoreUsage usage = GetStore().GetUsage();
  EXPECT_EQ(usage.used_bytes - usage.index_bytes, (kBlockCount - lost.GetCount() + 1) * kBlockSize);
  const uint64_t block_count = FillDevice(kBlockCount);
  for (uint64_t block = 0; block < block_count; ++block) {
    ASSERT_EQ(ReadValue(block),
              block > 0 && block < lost.end ? std::nullopt : std::optional(block + 1));
  }
}

TEST_F(IndexPagingTest, DeletedReplicaWithALostLeafFreesAllItsSpace) {
  WriteBlocks(kBlockCount);
  DestroyLeafOf(1000);
  GetStore().DeleteReplica(kSegment);
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetStore().GetUsage().used_bytes, 0);
  EXPECT_EQ(ReadValue(1000), 0);
}

TEST_F(IndexPagingTest, LostLeafOfSparseDataCoversAtMostOneGiB) {
  constexpr uint64_t kStride = 5000;
  WriteBlocks(300, kStride);
  const BlockRange lost = DestroyLeafOf(100 * kStride).blocks;
  EXPECT_LE(lost.GetCount() * kBlockSize, kGiB);
  ASSERT_EQ(WriteDurably(100 * kStride, MakeBlocks(7)), absl::OkStatus());
  const IndexPin pin = host.LoadIndex(kSegment, lost).value();
  EXPECT_LT(GetMemorySize(), 64 * kKiB);
  const std::vector<AllocatedExtent> extents = GetStore().GetExtents(kSegment, 0, lost);
  ASSERT_EQ(extents.size(), 1);
  EXPECT_EQ(extents[0].blocks, (BlockRange{lost.begin, (lost.end - 1) / kStride * kStride + 1}));
  EXPECT_EQ(ReadValue(100 * kStride), 7);
  EXPECT_EQ(ReadValue(100 * kStride + 1), std::nullopt);
}

TEST_F(IndexPagingTest, LostRecordsSurviveSnapshotDeletionAndCompaction) {
  for (LayerSet layers; layers.head < 3; layers.snapshots.push_back(layers.head++)) {
    GetStore().SetLayers(kSegment, layers);
    ASSERT_EQ(WriteDurably(0, MakeBlocks(1000 * layers.head + 1, 700), layers.head),
              absl::OkStatus());
  }
  const BlockRange lost = DestroyLeafOf(0).blocks;
  GetStore().EnableIndexCompaction();
  ASSERT_EQ(WriteDurably(1, MakeBlocks(9000), 2), absl::OkStatus());
  ASSERT_EQ(GetStore().Zero(kSegment, MakeStamp(2), {2, 3}), absl::OkStatus());
  for (const LayerSet& layers : {LayerSet{2, {0, 1}}, LayerSet{3, {1}}, LayerSet{4}}) {
    GetStore().SetLayers(kSegment, layers);
    host.GetSimulation().RunFor(1s);
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    GetStore().EnableIndexCompaction();
    for (const Layer snapshot : layers.snapshots) {
      for (uint64_t block = 0; block < 3; ++block)
        EXPECT_EQ(ReadValue(block, snapshot), std::nullopt);
    }
    EXPECT_EQ(ReadValue(0, layers.head), std::nullopt);
    EXPECT_EQ(ReadValue(1, layers.head), 9000);
    EXPECT_EQ(ReadValue(2, layers.head), 0);
    EXPECT_EQ(ReadValue(lost.end, layers.head), 2001 + lost.end);
  }
}

TEST_F(IndexPagingTest, DeletedReplicaIsEmptyAtOnceAndFreedAfterARestart) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  GetStore().DeleteReplica(kSegment);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(GetStore().ListReplicas().empty());
    EXPECT_EQ(GetStore().GetUsedBytes(kSegment), 0);
    EXPECT_FALSE(GetStore().FindRecordBounds(kSegment).has_records);
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
  EXPECT_EQ(ReadValue(700), 0);
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetStore().GetUsage().used_bytes, 0);
  EXPECT_EQ(FillDevice(0) * kBlockSize, GetStore().GetUsage().capacity_bytes);
}

TEST_F(IndexPagingTest, TrimsMergeLeaves) {
  WriteBlocks(3000);
  PageOutIndex();
  GetStore().LimitIndexMemory(kMiB);
  for (uint64_t block = 0; block < 3000; block += 100) {
    ASSERT_EQ(GetStore().Zero(kSegment, MakeStamp(), {block + 1, block + 100}), absl::OkStatus());
    host.GetSimulation().RunFor(10ms);
  }
  EXPECT_LE(GetStore().GetUsage().index_bytes, 4 * kBlockSize);
  ExpectBlocks(30, 100);
}

TEST_F(IndexPagingTest, FullDeviceAcceptsOverwrites) {
  WriteBlocks(kBlockCount);
  PageOutIndex();
  const uint64_t block_count = FillDevice(kBlockCount);
  for (uint64_t i = 0; i < 2 * block_count; ++i) {
    const uint64_t block = i * 997 % block_count;
    const Status status = WriteDurably(block, MakeBlocks(block + 1));
    if (status.ok()) continue;
    ASSERT_TRUE(absl::IsUnavailable(status)) << status;
    host.GetSimulation().RunFor(10ms);
    ASSERT_EQ(WriteDurably(block, MakeBlocks(block + 1)), absl::OkStatus());
  }
  ExpectBlocks(block_count);
}

TEST_F(IndexPagingTest, FullDeviceIsPagedOnceItHasSpace) {
  const uint64_t block_count = FillDevice(0) - 40;
  PageOutIndex();
  EXPECT_EQ(GetStore().GetUsage().index_bytes, 0);
  ASSERT_EQ(GetStore().Zero(kSegment, MakeStamp(), {block_count, block_count + 40}),
            absl::OkStatus());
  PageOutIndex();
  EXPECT_FALSE(GetStore().IsIndexResident(kSegment, {2000, 2001}));
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  ExpectBlocks(block_count);
}

TEST_F(IndexPagingTest, RecordsOfOneBlockMayExceedALeaf) {
  constexpr Layer kLayerCount = 500;
  for (LayerSet layers; layers.head < kLayerCount; layers.snapshots.push_back(layers.head++)) {
    GetStore().SetLayers(kSegment, layers);
    ASSERT_EQ(WriteDurably(3, MakeBlocks(layers.head + 1), layers.head), absl::OkStatus());
    if (layers.head == 100) PageOutIndex();
  }
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  for (Layer layer = 0; layer < kLayerCount; ++layer) ASSERT_EQ(ReadValue(3, layer), layer + 1);
}

}  // namespace
}  // namespace petal::blockstore
