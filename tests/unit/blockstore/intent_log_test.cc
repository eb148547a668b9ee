#include <algorithm>
#include <vector>

#include "blockstore/device_format.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

// Write number i stores the value i in the block i % kBlockCount.
class IntentLogTest : public StoreFixture {
 protected:
  static constexpr uint64_t kBlockCount = 50;
  static constexpr uint32_t kRingBlockCount = 64;

  IntentLogTest() { host.GetOptions().intent_ring_block_count = kRingBlockCount; }

  void SetUp() override {
    StoreFixture::SetUp();
    StartSeries();
  }

  void StartSeries() {
    GetStore().SetIntentLogEnabled(true);
    const uint64_t frame_count = CountFrames();
    for (int i = 0; i < 100 && CountFrames() == frame_count; ++i) WriteNextValue();
    ASSERT_GT(CountFrames(), frame_count);
  }

  static uint64_t CountFrames() { return GetCoverageCounts()["blockstore.frame_written"]; }

  Status WaitRecoverable() {
    std::optional<Status> result;
    GetStore().WaitRecoverable([&result](const Status& status) { result = status; });
    PETAL_CHECK(host.GetSimulation().RunUntil([&] { return result.has_value(); }, 10s));
    return result.value_or(absl::OkStatus());
  }

  void SubmitNextValue() {
    ++last_value;
    ASSERT_EQ(Write(last_value % kBlockCount, MakeBlocks(last_value)), absl::OkStatus());
  }

  void WriteNextValue() {
    SubmitNextValue();
    ASSERT_EQ(WaitRecoverable(), absl::OkStatus());
  }

  void ExpectValuesUpTo(uint64_t value) {
    for (uint64_t i = 0; i < std::min(value, kBlockCount); ++i) {
      ASSERT_EQ(ReadValue((value - i) % kBlockCount), value - i);
    }
  }

  void ExpectCompleteRecovery() {
    const uint64_t commit_counter = GetStore().GetCommitCounter();
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    EXPECT_FALSE(GetStore().MayLackCommits());
    EXPECT_GE(GetStore().GetCommitCounter(), commit_counter);
    ExpectValuesUpTo(last_value);
  }

  Superblock ReadSuperblock() { return *DecodeSuperblock(*host.GetDrive().CopyImage().at(0)); }

  // Writes one frame, and closes the store.
  void RecordFrame() {
    before = host.GetDrive().CopyImage();
    WriteNextValue();
    host.Close();
    after = host.GetDrive().CopyImage();
    frame_locations.clear();
    for (const auto& [location, block] : after) {
      if (before[location] != block) frame_locations.push_back(location);
    }
    ASSERT_EQ(frame_locations.size(), 4);
  }

  void DestroyLastFrame() {
    ASSERT_NO_FATAL_FAILURE(RecordFrame());
    for (const uint64_t location : frame_locations) after.erase(location);
    host.GetDrive().RestoreImage(after);
  }

  // Calls `check` after a power loss at each time within a recovery of the present image.
  void InterruptRecoveries(const std::function<void()>& check) {
    const DriveImage image = host.GetDrive().CopyImage();
    Status status = absl::DeadlineExceededError("");
    for (Duration timeout = 0us; !status.ok() && !HasFailure(); timeout += 20us) {
      host.Close();
      host.GetDrive().RestoreImage(image);
      status = host.Open(timeout);
      ASSERT_TRUE(status.ok() || absl::IsDeadlineExceeded(status)) << status;
      ASSERT_EQ(host.Restart(), absl::OkStatus());
      check();
    }
  }

  // Calls `check` after a recovery of the present image without each commit block.
  void DamageEachCommitBlock(const std::function<void()>& check) {
    const DriveImage image = host.GetDrive().CopyImage();
    for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
      host.Close();
      host.GetDrive().RestoreImage(image);
      host.GetDrive().MakeUnreadable(location * kBlockSize);
      ASSERT_EQ(host.Open(), absl::OkStatus());
      check();
    }
  }

  uint64_t last_value = 0;
  DriveImage before;
  DriveImage after;
  // The first ring's two blocks, and then the second's, which are in reverse order.
  std::vector<uint64_t> frame_locations;
};

TEST_F(IntentLogTest, SmallWritesTakeOneRound) {
  host.GetDrive().SetNativeDurableWrite(true);
  host.GetDrive().GetOptions() = {.min_latency = 1ms, .max_latency = 1ms};
  for (int i = 0; i < 300; ++i) {
    const Duration start_time = host.GetSimulation().GetElapsedTime();
    const uint64_t commit_counter = GetStore().GetCommitCounter();
    WriteNextValue();
    ASSERT_LT(host.GetSimulation().GetElapsedTime() - start_time, 1500us) << i;
    ASSERT_GT(GetStore().GetCommitCounter(), commit_counter);
  }
  ExpectCompleteRecovery();
}

TEST_F(IntentLogTest, FrameIsDroppedOnlyOnProofThatItWasNotAcknowledged) {
  enum BlockState { kNew, kOld, kTorn, kFlipped, kZeroed, kUnreadable, kStateCount };
  ASSERT_NO_FATAL_FAILURE(RecordFrame());
  for (int code = 0; code < kStateCount * kStateCount * kStateCount * kStateCount; ++code) {
    std::vector<int> states;
    for (int rest = code; states.size() < 4; rest /= kStateCount)
      states.push_back(rest % kStateCount);
    SCOPED_TRACE(testing::PrintToString(states));
    DriveImage image = after;
    for (size_t i = 0; i < states.size(); ++i) {
      const DriveBlock& old_block = *before.at(frame_locations[i]);
      DriveBlock block = states[i] == kOld ? old_block : *after.at(frame_locations[i]);
      if (states[i] == kTorn) std::copy_n(old_block.begin(), kSectorSize, block.begin());
      if (states[i] == kFlipped) block[100] ^= 1;
      if (states[i] == kZeroed) block = {};
      image[frame_locations[i]] = std::make_shared<DriveBlock>(block);
    }
    host.Close();
    host.GetDrive().RestoreImage(image);
    for (size_t i = 0; i < states.size(); ++i) {
      if (states[i] == kUnreadable) host.GetDrive().MakeUnreadable(frame_locations[i] * kBlockSize);
    }
    const bool is_complete =
        (states[0] == kNew || states[3] == kNew) && (states[1] == kNew || states[2] == kNew);
    const bool is_unacknowledged =
        std::ranges::count(states, kOld) + std::ranges::count(states, kTorn) > 0;
    ASSERT_EQ(host.Open(), absl::OkStatus());
    ASSERT_EQ(GetStore().MayLackCommits(), !is_complete && !is_unacknowledged);
    ASSERT_EQ(ReadValue(last_value % kBlockCount) == last_value, is_complete);
    ASSERT_EQ(ReadValue((last_value - 1) % kBlockCount), last_value - 1);
  }
}

TEST_F(IntentLogTest, EitherRingHoldsEveryAcknowledgedWrite) {
  host.GetDrive().SetNativeDurableWrite(true);
  for (int round = 0; round < 40; ++round) {
    for (int i = 0; i < round; ++i) WriteNextValue();
    const Location location = ReadSuperblock().intent_rings.locations[round % 2];
    host.Crash(CrashKind::kPowerLoss);
    for (uint32_t i = 0; i < kRingBlockCount; ++i)
      host.GetDrive().MakeUnreadable((location + i) * kBlockSize);
    ASSERT_EQ(host.Open(), absl::OkStatus());
    ASSERT_FALSE(GetStore().MayLackCommits());
    ASSERT_NO_FATAL_FAILURE(ExpectValuesUpTo(last_value));
    StartSeries();
  }
}

TEST_F(IntentLogTest, DamageToOneCommitBlockLosesNothing) {
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    for (int i = 0; i < round; ++i) WriteNextValue();
    // With a pending batch, an unreadable slot would be a second fault.
    host.GetSimulation().RunFor(3ms);
    DamageEachCommitBlock([this] { ExpectValuesUpTo(last_value); });
    StartSeries();
  }
}

TEST_F(IntentLogTest, RecoveredFramesNeedNeitherTheRingsNorOneCommitBlock) {
  ExpectCompleteRecovery();
  DriveImage image = host.GetDrive().CopyImage();
  for (const Location location : ReadSuperblock().intent_rings.locations) {
    for (uint32_t i = 0; i < kRingBlockCount; ++i) image.erase(location + i);
  }
  host.GetDrive().RestoreImage(image);
  DamageEachCommitBlock([this] { ExpectValuesUpTo(last_value); });
}

TEST_F(IntentLogTest, PowerLossDuringRecoveryKeepsTheFrames) {
  for (int i = 0; i < 5; ++i) WriteNextValue();
  InterruptRecoveries([this] { ExpectValuesUpTo(last_value); });
}

TEST_F(IntentLogTest, FramesReplaceAnUnreadableWriteBack) {
  // The write-back includes a log block.
  for (int i = 0; i < 3; ++i) {
    GetStore().SetProperties(std::string(2000, 'x'));
    WriteNextValue();
  }
  before = host.GetDrive().CopyImage();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  host.Close();
  after = host.GetDrive().CopyImage();
  host.GetDrive().RestoreImage(before);
  for (const auto& [location, block] : after) {
    if (location >= kFirstLogLocation && before[location] != block)
      host.GetDrive().MakeUnreadable(location * kBlockSize);
  }
  ASSERT_EQ(host.Open(), absl::OkStatus());
  ExpectCompleteRecovery();
}

TEST_F(IntentLogTest, FramesStayUntilTheirWriteBackIsConfirmed) {
  SimulatedDrive& drive = host.GetDrive();
  drive.SetNativeDurableWrite(true);
  drive.GetOptions() = {.min_latency = 100us, .max_latency = 100us};
  for (int i = 0; i < 8; ++i) WriteNextValue();
  const uint64_t damaged_value = last_value;
  // The write-back at half of the ring has begun, and its confirmation takes 1 s.
  const uint64_t write_count = drive.GetCounters().write_count;
  while (drive.GetCounters().write_count == write_count + 2 * (last_value - damaged_value)) {
    SubmitNextValue();
    host.GetSimulation().RunFor(10us);
    drive.GetOptions().added_write_latency = 1s;
    host.GetSimulation().RunFor(200us);
    drive.GetOptions().added_write_latency = 0s;
  }
  for (uint64_t counter = 0; counter != GetStore().GetCommitCounter();) {
    counter = GetStore().GetCommitCounter();
    SubmitNextValue();
    host.GetSimulation().RunFor(200us);
  }
  drive.FlipBit(FindOffset(damaged_value));
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_GT(GetCoverageCounts()["blockstore.torn_batch_dropped"], 0);
  EXPECT_FALSE(GetStore().MayLackCommits());
  EXPECT_EQ(ReadValue(damaged_value % kBlockCount), damaged_value);
  EXPECT_EQ(ReadValue((last_value - 1) % kBlockCount), last_value - 1);
}

class OvertakenFrameTest : public IntentLogTest {
 protected:
  OvertakenFrameTest() { host.GetOptions().max_pending_bytes = 16 * kBlockSize; }
};

TEST_F(OvertakenFrameTest, BlockThatItFreesStaysUntilItsBatchIsConfirmed) {
  SimulatedDrive& drive = host.GetDrive();
  Simulation& simulation = host.GetSimulation();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  const uint64_t frame_count = CountFrames();
  drive.GetOptions().added_write_latency = 10s;
  ASSERT_EQ(Write(2, MakeBlocks(1000)), absl::OkStatus());
  simulation.RunFor(10us);
  ASSERT_EQ(CountFrames(), frame_count + 1);
  drive.GetOptions().added_write_latency = 0s;
  // This batch includes the frame, and becomes durable first.
  ASSERT_EQ(Write(100, MakeBlocks(2000, 32)), absl::OkStatus());
  ASSERT_TRUE(simulation.RunUntil([&] { return !GetStore().IsAtPendingLimit(); }, 1s));
  before = drive.CopyImage();

  // A lone write takes the shortest free run. The power fails before its commit block is written.
  ASSERT_EQ(Write(200, MakeBlocks(3000)), absl::OkStatus());
  const uint64_t flush_count = drive.GetCounters().flush_count;
  ASSERT_TRUE(
      simulation.RunUntil([&] { return drive.GetCounters().flush_count > flush_count; }, 1s));
  after = drive.CopyImage();
  for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) after[i] = before.at(i);
  host.Close();
  drive.RestoreImage(after);
  ASSERT_NE(FindOffset(3000), 0);
  drive.FlipBit(FindOffset(2000));
  ASSERT_EQ(host.Open(), absl::OkStatus());
  ASSERT_GT(GetCoverageCounts()["blockstore.torn_batch_dropped"], 0);
  ExpectValuesUpTo(last_value);
}

TEST_F(IntentLogTest, PossibleLossIsReportedUntilThePropertiesRecordIt) {
  ASSERT_NO_FATAL_FAILURE(DestroyLastFrame());
  const auto expect_report = [this] { EXPECT_TRUE(GetStore().MayLackCommits()); };
  InterruptRecoveries(expect_report);
  for (int i = 0; i < 30; ++i) WriteNextValue();
  DamageEachCommitBlock(expect_report);
  GetStore().SetProperties("rolled back");
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_FALSE(GetStore().MayLackCommits());
}

TEST_F(IntentLogTest, LaterFrameRevealsThatBothWritesOfAFrameWereLost) {
  ASSERT_NO_FATAL_FAILURE(WriteNextValue());
  host.GetDrive().GetOptions().lost_write_probability = 1;
  WriteNextValue();
  host.GetDrive().GetOptions() = {};
  WriteNextValue();
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  EXPECT_TRUE(GetStore().MayLackCommits());
}

TEST_F(IntentLogTest, OneOutdatedSuperblockHidesNoFrame) {
  for (Location location = 0; location < kSuperblockCount; ++location) {
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    before = host.GetDrive().CopyImage();
    StartSeries();
    after = host.GetDrive().CopyImage();
    after[location] = before.at(location);
    host.GetDrive().RestoreImage(after);
    ExpectCompleteRecovery();
  }
}

TEST_F(IntentLogTest, IdleOrDisabledStoreDoesNotDependOnTheRings) {
  for (const bool is_disabled : {false, true}) {
    if (is_disabled) GetStore().SetIntentLogEnabled(false);
    host.GetSimulation().RunFor(is_disabled ? 3ms : 25ms);
    const uint64_t write_count = host.GetDrive().GetCounters().write_count;
    for (const Location location : ReadSuperblock().intent_rings.locations) {
      for (uint32_t i = 0; i < kRingBlockCount; ++i)
        host.GetDrive().MakeUnreadable((location + i) * kBlockSize);
    }
    host.GetSimulation().RunFor(10s);
    EXPECT_EQ(host.GetDrive().GetCounters().write_count, write_count);
    ExpectCompleteRecovery();
    StartSeries();
  }
}

TEST_F(IntentLogTest, InfrequentWritesTakeNoFurtherRound) {
  host.GetSimulation().RunFor(1s);
  const uint64_t flush_count = host.GetDrive().GetCounters().flush_count;
  for (int i = 0; i < 100; ++i) {
    WriteNextValue();
    host.GetSimulation().RunFor(30ms);
  }
  EXPECT_EQ(host.GetDrive().GetCounters().flush_count - flush_count, 200);
}

TEST_F(IntentLogTest, FrameThatFindsNoSpaceIsRepeatedAsABatch) {
  host.GetDrive().GetOptions() = {.write_error_probability = 1,
                                  .error_code = StatusCode::kResourceExhausted};
  const uint64_t commit_counter = GetStore().GetCommitCounter();
  SubmitNextValue();
  host.GetSimulation().RunFor(5ms);
  EXPECT_EQ(GetStore().GetCommitCounter(), commit_counter);
  EXPECT_FALSE(GetStore().GetRetriedError().ok());
  host.GetDrive().GetOptions() = {};
  ASSERT_EQ(WaitRecoverable(), absl::OkStatus());
  StartSeries();
  ExpectCompleteRecovery();
}

TEST_F(IntentLogTest, FailedFrameFailsTheStore) {
  host.GetDrive().GetOptions().flush_error_probability = 1;
  SubmitNextValue();
  EXPECT_FALSE(WaitRecoverable().ok());
  EXPECT_FALSE(GetStore().GetHealth().ok());
}

TEST_F(IntentLogTest, HungFrameAges) {
  host.GetDrive().SetHung(true);
  SubmitNextValue();
  host.GetSimulation().RunFor(15ms);
  EXPECT_GE(GetStore().GetOldestOperationAge(), 10ms);
}

}  // namespace
}  // namespace petal::blockstore
