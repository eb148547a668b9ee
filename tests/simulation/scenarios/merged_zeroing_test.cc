#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The stores take a second to free the records of a deleted snapshot, and reach kOffset last.
class MergedZeroingTest : public MirrorScenario {
 protected:
  static constexpr uint64_t kPageDistance = 64 * kMiB;
  static constexpr uint64_t kOffset = 1000 * kPageDistance;
  static constexpr DiskRequest kWrite{RequestKind::kWrite, kOffset};
  static constexpr DiskRequest kZero{RequestKind::kWriteZeroes, kOffset};
  static constexpr DiskRequest kRead{RequestKind::kRead, kOffset};

  MergedZeroingTest()
      : MirrorScenario({.storage_count = 3, .block_store = {.collection_slice_size = 1}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(
        cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", 2 * kOffset)));
    for (uint64_t offset = 0; offset <= kOffset; offset += kPageDistance) {
      ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
    }
  }
};

TEST_F(MergedZeroingTest, HidesAnOldSnapshotAfterANewerOneIsDeleted) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(RunRequest(kZero));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'second'"));
  ASSERT_OK(RunRequest(kWrite));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kZero));
  // Its watermark acknowledges the zeroing, so a replay of the tail cannot replace the merge.
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'second'"));
  left_->Kill();
  right_->Start();
  ASSERT_OK(RunRequest(kRead));
  EXPECT_TRUE(HasReached("repair.merge"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk@first", kRead));
}

}  // namespace
}  // namespace petal
