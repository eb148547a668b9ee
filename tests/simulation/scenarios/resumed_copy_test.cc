// A copy continues where it stopped, and a returning replica needs only its delta.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr uint64_t kCopiedSize = 16 * kMiB;

// Copying the disk takes a device at least 4 s.
class ResumedCopyTest : public MirrorScenario {
 protected:
  explicit ResumedCopyTest(size_t storage_count = 2)
      : MirrorScenario({.storage_count = storage_count,
                        .drive_rate_limit = {.bytes_per_second = 4 * kMiB},
                        .storage = {.repair_batch_records = 16}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(
        cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kCopiedSize)));
    simulation_.RunFor(1s);
  }

  Status AccessEveryBlock(RequestKind kind) {
    for (uint64_t offset = 0; offset < kCopiedSize; offset += kStripeSize) {
      PETAL_RETURN_IF_ERROR(RunRequest({kind, offset, kStripeSize}));
    }
    return absl::OkStatus();
  }

  // Writes the first block of both segments.
  Status WriteCopiedBlocks() {
    PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock));
    return RunRequest({RequestKind::kWrite, kStripeSize});
  }

  // Writes for long enough that the change logs are trimmed.
  Status TrimChangeLogs() {
    for (int count = 0; count < 16; ++count) {
      PETAL_RETURN_IF_ERROR(WriteCopiedBlocks());
      simulation_.RunFor(1s);
    }
    return absl::OkStatus();
  }

  uint64_t GetSourceReadBytes() { return left_->GetDrives().front()->GetCounters().read_bytes; }

  // Restarts right_ every second until it has synced, with missed writes below its cursor.
  void CheckCopyWithRestarts(bool restarts_gateway) {
    const uint64_t start_bytes = GetSourceReadBytes();
    for (int count = 0; count < 10; ++count) {
      right_->Start();
      simulation_.RunFor(1s);
      right_->PowerOff();
      if (restarts_gateway) {
        GetGateway(0).Kill();
        GetGateway(0).Start();
        simulation_.RunFor(1s);
      }
      ASSERT_OK(WriteCopiedBlocks());
    }
    right_->Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_LT(GetSourceReadBytes() - start_bytes, kCopiedSize * 5 / 4);
    left_->Kill();
    ASSERT_OK(AccessEveryBlock(RequestKind::kRead));
  }
};

TEST_F(ResumedCopyTest, DeltaResumesAfterRestartsOfItsTarget) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(AccessEveryBlock(RequestKind::kWrite));
  CheckCopyWithRestarts(/*restarts_gateway=*/false);
}

TEST_F(ResumedCopyTest, DeltaResumesAfterRestartsOfTheGateway) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(AccessEveryBlock(RequestKind::kWrite));
  CheckCopyWithRestarts(/*restarts_gateway=*/true);
}

TEST_F(ResumedCopyTest, FullCopyResumesAfterRestarts) {
  ASSERT_OK(AccessEveryBlock(RequestKind::kWrite));
  ASSERT_OK(TrimChangeLogs());
  right_->Kill();
  right_->Wipe();
  CheckCopyWithRestarts(/*restarts_gateway=*/true);
  EXPECT_TRUE(HasReached("repair.full_copy_resumed"));
}

TEST_F(ResumedCopyTest, ResumedDeltaRevertsAnUnacknowledgedWriteBelowItsCursor) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(AccessEveryBlock(RequestKind::kWrite));
  right_->Start();
  simulation_.RunFor(1500ms);
  network_.BlockLink(GetGateway(0).GetName(), left_->GetName());
  const Version version = GetProgress(*right_).last;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock));
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).last > version; }, 1s));
  CrashOwner();
  simulation_.RunFor(700ms);
  right_->Kill();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("repair.delta_resumed_in_new_run"));
}

class MoveSourceTest : public ResumedCopyTest {
 protected:
  MoveSourceTest() : ResumedCopyTest(/*storage_count=*/3) {}
};

TEST_F(MoveSourceTest, ReturningSourceIsCurrentBeforeTheMoveEnds) {
  ASSERT_OK(AccessEveryBlock(RequestKind::kWrite));
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'"));
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots"));
  simulation_.RunFor(100ms);
  StorageNode& target = *FindReplica("syncing");
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteCopiedBlocks());
  right_->Start();
  simulation_.RunFor(1500ms);
  EXPECT_EQ(GetState(*right_), "current");
  EXPECT_EQ(GetState(target), "syncing");
  ASSERT_OK(WaitForState(*right_, ""));
  ASSERT_OK(AccessEveryBlock(RequestKind::kRead));
}

}  // namespace
}  // namespace petal
