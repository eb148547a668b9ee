#include "blockstore/device_format.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

// Blocks [0, kBlockCount) hold the values from kOldValue on. A write of all of them fills log
// blocks.
class LastBatchTest : public StoreFixture {
 protected:
  static constexpr uint64_t kBlockCount = 600;
  static constexpr uint64_t kOldValue = 1000;
  static constexpr uint64_t kNewValue = 2000;

  void SetUp() override {
    StoreFixture::SetUp();
    ASSERT_EQ(WriteDurably(0, MakeBlocks(kOldValue, kBlockCount)), absl::OkStatus());
  }

  void EnableCommitPairs() {
    GetStore().EnableCommitPairs();
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  Superblock ReadSuperblock() { return *DecodeSuperblock(*host.GetDrive().CopyImage().at(0)); }

  Commit ReadNewestCommit() {
    Commit newest;
    const DriveImage image = host.GetDrive().CopyImage();
    for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) {
      const std::optional<Commit> commit = DecodeCommit(ReadSuperblock(), *image.at(i));
      if (commit.has_value() && commit->sequence > newest.sequence) newest = *commit;
    }
    return newest;
  }

  // Leaves the whole batch of an overwrite on the drive, and no later commit block.
  void WriteUnconfirmedBatch() {
    Commit confirmation = ReadNewestCommit();
    confirmation.sequence += 2;
    const CommitMode mode = GetCommitMode(*host.GetDrive().CopyImage().at(kSuperblockCount));
    const Location location = confirmation.GetLocation(mode);
    const DriveImage before = host.GetDrive().CopyImage();
    ASSERT_EQ(WriteDurably(0, MakeBlocks(kNewValue, kBlockCount)), absl::OkStatus());
    host.Close();
    DriveImage image = host.GetDrive().CopyImage();
    for (Location i = location; i < location + Commit::GetCopyCount(mode); ++i)
      image[i] = before.at(i);
    host.GetDrive().RestoreImage(std::move(image));
  }
};

class CommitPairTest : public LastBatchTest {
 protected:
  void SetUp() override {
    LastBatchTest::SetUp();
    EnableCommitPairs();
  }
};

// The parameter is whether the store writes pairs of commit blocks.
class CommitModeTest : public LastBatchTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LastBatchTest::SetUp();
    if (GetParam()) EnableCommitPairs();
  }
};

INSTANTIATE_TEST_SUITE_P(Pairs, CommitModeTest, testing::Bool());

TEST_P(CommitModeTest, DamageToAnyTwoBlocksNeverRevertsAnAcknowledgedWrite) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(kNewValue, kBlockCount)), absl::OkStatus());
  const uint64_t commit_counter = GetStore().GetCommitCounter();
  host.Crash(CrashKind::kPowerLoss);
  const DriveImage image = host.GetDrive().CopyImage();
  std::vector<uint64_t> offsets = {FindOffset(kNewValue), FindOffset(kNewValue + 1)};
  for (Location i = 0; i < kFirstLogLocation + 3; ++i) offsets.push_back(i * kBlockSize);
  for (const bool is_unreadable : {false, true}) {
    for (const uint64_t first : offsets) {
      for (const uint64_t second : offsets) {
        SCOPED_TRACE(testing::Message() << is_unreadable << " " << first << " " << second);
        host.Close();
        host.GetDrive().RestoreImage(image);
        host.GetDrive().FlipBit(first + 20);
        is_unreadable ? host.GetDrive().MakeUnreadable(second)
                      : host.GetDrive().FlipBit(second + 21);
        const Status status = host.Open();
        if (absl::IsDataLoss(status)) continue;
        ASSERT_EQ(status, absl::OkStatus());
        ASSERT_EQ(ReadValue(0).value_or(kNewValue), kNewValue);
        ASSERT_EQ(ReadValue(2), kNewValue + 2);
        ASSERT_EQ(GetStore().GetCommitCounter(), commit_counter);
      }
    }
  }
}

TEST_F(CommitPairTest, DamagedCommitBlockConfirmsNoTornBatch) {
  ASSERT_NO_FATAL_FAILURE(WriteUnconfirmedBatch());
  host.GetDrive().FlipBit(FindOffset(kNewValue));
  const DriveImage image = host.GetDrive().CopyImage();
  for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
    host.Close();
    host.GetDrive().RestoreImage(image);
    host.GetDrive().MakeUnreadable(location * kBlockSize);
    ASSERT_EQ(host.Open(), absl::OkStatus()) << location;
    EXPECT_EQ(ReadValue(0), kOldValue) << location;
    EXPECT_EQ(ReadValue(1), kOldValue + 1) << location;
  }
}

// The confirmation's request is destroyed by a power loss, and a block of the batch's pair is lost.
TEST_F(CommitPairTest, AnyOneCommitBlockRecoversAnAcknowledgedWrite) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(kNewValue, kBlockCount)), absl::OkStatus());
  const DriveImage image = host.GetDrive().CopyImage();
  for (Location intact = kSuperblockCount; intact < kFirstLogLocation; ++intact) {
    host.Close();
    host.GetDrive().RestoreImage(image);
    for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
      if (location != intact) host.GetDrive().FlipBit(location * kBlockSize);
    }
    ASSERT_EQ(host.Open(), absl::OkStatus()) << intact;
    EXPECT_EQ(ReadValue(0), kNewValue) << intact;
    const DriveImage repaired = host.GetDrive().CopyImage();
    for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location)
      EXPECT_TRUE(DecodeCommit(ReadSuperblock(), *repaired.at(location)).has_value());
  }
}

TEST_P(CommitModeTest, DamagedDataOfAnAcknowledgedWriteFailsOnlyItsOwnReads) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(kNewValue, kBlockCount)), absl::OkStatus());
  host.GetDrive().FlipBit(FindOffset(kNewValue));
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(ReadValue(0), std::nullopt);
  EXPECT_EQ(ReadValue(1), kNewValue + 1);
}

TEST_P(CommitModeTest, DamageToOneCommitBlockLosesNothing) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(kNewValue, kBlockCount)), absl::OkStatus());
  const DriveImage image = host.GetDrive().CopyImage();
  for (const bool is_unreadable : {false, true}) {
    for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) {
      host.Close();
      host.GetDrive().RestoreImage(image);
      is_unreadable ? host.GetDrive().MakeUnreadable(i * kBlockSize)
                    : host.GetDrive().FlipBit(i * kBlockSize);
      ASSERT_EQ(host.Open(), absl::OkStatus());
      EXPECT_EQ(ReadValue(0), kNewValue);
    }
  }
}

TEST_F(LastBatchTest, UnreadableBlockDropsAnUnacknowledgedBatch) {
  ASSERT_NO_FATAL_FAILURE(WriteUnconfirmedBatch());
  const DriveImage image = host.GetDrive().CopyImage();
  const Commit commit = ReadNewestCommit();
  const Location log_location =
      ReadSuperblock().GetLogLocation(commit.batch_begin.position / kLogPayloadSize);
  for (const uint64_t offset :
       {FindOffset(kNewValue), log_location * kBlockSize, commit.GetLocation() * kBlockSize}) {
    host.Close();
    host.GetDrive().RestoreImage(image);
    host.GetDrive().MakeUnreadable(offset);
    ASSERT_EQ(host.Open(), absl::OkStatus());
    EXPECT_EQ(ReadValue(0), kOldValue);
  }
}

TEST_P(CommitModeTest, DroppedBatchDoesNotResurface) {
  const uint64_t commit_counter = GetStore().GetCommitCounter();
  ASSERT_NO_FATAL_FAILURE(WriteUnconfirmedBatch());
  const uint64_t offset = FindOffset(kNewValue);
  for (int i = 0; i < 2; ++i) {
    host.GetDrive().FlipBit(offset);  // The second inversion completes the batch again.
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    EXPECT_EQ(ReadValue(0), kOldValue);
    EXPECT_EQ(GetStore().GetCommitCounter(), commit_counter);
  }
}

// The leader takes a lower counter for a rollback.
TEST_F(LastBatchTest, CommitCounterExcludesABatchThatRecoveryMayDrop) {
  ASSERT_EQ(Write(0, MakeBlocks(kNewValue)), absl::OkStatus());
  ASSERT_TRUE(
      host.GetSimulation().RunUntil([&] { return GetStore().GetCommitCounter() == 2; }, 1s));
  host.GetDrive().FlipBit(FindOffset(kNewValue));
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_EQ(GetStore().GetCommitCounter(), 2);
}

TEST_P(CommitModeTest, PowerLossDuringRecoveryDoesNotConfirmATornBatch) {
  ASSERT_NO_FATAL_FAILURE(WriteUnconfirmedBatch());
  host.GetDrive().FlipBit(FindOffset(kNewValue));
  const DriveImage image = host.GetDrive().CopyImage();
  int completion_count = 0;
  for (Duration timeout = 0us; completion_count < 300;
       timeout += completion_count == 0 ? 20us : 1us) {
    host.Close();
    host.GetDrive().RestoreImage(image);
    const Status status = host.Open(timeout);
    completion_count += status.ok() ? 1 : 0;
    ASSERT_TRUE(status.ok() || absl::IsDeadlineExceeded(status)) << status;
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    ASSERT_EQ(ReadValue(0), kOldValue);
  }
  EXPECT_GT(host.GetDrive().GetCounters().torn_block_count, 0);
}

// That version acknowledged a batch without a later commit block.
TEST_F(LastBatchTest, ReadErrorDoesNotDropTheLastBatchOfVersion040) {
  ASSERT_NO_FATAL_FAILURE(WriteUnconfirmedBatch());
  const Commit commit = ReadNewestCommit();
  DriveImage image = host.GetDrive().CopyImage();
  for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) {
    auto old_commit = LoadStruct<Commit>(*image.at(i));
    old_commit.magic = kCommitMagic;
    const auto block = std::make_shared<DriveBlock>();
    EncodeCommit(ReadSuperblock(), old_commit, ByteSpan(*image.at(i)).subspan(kLogPayloadOffset),
                 *block);
    image[i] = block;
  }
  host.GetDrive().RestoreImage(image);
  host.GetDrive().MakeUnreadable(commit.GetLocation() * kBlockSize);
  EXPECT_TRUE(absl::IsDataLoss(host.Open()));
  host.GetDrive().RestoreImage(image);
  host.GetDrive().MakeUnreadable(FindOffset(kNewValue));
  ASSERT_EQ(host.Open(), absl::OkStatus());
  EXPECT_EQ(ReadValue(0), std::nullopt);
  EXPECT_EQ(ReadValue(1), kNewValue + 1);
}

}  // namespace
}  // namespace petal::blockstore
