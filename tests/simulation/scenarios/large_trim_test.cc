// Merge, sync, scrub and re-mirroring take time by the written data, not by the trimmed size.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr uint64_t kLargeDiskSize = 2048 * kGiB;

class LargeTrimTest : public MirrorScenario {
 protected:
  LargeTrimTest() : MirrorScenario({.storage_count = 3}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: 'disk' size_bytes: {}", kLargeDiskSize)));
    ASSERT_OK(CreateSnapshot("old"));
  }

  // Zeroes some written blocks, and all unwritten ones. The History records only the former.
  Status TrimDisk() {
    PETAL_RETURN_IF_ERROR(RunRequest({RequestKind::kWriteZeroes, kMiB, kDiskSize - kMiB}));
    const auto status = std::make_shared<std::optional<Status>>();
    GetGateway(0).ListDisks().front()->WriteZeroes(
        kDiskSize, kLargeDiskSize - kDiskSize,
        [status](const Status& result) { *status = result; });
    simulation_.RunUntil([&] { return status->has_value(); }, 10s);
    PETAL_RETURN_IF_ERROR(status->value_or(absl::DeadlineExceededError("the trim is unanswered")));
    // Its watermark acknowledges the trims, so a replay of the tail cannot replace a merge.
    return RunRequest({RequestKind::kWrite, kMiB + kBlockSize, 2 * kStripeSize});
  }

  void CheckContent() {
    ASSERT_OK(ReadEachCopy());
    ASSERT_OK(ReadEachCopy(0, "disk@old"));
  }
};

TEST_F(LargeTrimTest, MergeUnderASealEndsWithinSeconds) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(TrimDisk());
  left_->Kill();
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  right_->Start();
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 5s));
  EXPECT_TRUE(HasReached("repair.merge"));
  CheckContent();
}

TEST_F(LargeTrimTest, DeferredMergeEndsWithinSeconds) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(TrimDisk());
  left_->Kill();
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge_deferred"));
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).IsComplete(); }, 2s));
  CheckContent();
}

TEST_F(LargeTrimTest, ScrubOfASpareEndsInOneRequest) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(TrimDisk());
  const pb::ScrubResult result = cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub();
  EXPECT_NE(result.verified_bytes(), 0);
  for (const pb::ScrubCursor& cursor : result.cursors()) EXPECT_EQ(cursor.next_block(), 0);
}

TEST_F(LargeTrimTest, ReplicaThatWasTrimmedDuringItsSyncIsCopiedWithinSeconds) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteDisk());
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  ASSERT_OK(TrimDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  left_->Kill();
  left_->Wipe();
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadDisk(0, "disk@old"));
}

}  // namespace
}  // namespace petal
