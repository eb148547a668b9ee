#include <gmock/gmock.h>

#include "blockstore/device_format.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ScatteredDamageTest : public MirrorScenario {
 protected:
  ScatteredDamageTest()
      : MirrorScenario({.storage_count = 2,
                        .drive_size = 128 * kMiB,
                        .storage = {.repair_batch_records = 1}}) {}

  void ReplaceRightDevice() {
    right_->Kill();
    right_->Wipe();
    right_->Start();
  }

  // Of segment 0 on right_.
  size_t CountDamagedRanges() const {
    if (right_->GetStores().empty()) return 0;
    return right_->GetStores().front()->ListDamagedBlocks({.disk = 1, .index = 0}).size();
  }
};

// Beyond 4,096 ranges, a replica tracks its damage in groups, which include blocks still to be
// copied.
TEST_F(ScatteredDamageTest, CopyFromASourceThatRecoversForgetsNoDamagedBlock) {
  constexpr uint64_t kSize = 192 * kMiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  for (uint64_t offset = 0; offset < kSize; offset += 2 * kBlockSize) {
    if (offset / kStripeSize % 2 != 0) continue;
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
  }
  SimulatedDrive& drive = *left_->GetDrives().front();
  const DriveImage image = drive.CopyImage();
  const blockstore::Superblock superblock = *blockstore::DecodeSuperblock(*image.at(0));
  // The blocks lie in the order of their writes.
  const auto flip_blocks = [&](uint64_t begin, uint64_t end) {
    for (uint64_t index = begin; index < end; ++index)
      drive.FlipBit((superblock.GetFirstDataLocation() + index) * kBlockSize);
  };
  flip_blocks(1000, 12000);
  ReplaceRightDevice();
  for (int count = 0; CountDamagedRanges() < 4300; ++count, simulation_.RunFor(1ms)) {
    ASSERT_LT(count, 100000);
  }
  flip_blocks(1000, 5400);
  simulation_.RunFor(10s);
  flip_blocks(5400, 12000);
  simulation_.RunFor(70s);
  EXPECT_EQ(GetState(*right_), "current");
  EXPECT_EQ(CountDamagedRanges(), 0);
}

TEST_F(ScatteredDamageTest, DamageThatACopyFindsCountsOnlyAgainstItsSource) {
  CorruptFirstBlock(*left_);
  ReplaceRightDevice();
  simulation_.RunFor(10s);
  const auto has_errors = [](const StorageNode& node) {
    return testing::Contains(
        testing::AllOf(testing::HasSubstr("checksum error"), testing::HasSubstr(node.GetName())));
  };
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  EXPECT_THAT(status.problems(), has_errors(*left_));
  EXPECT_THAT(status.problems(), testing::Not(has_errors(*right_)));
}

}  // namespace
}  // namespace petal
