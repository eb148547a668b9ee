#include <absl/functional/function_ref.h>
#include <gtest/gtest-spi.h>

#include "blockstore/device_format.h"
#include "unit/blockstore/random_workload.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class MetadataRepairTest : public StoreFixture {
 protected:
  // Each call fills half of a log block.
  void SetNextProperties() { GetStore().SetProperties(MakeProperties(++sequence)); }
  static std::string MakeProperties(uint64_t value) { return MakeBlocks(value).substr(0, 2000); }
};

TEST_F(MetadataRepairTest, OpenReconstructsAnyOneLogBlock) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  const Superblock superblock = *DecodeSuperblock(*host.GetDrive().CopyImage().at(0));
  Random& random = host.GetSimulation().GetRandom();
  // The log wraps around, and power losses tear some of its batches.
  for (int round = 0; round < 60; ++round) {
    for (int count = 0; count < 50; ++count) SetNextProperties();
    host.GetSimulation().RunFor(random.DrawDuration(0us, 600us));
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    if (round % 10 != 9) continue;
    const std::string properties = GetStore().GetProperties();
    for (uint64_t index = 0; index < superblock.log_block_count; ++index) {
      host.Close();
      const DriveImage image = host.GetDrive().CopyImage();
      const uint64_t offset = superblock.GetLogLocation(index) * kBlockSize;
      index % 2 == 0 ? host.GetDrive().FlipBit(offset) : host.GetDrive().MakeUnreadable(offset);
      ASSERT_EQ(host.Open(), absl::OkStatus()) << index;
      ASSERT_EQ(GetStore().GetProperties(), properties);
      ASSERT_EQ(ReadValue(0), 1);
      if (GetStore().GetMetadataErrorCount() != 0) {
        ASSERT_EQ(host.Restart(), absl::OkStatus());
        ASSERT_EQ(GetStore().GetMetadataErrorCount(), 0);
      }
      host.GetDrive().RestoreImage(image);
    }
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.log_block_reconstructed"], 20);
}

TEST_F(MetadataRepairTest, OpenRewritesTheParityOfTheLastBatch) {
  SimulatedDrive& drive = host.GetDrive();
  const auto superblock = LoadStruct<Superblock>(*drive.CopyImage().at(0));
  // One batch finishes the first group. It is not confirmed, and its parity is torn.
  while (sequence < 2 * kParityGroupSize - 8) SetNextProperties();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  while (sequence < 2 * kParityGroupSize) SetNextProperties();
  const uint64_t flush_count = drive.GetCounters().flush_count;
  ASSERT_TRUE(host.GetSimulation().RunUntil(
      [&] { return drive.GetCounters().flush_count > flush_count; }, 1s));
  host.Crash(CrashKind::kPowerLoss);
  drive.FlipBit(superblock.block_count * kBlockSize);
  ASSERT_EQ(host.Open(), absl::OkStatus());

  drive.FlipBit(superblock.GetLogLocation(kParityGroupSize - 1) * kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 1);
  EXPECT_EQ(GetStore().GetProperties(), MakeProperties(sequence));
}

// Each batch fills a log block. The power loss destroys the parity that the last one was writing.
TEST_F(MetadataRepairTest, OpenReconstructsALogBlockBesideTornParity) {
  SimulatedDrive& drive = host.GetDrive();
  const auto superblock = LoadStruct<Superblock>(*drive.CopyImage().at(0));
  for (uint64_t round = 0; round < 2 * kParityGroupSize; ++round) {
    const std::string properties = GetStore().GetProperties();
    const DriveImage before = drive.CopyImage();
    const uint64_t flush_count = drive.GetCounters().flush_count;
    for (int count = 0; count < 2; ++count) SetNextProperties();
    ASSERT_TRUE(host.GetSimulation().RunUntil(
        [&] { return drive.GetCounters().flush_count > flush_count; }, 1s));
    const DriveImage after = drive.CopyImage();
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());

    const auto commit = LoadStruct<Commit>(*before.at(kSuperblockCount));
    const uint64_t index = commit.batch_begin.position / kLogPayloadSize;
    if (index == 0) continue;
    StoreHost crashed(round, drive.GetSize());
    crashed.GetDrive().RestoreImage(before);
    for (const auto& [location, block] : after) {
      if (!before.contains(location) || before.at(location) != block)
        crashed.GetDrive().MakeUnreadable(location * kBlockSize);
    }
    crashed.GetDrive().FlipBit(superblock.GetLogLocation(index - 1) * kBlockSize);
    ASSERT_EQ(crashed.Open(), absl::OkStatus()) << round;
    ASSERT_EQ(crashed.GetStore().GetProperties(), properties) << round;
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.log_block_reconstructed"], kParityGroupSize);
}

// A batch finishes the first group in the spare block, so the parity of the second group waits for
// the next batch. Of that one, only the commit block reaches the drive.
TEST_F(MetadataRepairTest, KnownBugFirstBlockOfAGroupHasNoParityBeforeATornBatch) {
  SimulatedDrive& drive = host.GetDrive();
  // No checkpoint then ends a batch near the end of the first group.
  host.GetOptions().log_block_count = 700;
  host.Close();
  ASSERT_EQ(host.Format(), absl::OkStatus());
  const auto superblock = LoadStruct<Superblock>(*drive.CopyImage().at(0));
  // Returns the drive's content before the next commit.
  const auto write_batch = [&](uint64_t end_sequence) {
    while (sequence < end_sequence) SetNextProperties();
    const uint64_t flush_count = drive.GetCounters().flush_count;
    EXPECT_TRUE(host.GetSimulation().RunUntil(
        [&] { return drive.GetCounters().flush_count > flush_count; }, 1s));
    return drive.CopyImage();
  };
  while (sequence < 100) SetNextProperties();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  // Open writes the first group's parity block, so the next write is to the spare one.
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  DriveImage image = write_batch(2 * kParityGroupSize + 4);
  const DriveImage next_image = write_batch(2 * kParityGroupSize + 8);
  for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location)
    image[location] = next_image.at(location);
  const auto open_with_damage = [&](uint64_t log_block_index) {
    host.Close();
    drive.RestoreImage(image);
    drive.MakeUnreadable(superblock.GetLogLocation(log_block_index) * kBlockSize);
    return host.Open();
  };
  ASSERT_EQ(open_with_damage(kParityGroupSize - 1), absl::OkStatus());
  const Status status = open_with_damage(kParityGroupSize);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "cannot read the log");
}

TEST_F(MetadataRepairTest, ScrubRewritesDamagedParity) {
  SimulatedDrive& drive = host.GetDrive();
  // A ring of this size needs no checkpoint.
  drive.Enlarge(2 * kGiB);
  host.Close();
  ASSERT_EQ(host.Format(), absl::OkStatus());
  const auto superblock = LoadStruct<Superblock>(*drive.CopyImage().at(0));
  const uint64_t stripe_size = kParityGroupSize * superblock.parity_stride;
  while (sequence < 2 * stripe_size + 100) {
    for (int count = 0; count < 20; ++count) SetNextProperties();
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }
  for (uint64_t offset = 0; offset < superblock.parity_block_count; ++offset)
    drive.FlipBit((superblock.block_count + offset) * kBlockSize);
  for (const Location location : superblock.spare_parity_locations)
    drive.FlipBit(location * kBlockSize);
  GetStore().StartMetadataScrub();
  ASSERT_TRUE(host.GetSimulation().RunUntil([&] { return !GetStore().IsScrubbingMetadata(); }, 1s));
  EXPECT_GT(GetStore().GetMetadataErrorCount(), 0);

  // One block of a finished group, and one of an unfinished group.
  for (const uint64_t index : {uint64_t{5}, stripe_size + 7})
    drive.FlipBit(superblock.GetLogLocation(index) * kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 2);
}

// Closes the store, and changes both of its superblocks.
void EditSuperblocks(StoreHost& host, absl::FunctionRef<void(Superblock&)> edit) {
  host.Close();
  DriveImage image = host.GetDrive().CopyImage();
  auto superblock = LoadStruct<Superblock>(*image.at(1));
  edit(superblock);
  const auto block = std::make_shared<DriveBlock>();
  EncodeSuperblock(superblock, *block);
  image[0] = image[1] = block;
  host.GetDrive().RestoreImage(image);
}

// The parameter is whether the store has a parity table.
using AdjacentBadSectorTest = testing::TestWithParam<bool>;

TEST_P(AdjacentBadSectorTest, OpenReconstructsSixteenLogBlocks) {
  constexpr uint64_t kDamagedBlockCount = 16;
  StoreHost host(1, kGiB);
  ASSERT_EQ(host.Format(), absl::OkStatus());
  Random& random = host.GetSimulation().GetRandom();
  uint64_t max_error_count = 0;
  for (uint64_t sequence = 1; sequence <= 6000; ++sequence) {
    host.GetStore().SetProperties(MakeBlocks(sequence).substr(0, 2000));
    if (sequence % 7 == 0) host.GetSimulation().RunFor(random.DrawDuration(0us, 600us));
    if (sequence % 500 != 0) continue;
    host.Crash(CrashKind::kPowerLoss);
    if (GetParam() && sequence == 2500) {
      EditSuperblocks(host, [](Superblock& superblock) { superblock.parity_block_count = 0; });
    }
    ASSERT_EQ(host.Open(), absl::OkStatus());
    for (int count = 0; count < 100; ++count) host.GetStore().SetProperties(std::string(2000, 'a'));
    host.GetStore().SetProperties("last");
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    host.Close();
    const DriveImage image = host.GetDrive().CopyImage();
    for (uint64_t first = kFirstLogLocation; image.contains(first); first += 145) {
      for (uint64_t location = first; location < first + kDamagedBlockCount; ++location) {
        host.GetDrive().MakeUnreadable(location * kBlockSize);
      }
      ASSERT_EQ(host.Open(), absl::OkStatus()) << sequence << " " << first;
      ASSERT_EQ(host.GetStore().GetProperties(), "last");
      max_error_count = std::max(max_error_count, host.GetStore().GetMetadataErrorCount());
      host.Close();
      host.GetDrive().RestoreImage(image);
    }
    ASSERT_EQ(host.Open(), absl::OkStatus());
  }
  EXPECT_EQ(max_error_count, kDamagedBlockCount);
}

INSTANTIATE_TEST_SUITE_P(ParityTable, AdjacentBadSectorTest, testing::Bool());

// Versions up to 0.4.0 formatted stores without parity blocks.
class ParityTableTest : public MetadataRepairTest {
 protected:
  void WriteLogWithoutParity() {
    for (uint64_t i = 0; i < 200; ++i) {
      SetNextProperties();
      ASSERT_EQ(WriteDurably(i, MakeBlocks(i + 1)), absl::OkStatus());
    }
    // Every Open computes the parity of the unfinished group, so replay must need an earlier one.
    const Location next_group_location = kFirstLogLocation + 3 * kParityGroupSize;
    while (!host.GetDrive().CopyImage().contains(next_group_location)) {
      SetNextProperties();
      ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
    }
    EditSuperblock([](Superblock& superblock) { superblock.parity_block_count = 0; });
  }

  Superblock ReadSuperblock() { return *DecodeSuperblock(*host.GetDrive().CopyImage().at(1)); }

  void EditSuperblock(absl::FunctionRef<void(Superblock&)> edit) { EditSuperblocks(host, edit); }

  void ExpectOpenToReconstructAnyLogBlock() {
    const std::string properties = GetStore().GetProperties();
    GetCoverageCounts().clear();
    host.Close();
    const DriveImage image = host.GetDrive().CopyImage();
    const Superblock superblock = ReadSuperblock();
    for (uint64_t index = 0; index < superblock.log_block_count; ++index) {
      host.GetDrive().FlipBit(superblock.GetLogLocation(index) * kBlockSize + 2000);
      ASSERT_EQ(host.Open(), absl::OkStatus()) << index;
      ASSERT_EQ(GetStore().GetProperties(), properties);
      host.Close();
      host.GetDrive().RestoreImage(image);
    }
    EXPECT_GT(GetCoverageCounts()["blockstore.log_block_reconstructed"], 0);
    EXPECT_EQ(GetCoverageCounts()["blockstore.parity_table_added"], 0);
    ASSERT_EQ(host.Open(), absl::OkStatus());
    for (uint64_t i = 0; i < 200; ++i) ASSERT_EQ(ReadValue(i), i + 1);
  }
};

TEST_F(ParityTableTest, ParityCoversEarlierAndLaterLogBlocks) {
  WriteLogWithoutParity();
  ASSERT_EQ(host.Open(), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(ExpectOpenToReconstructAnyLogBlock());
  for (uint64_t i = 200; WriteDurably(i, MakeBlocks(i + 1)).ok(); ++i) SetNextProperties();
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  ExpectOpenToReconstructAnyLogBlock();
}

TEST_F(ParityTableTest, BadSectorThatReplayDoesNotNeedPreventsNoTable) {
  WriteLogWithoutParity();
  const DriveImage image = host.GetDrive().CopyImage();
  uint64_t first_index = 0;
  for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
    const LogCursor start = LoadStruct<Commit>(*image.at(location)).checkpoint.replay_start;
    first_index = std::max(first_index, start.position / kLogPayloadSize);
  }
  ASSERT_NE(first_index % kParityGroupSize, 0);
  host.GetDrive().MakeUnreadable(ReadSuperblock().GetLogLocation(first_index - 1) * kBlockSize);
  ASSERT_EQ(host.Open(), absl::OkStatus());
  host.GetDrive().FlipBit(ReadSuperblock().GetLogLocation(first_index) * kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 1);
}

TEST_F(ParityTableTest, FullStoreGetsATableFromItsOverwriteReserve) {
  // The reserve of a smaller device is no more than one overwrite needs.
  host.Close();
  host.GetDrive().Enlarge(16 * kMiB);
  ASSERT_EQ(host.Format(), absl::OkStatus());
  uint64_t block = 0;
  for (const uint64_t count : {64, 1}) {
    while (WriteDurably(block, MakeBlocks(block + 1, count)).ok()) block += count;
  }
  EditSuperblock([](Superblock& superblock) { superblock.parity_block_count = 0; });
  ASSERT_EQ(host.Open(), absl::OkStatus());
  const auto commit = LoadStruct<Commit>(*host.GetDrive().CopyImage().at(kSuperblockCount));
  const uint64_t last_index = commit.end.position / kLogPayloadSize - 1;
  host.GetDrive().FlipBit(ReadSuperblock().GetLogLocation(last_index) * kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 1);
  for (block = 0; block < 1024; block += 64)
    ASSERT_EQ(WriteDurably(block, MakeBlocks(1, 64)), absl::OkStatus());
}

TEST_F(ParityTableTest, DamagedTableIsReplaced) {
  WriteLogWithoutParity();
  ASSERT_EQ(host.Open(), absl::OkStatus());
  const uint64_t capacity_bytes = GetStore().GetUsage().capacity_bytes;
  host.GetDrive().FlipBit(ReadSuperblock().parity_table_location * kBlockSize + 130);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetUsage().capacity_bytes, capacity_bytes);
  ExpectOpenToReconstructAnyLogBlock();
}

TEST_F(ParityTableTest, ParityIsRebuiltAfterAnEarlierReleaseHasCommitted) {
  WriteLogWithoutParity();
  ASSERT_EQ(host.Open(), absl::OkStatus());
  host.Close();
  const Superblock superblock = ReadSuperblock();
  DriveImage image = host.GetDrive().CopyImage();
  for (uint64_t offset = 1; offset <= superblock.CountNeededParityBlocks(); ++offset) {
    image.erase(superblock.parity_table_location - offset);
  }
  for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
    auto commit = LoadStruct<Commit>(*image.at(location));
    commit.magic = kCommitMagic;
    const auto block = std::make_shared<DriveBlock>();
    EncodeCommit(superblock, commit, ByteSpan(*image.at(location)).subspan(kLogPayloadOffset),
                 *block);
    image[location] = block;
  }
  host.GetDrive().RestoreImage(image);
  // The first recovery ends directly after its commit.
  ASSERT_FALSE(host.Open(1us).ok());
  const auto has_committed = [&] {
    const DriveImage present = host.GetDrive().CopyImage();
    for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
      if (present.at(location) != image.at(location)) return true;
    }
    return false;
  };
  ASSERT_TRUE(host.GetSimulation().RunUntil(has_committed, 1s));
  ASSERT_EQ(host.Open(), absl::OkStatus());
  ExpectOpenToReconstructAnyLogBlock();
}

TEST_F(ParityTableTest, DataThatAnEarlierReleaseStoredInParityBlocksIsKept) {
  const Superblock original = ReadSuperblock();
  EditSuperblock([](Superblock& superblock) { superblock.parity_block_count = 0; });
  ASSERT_EQ(host.Open(), absl::OkStatus());
  const uint64_t table_location = ReadSuperblock().parity_table_location;
  const auto table_block = host.GetDrive().CopyImage().at(table_location);
  EditSuperblock([&](Superblock& superblock) { superblock = original; });
  ASSERT_EQ(host.Open(), absl::OkStatus());
  // The table block stays intact, while data takes the first parity block.
  const uint64_t parity_location = table_location - original.CountNeededParityBlocks();
  uint64_t block_count = 0;
  for (; !host.GetDrive().CopyImage().contains(parity_location); ++block_count) {
    ASSERT_EQ(WriteDurably(block_count, MakeBlocks(block_count + 1)), absl::OkStatus());
  }
  ASSERT_EQ(host.GetDrive().CopyImage().at(table_location), table_block);
  EditSuperblock([&](Superblock& superblock) {
    superblock.parity_block_count = 0;
    superblock.parity_table_location = table_location;
  });
  ASSERT_EQ(host.Open(), absl::OkStatus());
  EXPECT_NE(ReadSuperblock().parity_table_location, table_location);
  for (int count = 0; count < 10; ++count) SetNextProperties();
  ASSERT_EQ(WriteDurably(block_count, MakeBlocks(1)), absl::OkStatus());
  for (uint64_t i = 0; i < block_count; ++i) ASSERT_EQ(ReadValue(i), i + 1);
}

TEST_F(MetadataRepairTest, ScrubReplacesAllMetadata) {
  for (uint64_t i = 0; i < 500; ++i) ASSERT_TRUE(WriteDurably(i, MakeBlocks(i + 1)).ok());
  for (Location location = 0; location < 100; ++location)
    host.GetDrive().MakeUnreadable(location * kBlockSize);
  GetStore().StartMetadataScrub();
  ASSERT_TRUE(host.GetSimulation().RunUntil([&] { return !GetStore().IsScrubbingMetadata(); }, 1s));
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetMetadataErrorCount(), 0);
  for (uint64_t i = 0; i < 500; ++i) ASSERT_EQ(ReadValue(i), i + 1);
}

TEST_F(MetadataRepairTest, SuperblockIsVerifiedBesideAPassThatWaitsForItsBudget) {
  for (int count = 0; count < 10; ++count) SetNextProperties();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  GetStore().StartMetadataScrub([this] { return Future<uint64_t>(host.GetLoop()); });
  host.GetSimulation().RunFor(1s);
  ASSERT_TRUE(GetStore().IsScrubbingMetadata());
  host.GetDrive().FlipBit(/*offset=*/100);
  GetStore().StartMetadataScrub();
  host.GetSimulation().RunFor(1s);
  EXPECT_TRUE(DecodeSuperblock(*host.GetDrive().CopyImage().at(0)).has_value());
}

// Such a read may take longer than a server waits for its device.
TEST_F(MetadataRepairTest, OpenReadsNoBadSectorThatAScrubHasSuperseded) {
  for (int count = 0; count < 10; ++count) SetNextProperties();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  host.GetDrive().MakeUnreadable((kFirstLogLocation + 2) * kBlockSize);
  GetStore().StartMetadataScrub();
  ASSERT_TRUE(host.GetSimulation().RunUntil([&] { return !GetStore().IsScrubbingMetadata(); }, 1s));
  ASSERT_EQ(host.GetDrive().GetCounters().error_count, 1);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(host.GetDrive().GetCounters().error_count, 1);
}

// A power loss may leave every block that is being written unreadable.
TEST_F(MetadataRepairTest, FormatUpgradeWritesOneSuperblockAtATime) {
  DriveImage image = host.GetDrive().CopyImage();
  Superblock superblock = *DecodeSuperblock(*image.at(0));
  superblock.version = 1;
  const auto block = std::make_shared<DriveBlock>();
  EncodeSuperblock(superblock, *block);
  image[0] = image[1] = block;
  host.GetDrive().RestoreImage(image);
  ASSERT_EQ(host.Restart(), absl::OkStatus());

  GetStore().SetProgress(kSegment, {.gap = Gap{.delta_cursor = 1}});
  std::array<uint64_t, kSuperblockCount> flush_counts = {};
  for (Location i = 0; i < kSuperblockCount; ++i) {
    const auto is_written = [&] { return host.GetDrive().CopyImage().at(i) != block; };
    ASSERT_TRUE(host.GetSimulation().RunUntil(is_written, 1s));
    flush_counts[i] = host.GetDrive().GetCounters().flush_count;
  }
  EXPECT_LT(flush_counts[0], flush_counts[1]);
}

TEST(MetadataScrubTest, FindsNoErrorOnAnIntactDeviceUnderLoad) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    RandomWorkload workload(seed);
    BlockStore& store = workload.GetHost().GetStore();
    for (int round = 0; round < 100; ++round) {
      store.StartMetadataScrub();
      workload.RunOperations(5);
    }
    ASSERT_EQ(store.GetMetadataErrorCount(), 0) << seed;
  }
}

}  // namespace
}  // namespace petal::blockstore
