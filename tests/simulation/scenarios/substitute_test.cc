// What a three-copy segment copies and merges after its second failure.

#include <gtest/gtest-spi.h>

#include <vector>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class SubstituteTest : public MirrorScenario {
 protected:
  explicit SubstituteTest(size_t storage_count = 6, int slot_count = 4)
      : MirrorScenario({.storage_count = storage_count,
                        .cluster = {.default_copy_count = 3},
                        .storage = {.repair_batch_records = 1}},
                       slot_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    third_ = FindStorage(DescribeSegment().replicas(2).server());
  }

  Status SetMaintenance(const StorageNode& node) {
    return GetStatus(cluster_.CallAdmin(
        "set_maintenance", fmt::format("name: '{}' duration_ms: 3600000", node.GetName())));
  }
  uint64_t GetRepairBytes() {
    simulation_.RunFor(2s);
    return cluster_.CallAdmin("get_status")->status().repair_bytes_total();
  }
  Status WriteBlock(uint64_t block) {
    return RunRequest({RequestKind::kWrite, block * kBlockSize});
  }

  // The substitute restarts during its copy. Then `third_` fails, and the other homes return.
  // With `misses_write`, block 1 is written while the substitute is down.
  void FailSurvivorAfterARestartOfTheSubstitute(bool misses_write = true) {
    for (const StorageNode& node : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), third_->GetName(), 100ms);
    ASSERT_OK(TakeOffline(*left_));
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteBlock(0));
    StorageNode& substitute = *FindReplica("syncing");
    ASSERT_OK(TakeOffline(substitute));
    if (misses_write) {
      ASSERT_OK(WriteBlock(1));
    }
    substitute.Start();
    simulation_.RunFor(2s);
    ASSERT_OK(WriteBlock(2));
    ASSERT_EQ(CountReplicas("current"), 1);
    third_->Kill();
    left_->Start();
    right_->Start();
  }

  StorageNode* third_ = nullptr;
};

TEST_F(SubstituteTest, PauseDuringAMaintenanceCopiesOnlyMissedWrites) {
  ASSERT_OK(SetMaintenance(*left_));
  left_->Kill();
  right_->Pause();
  ASSERT_OK(WriteBlock(0));
  ASSERT_TRUE(HasReached("metadata.substitute"));
  right_->Start();
  simulation_.RunFor(15s);
  EXPECT_EQ(GetState(*right_), "current");
  EXPECT_LE(GetRepairBytes(), kBlockSize);
}

// Each of many segments chooses its source at random.
class SyncSourceTest : public SubstituteTest {
 protected:
  SyncSourceTest() : SubstituteTest(/*storage_count=*/4, /*slot_count=*/8) {}
};

TEST_F(SyncSourceTest, ReturningHomeCopiesFromAReplicaWithTheChangeLog) {
  // The servers trim their change logs.
  for (int count = 0; count < 8; ++count) {
    ASSERT_OK(WriteDisk());
    simulation_.RunFor(6s);
  }
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteBlock(0));
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(20s);
  ASSERT_EQ(CountReplicas("current"), 2);
  const uint64_t initial_bytes = GetRepairBytes();
  left_->Start();
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(GetRepairBytes() - initial_bytes, kBlockSize);
}

TEST_F(SubstituteTest, HomesMergeTheWritesOfARestartedSubstitute) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAfterARestartOfTheSubstitute());
  ASSERT_OK(ReadDisk());
}

class OnlySubstituteTest : public SubstituteTest {
 protected:
  OnlySubstituteTest() : SubstituteTest(/*storage_count=*/4) {}
};

TEST_F(OnlySubstituteTest, HomesMergeASubstituteThatMissedNoWrite) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAfterARestartOfTheSubstitute(/*misses_write=*/false));
  ASSERT_OK(ReadDisk());
}

TEST_F(OnlySubstituteTest, KnownBugHomesCannotMergeASubstituteThatRejoined) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAfterARestartOfTheSubstitute());
  const Status status = RunRequest(kReadFirstBlock);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  third_->Start();
  ASSERT_OK(ReadDisk());
}

// `left_` and `right_` fail with the owner, and gateway-1 takes the disk over with `third_`.
class AbandonedWriteOfHomesTest : public SubstituteTest {
 protected:
  // The substitute's copy must outlast the takeover, which waits for the former owner's lease.
  static constexpr uint64_t kResizedBytes = 8 * kDiskSize;
  // The last block of segment 0, which a full copy reaches last.
  static constexpr DiskRequest kWriteLastBlock{RequestKind::kWrite,
                                               kResizedBytes - 3 * kStripeSize - kBlockSize};

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SubstituteTest::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: 'disk' size_bytes: {}", kResizedBytes)));
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kResizedBytes}));
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }

  // With `has_write_in_flight`, only the two homes receive kWriteLastBlock. They return after
  // `third_` has failed during the substitute's copy.
  void FailSurvivorAfterTakeover(bool has_write_in_flight) {
    if (has_write_in_flight) {
      ASSERT_OK(WriteToOneReplica(*left_, *third_, kWriteLastBlock));
      ASSERT_EQ(GetProgress(*right_).last, GetProgress(*left_).last);
      ASSERT_LT(GetProgress(*third_).last, GetProgress(*left_).last);
    }
    left_->Kill();
    right_->Kill();
    CrashOwner();
    for (const StorageNode& node : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), third_->GetName(), 100ms);
    ASSERT_OK(ForceTakeover());
    // The second write carries the watermark of the first, so the homes cannot just replay them.
    for (int count = 0; count < 2; ++count)
      ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock));
    ASSERT_EQ(CountReplicas("current"), 1);
    ASSERT_EQ(CountReplicas("syncing"), 1);
    third_->Kill();
    left_->Start();
    right_->Start();
  }

  Status ReadFirstBlock() { return cluster_.RunRequest(GetGateway(1), "disk", kReadFirstBlock); }
};

TEST_F(AbandonedWriteOfHomesTest, HomesWithoutOneMergeTheSubstitute) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAfterTakeover(/*has_write_in_flight=*/false));
  ASSERT_OK(ReadFirstBlock());
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(AbandonedWriteOfHomesTest, KnownBugWholeSegmentWaitsForTheSurvivor) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAfterTakeover(/*has_write_in_flight=*/true));
  const Status status = ReadFirstBlock();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  third_->Start();
  ASSERT_OK(ReadDisk(1));
}

TEST_F(SubstituteTest, ServerInMaintenanceIsNoLastCopyAfterItsRestart) {
  ASSERT_OK(SetMaintenance(*left_));
  left_->Kill();
  left_->Start();
  ASSERT_OK(WaitForState(*left_, "current"));
  simulation_.RunFor(5s);
  ASSERT_OK(SetMaintenance(*right_));
  EXPECT_EQ(SetMaintenance(*third_).code(), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace petal
