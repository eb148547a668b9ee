// A spare loses an index leaf that holds only fills, which lie below the clone's later writes.

#include "simulation/checker/stored_leaves.h"
#include "simulation/scenarios/clone_scenario.h"

namespace petal {
namespace {

// The parent has data at the start of each stripe, and the clone in the rest, above a snapshot. The
// parameter is the length of the change logs.
class CloneLostLeafTest : public CloneTest, public ::testing::WithParamInterface<size_t> {
 protected:
  CloneLostLeafTest()
      : CloneTest({.storage_count = 6,
                   .storage = {.max_change_count = GetParam(),
                               .repair_batch_records = 4,
                               .memory_budget = std::make_shared<MemoryBudget>(kTiB, 1)},
                   .block_store = {.max_leaf_bytes = 200}}) {}

  Status PrepareImage() override {
    for (uint64_t offset = 0; offset < kDiskSize; offset += kStripeSize) {
      PETAL_RETURN_IF_ERROR(
          RunRequest({RequestKind::kWriteZeroes, offset + kFillSize, kStripeSize - kFillSize}));
    }
    return absl::OkStatus();
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(CloneTest::SetUp());
    ASSERT_OK(CreateAttachedSnapshot("empty"));
    for (uint64_t offset = 0; offset < kDiskSize; offset += kStripeSize)
      ASSERT_OK(Send({RequestKind::kWrite, offset + kFillSize, kStripeSize - kFillSize}));
    // It advances the watermarks.
    ASSERT_OK(Send({RequestKind::kWrite, kDiskSize - kStripeSize - kBlockSize}));
    ASSERT_OK(Send({RequestKind::kWrite, kDiskSize - kBlockSize}));
    homes_[0]->Kill();
    ASSERT_OK(Flatten());
    simulation_.RunFor(6s);
    spare_ = ListCloneServers("spare").at(0);
  }

  // Destroys the spare's leaves that have the third stripe of a segment.
  void DestroyLeaves() {
    SimulatedDrive& drive = *spare_->GetDrives().front();
    for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive)) {
      if (leaf.blocks.begin <= 2 * kStripeBlocks && leaf.blocks.end > 2 * kStripeBlocks)
        blockstore::DestroyLeaf(drive, leaf);
    }
  }

  void MergeFromSpare() {
    homes_[1]->Kill();
    DestroyLeaves();
    homes_[0]->Start();
    simulation_.RunFor(5s);
    EXPECT_TRUE(HasReached("repair.source_has_lost_records"));
    homes_[1]->Start();
    ASSERT_OK(ReadWithoutEachServer());
  }

  static constexpr uint64_t kFillSize = 8 * kBlockSize;
  StorageNode* spare_ = nullptr;
};

TEST_P(CloneLostLeafTest, SpareThatBecomesAHomeGetsTheLaterLayers) {
  DestroyLeaves();
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: '" + homes_[0]->GetName() + "'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_TRUE(HasReached("blockstore.leaf_lost"));
  homes_[1]->Kill();
  for (uint64_t offset = 0; offset < kDiskSize; offset += kStripeSize)
    ASSERT_OK(Send({RequestKind::kRead, offset + kFillSize, kStripeSize - kFillSize}));
  homes_[1]->Start();
  // The scrub finds the lost fills.
  simulation_.RunFor(70s);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  homes_[1]->Kill();
  ASSERT_OK(ReadExports());
}

TEST_P(CloneLostLeafTest, MergeKeepsTheLaterLayers) { MergeFromSpare(); }

TEST_P(CloneLostLeafTest, MergeFromASpareThatHasBegunToCopyKeepsTheLaterLayers) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + homes_[0]->GetName() + "'"));
  ASSERT_TRUE(simulation_.RunUntil(
      [&] {
        return !spare_->GetStores().front()->GetProgress({2, 0}).HoldsOnlyRun();
      },
      15min));
  MergeFromSpare();
}

INSTANTIATE_TEST_SUITE_P(ChangeLogLengths, CloneLostLeafTest, ::testing::Values(1, 1 << 20));

}  // namespace
}  // namespace petal
