#include "blockstore/device_format.h"
#include "blockstore/log/log_records.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class RecoveryTest : public StoreFixture {
 protected:
  Superblock ReadSuperblock() { return *DecodeSuperblock(*host.GetDrive().CopyImage().at(0)); }

  Commit ReadLastCommit() {
    Commit last;
    const DriveImage image = host.GetDrive().CopyImage();
    for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) {
      const Commit commit = *DecodeCommit(ReadSuperblock(), *image.at(i));
      if (commit.sequence > last.sequence) last = commit;
    }
    return last;
  }

  void ReplaceBlock(Location location, const DriveBlock& block) {
    DriveImage image = host.GetDrive().CopyImage();
    image[location] = std::make_shared<DriveBlock>(block);
    host.GetDrive().RestoreImage(std::move(image));
  }
};

TEST_F(RecoveryTest, DistinguishesBlankForeignAndDamagedDevices) {
  host.Close();
  host.GetDrive().FlipBit(30);
  ASSERT_TRUE(host.Open().ok());
  host.GetDrive().FlipBit(kBlockSize + 30);
  ASSERT_TRUE(host.Restart().ok());
  host.GetDrive().FlipBit(30);
  host.GetDrive().FlipBit(kBlockSize + 30);
  EXPECT_TRUE(absl::IsDataLoss(host.Restart()));
  for (const uint64_t offset : {uint64_t{0}, kMiB - 1, 16 * kMiB - 1}) {
    host.GetDrive().Wipe();
    EXPECT_TRUE(absl::IsNotFound(host.Open()));
    host.GetDrive().FlipBit(offset);
    EXPECT_TRUE(absl::IsFailedPrecondition(host.Open()));
  }
}

TEST_F(RecoveryTest, RefusesUnknownVersionAndUnsuitableDeviceSize) {
  StoreHost smaller(1, 8 * kMiB);
  smaller.GetDrive().RestoreImage(host.GetDrive().CopyImage());
  EXPECT_TRUE(absl::IsOutOfRange(smaller.Open()));
  EXPECT_TRUE(absl::IsOutOfRange(StoreHost(1, kMiB).Format()));

  Superblock superblock = ReadSuperblock();
  superblock.version = kMaxFormatVersion + 1;
  DriveBlock block;
  EncodeSuperblock(superblock, block);
  ReplaceBlock(0, block);
  EXPECT_TRUE(absl::IsUnimplemented(host.Restart()));
}

TEST_F(RecoveryTest, StoreKeepsFormatVersion1UntilItsLogOverflows) {
  Superblock superblock = ReadSuperblock();
  superblock.version = 1;
  DriveBlock block;
  EncodeSuperblock(superblock, block);
  for (Location i = 0; i < kSuperblockCount; ++i) ReplaceBlock(i, block);
  ASSERT_TRUE(host.Restart().ok());
  for (DiskId disk = 100; GetCoverageCounts()["blockstore.log_overflow"] == 0;) {
    ASSERT_EQ(ReadSuperblock().version, 1);
    for (int i = 0; i < 500; ++i) GetStore().SetProgress({disk++, 0}, {});
    ASSERT_TRUE(host.WaitDurable().ok());
  }
  EXPECT_EQ(ReadSuperblock().version, 2);
  EXPECT_TRUE(host.Restart().ok());
}

TEST_F(RecoveryTest, InterruptedFormatLeavesTheOldStoreOrNoneOrAnEmptyOne) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  const std::string uuid = GetStore().GetUuid();
  const DriveImage image = host.GetDrive().CopyImage();
  std::set<std::string> outcomes;
  for (Duration timeout = 0us; timeout < 2ms; timeout += 5us) {
    host.GetDrive().RestoreImage(image);
    host.Format(timeout).IgnoreError();
    const Status status = host.Restart();
    ASSERT_TRUE(status.ok() || absl::IsNotFound(status)) << status;
    const bool is_old = status.ok() && GetStore().GetUuid() == uuid;
    outcomes.insert(!status.ok() ? "none" : is_old ? "old" : "empty");
    if (status.ok()) {
      EXPECT_EQ(ReadValue(0), is_old ? 1 : 0);
    }
    host.Close();
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST_F(RecoveryTest, OpensALargeDevice) {
  StoreHost large(1, kTiB);
  ASSERT_TRUE(large.Format().ok());
  EXPECT_GT(large.GetStore().GetUsage().capacity_bytes, kTiB / 100 * 98);
  EXPECT_LT(large.GetDrive().GetCounters().written_bytes, 16 * kBlockSize);
}

TEST_F(RecoveryTest, TwoDamagedLogBlocksOfAParityGroupFailOpen) {
  for (uint64_t i = 0; i < 200; ++i) ASSERT_TRUE(WriteDurably(0, MakeBlocks(i + 1)).ok());
  host.GetDrive().FlipBit(kFirstLogLocation * kBlockSize + 2000);
  host.GetDrive().FlipBit((kFirstLogLocation + 1) * kBlockSize + 3000);
  const Status status = host.Restart();
  EXPECT_EQ(status.code(), StatusCode::kDataLoss);
}

TEST_F(RecoveryTest, DamageToTheLastTwoCommitBlocksFailsOpen) {
  for (uint64_t i = 0; i < 5; ++i) ASSERT_TRUE(WriteDurably(0, MakeBlocks(i + 1)).ok());
  Commit commit = ReadLastCommit();
  for (int i = 0; i < 2; ++i, --commit.sequence) {
    host.GetDrive().FlipBit(commit.GetLocation() * kBlockSize);
  }
  const Status status = host.Restart();
  EXPECT_EQ(status.code(), StatusCode::kDataLoss);
}

// Each batch of a burst holds one checkpoint interval and one checkpoint. With enough metadata, two
// such batches exceed the log, although the second does not reach the first's replay start.
TEST_F(RecoveryTest, TornBatchNeverOverwritesTheLogOfTheBatchBefore) {
  const uint64_t ring_size = ReadSuperblock().GetLogCapacity();
  for (DiskId disk = 100; GetStore().GetUsage().metadata_used_bytes < ring_size * 3 / 4;) {
    for (int i = 0; i < 100; ++i) GetStore().SetProgress({disk++, 0}, {});
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    if (GetStore().GetUsage().metadata_used_bytes < ring_size * 3 / 8) continue;
    for (int i = 0; i < 8000; ++i) GetStore().SetProgress(kSegment, {});
    std::optional<Status> result;
    GetStore().WaitDurable([&result](const Status& status) { result = status; });
    while (!result.has_value()) {
      const uint64_t commit_counter = ReadLastCommit().batch_number;
      const uint64_t flush_count = host.GetDrive().GetCounters().flush_count;
      const DriveImage before = host.GetDrive().CopyImage();
      host.GetSimulation().RunUntil(
          [&] {
            return result.has_value() || host.GetDrive().GetCounters().flush_count > flush_count;
          },
          1s);
      DriveImage torn = host.GetDrive().CopyImage();
      for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) torn[i] = before.at(i);
      StoreHost crashed(1, host.GetDrive().GetSize());
      crashed.GetDrive().RestoreImage(std::move(torn));
      ASSERT_EQ(crashed.Open(), absl::OkStatus());
      ASSERT_EQ(crashed.GetStore().GetCommitCounter(), commit_counter);
    }
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.log_overflow"], 0);
}

TEST_F(RecoveryTest, DamagedLastBatchStaysIfTheLogBeforeItWasReused) {
  host.GetOptions().checkpoint_interval_bytes = 0;
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  // A checkpoint then takes several batches.
  for (DiskId disk = 100; disk < 400; ++disk) GetStore().SetProgress({disk, 0}, {});
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  uint64_t value = 1;
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  // Stops at an unconfirmed batch that has ended a checkpoint, and so has freed some log blocks.
  while (end_index < first_index + 3) {
    ASSERT_LT(value, 100);
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    first_index = ReadLastCommit().checkpoint.replay_start.position / kLogPayloadSize;
    ASSERT_EQ(Write(1, MakeBlocks(++value)), absl::OkStatus());
    for (int i = 0; i < 10; ++i) GetStore().SetProgress({100, 0}, {});
    const uint64_t& flush_count = host.GetDrive().GetCounters().flush_count;
    host.GetSimulation().RunUntil([&, count = flush_count] { return flush_count > count; }, 1s);
    const Commit commit = ReadLastCommit();
    end_index = std::min(commit.checkpoint.replay_start.position, commit.batch_begin.position) /
                kLogPayloadSize;
  }
  host.Crash(CrashKind::kPowerLoss);
  host.GetDrive().FlipBit(FindOffset(value));
  // A read error may be transient, and is no sign of reuse.
  for (uint64_t index = first_index; index < end_index; ++index)
    host.GetDrive().MakeUnreadable((kFirstLogLocation + index) * kBlockSize);
  EXPECT_EQ(host.Open().code(), StatusCode::kDataLoss);
  for (uint64_t index = first_index; index < end_index; ++index)
    ReplaceBlock(kFirstLogLocation + index, {});
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    EXPECT_EQ(ReadValue(0), 1);
    EXPECT_EQ(ReadValue(1), std::nullopt);
  }
  EXPECT_EQ(GetCoverageCounts()["blockstore.damaged_batch_kept"], 1);
}

// Stops halfway through a checkpoint of 40 replicas, each with a few log blocks of images.
class UnfinishedCheckpointTest : public RecoveryTest {
 protected:
  static constexpr uint32_t kReplicaCount = 40;

  void SetUp() override {
    RecoveryTest::SetUp();
    host.GetOptions().checkpoint_interval_bytes = 0;
    ASSERT_TRUE(host.Restart().ok());
    for (uint32_t i = 0; i < 100 * kReplicaCount; ++i) AddChange(i % kReplicaCount);
    do {
      AddChange(sequence % kReplicaCount);
      ASSERT_TRUE(host.WaitDurable().ok());
      checkpoint = ReadLastCommit().checkpoint;
    } while (checkpoint.segment.index != kReplicaCount / 2);
  }

  void AddChange(uint32_t index) {
    ASSERT_TRUE(GetStore().Zero({1, index}, MakeStamp(), {0, 1}).ok());
  }

  void ExpectAllChanges() {
    uint64_t change_count = 0;
    for (const SegmentId segment : GetStore().ListReplicas()) {
      change_count += GetStore().GetChanges(segment).size();
    }
    EXPECT_EQ(change_count, sequence);
  }

  // Replaces the ImageStart of every log block that replay can read, and renews all checksums.
  void ReplaceImageStarts(const ImageStart& image_start) {
    const Superblock superblock = ReadSuperblock();
    Commit commit = ReadLastCommit();
    DriveImage image = host.GetDrive().CopyImage();
    uint64_t chain = checkpoint.replay_start.chain;
    DriveBlock block;
    for (uint64_t index = checkpoint.replay_start.position / kLogPayloadSize;
         index < commit.end.position / kLogPayloadSize; ++index) {
      auto& stored = image.at(superblock.GetLogLocation(index));
      chain = EncodeLogBlock(chain, {.last_image = image_start},
                             ByteSpan(*stored).subspan(kLogPayloadOffset), block);
      stored = std::make_shared<DriveBlock>(block);
    }
    commit.end.chain = chain;
    commit.batch_begin = commit.end;
    EncodeCommit(superblock, commit,
                 ByteSpan(*image.at(commit.GetLocation())).subspan(kLogPayloadOffset), block);
    host.GetDrive().RestoreImage(std::move(image));
    ReplaceBlock(commit.GetLocation(), block);
  }

  CheckpointState checkpoint;
};

TEST_F(UnfinishedCheckpointTest, ReplaySkipsTheImagesThatItHasRestated) {
  const uint64_t position = checkpoint.replay_start.position + 2 * kLogPayloadSize;
  host.GetDrive().MakeUnreadable(ReadSuperblock().GetLogLocation(position / kLogPayloadSize) *
                                 kBlockSize);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  ExpectAllChanges();
}

// Version 0.2.0 writes such log blocks.
TEST_F(UnfinishedCheckpointTest, LogWithoutImageStartsIsReplayedWhole) {
  ReplaceImageStarts({});
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  ExpectAllChanges();
  EXPECT_EQ(GetCoverageCounts()["blockstore.superseded_images_skipped"], 0);
}

// The mutated bytes get a valid checksum, so that they reach the parsers.
TEST_F(RecoveryTest, SurvivesArbitraryCommitsAndRecords) {
  host.GetOptions().checkpoint_interval_bytes = 600;
  ASSERT_TRUE(host.Restart().ok());
  GetStore().SetProgress(kSegment, {.gap = Gap{}});
  GetStore().SetLayers(kSegment, {.head = 1, .snapshots = {0}});
  const BlockRecord damaged = {3, 0, RecordKind::kDamaged, 5};
  for (uint64_t i = 0; i < 4; ++i) {
    ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(1), {i * 700, 5000}).ok());
    ASSERT_TRUE(GetStore().Install(kSegment, {3, 4}, {}, {&damaged, 1}, {}, true).ok());
    ASSERT_TRUE(WriteDurably(i * 300, MakeBlocks(1, 2), i % 2).ok());
  }
  const Superblock superblock = ReadSuperblock();
  const Commit commit = ReadLastCommit();
  ASSERT_LT(commit.end.position, kLogPayloadSize);
  ASSERT_GT(commit.checkpoint.image_end, 0);
  const DriveImage image = host.GetDrive().CopyImage();
  Random& random = host.GetSimulation().GetRandom();
  int refusal_count = 0;
  for (int round = 0; round < 3000; ++round) {
    host.Close();
    host.GetDrive().RestoreImage(image);
    DriveBlock block = *image.at(commit.GetLocation());
    for (uint64_t count = random.DrawBetween(1, 4); count > 0; --count) {
      block[random.DrawBelow(kLogPayloadOffset + commit.end.position)] =
          random.DrawOneOf<uint64_t>({0, 1, 0xff, random.DrawBits()});
    }
    DriveBlock encoded;
    EncodeCommit(superblock, LoadStruct<Commit>(block), ByteSpan(block).subspan(kLogPayloadOffset),
                 encoded);
    ReplaceBlock(commit.GetLocation(), encoded);
    const Status status = host.Open();
    ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
    refusal_count += status.ok() ? 0 : 1;
    if (!status.ok()) continue;
    EXPECT_TRUE(host.ReadRecords(kSegment, {0, 1000}).ok());
    // In the first generation, they would lie below its trims.
    for (uint64_t i = 0; i < 12; ++i)
      EXPECT_TRUE(GetStore().Write(kSegment, {{2, i + 1}}, i, AsBytes(MakeBlocks(1))).ok());
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace petal::blockstore
