// Expected failures of the witnesses of `metadata recover`. Each test fails once its bug is fixed.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class WitnessBugTest : public RecoveryScenario {
 protected:
  WitnessBugTest() : RecoveryScenario({.storage_count = 2}, /*slot_count=*/2) {}

  // Bypasses the History, which would fail the test for old data. Returns no bytes if the read
  // fails or waits.
  std::vector<uint8_t> ReadFirstBlock() {
    const auto disks = GetGateway(0).ListDisks();
    if (disks.empty()) return {};
    const auto block = std::make_shared<std::vector<uint8_t>>(kBlockSize);
    const auto is_read = std::make_shared<bool>(false);
    disks.front()->Read(0, *block,
                        [block, is_read](const Status& status) { *is_read = status.ok(); });
    return simulation_.RunUntil([&] { return *is_read; }, 30s) ? *block : std::vector<uint8_t>();
  }
};

TEST_F(WitnessBugTest, KnownBugRecoveryServesAnOldImageOfADetachedDisk) {
  const std::string attachment = "name: 'disk' gateway: 'gateway-0'";
  const std::vector<uint8_t> old_block = ReadFirstBlock();
  ASSERT_EQ(old_block.size(), kBlockSize);
  const StorageNode::Image image = GetStorage(0).SaveImage();
  GetStorage(1).Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_NE(ReadFirstBlock(), old_block);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", attachment));
  simulation_.RunFor(1s);
  DestroyMetadata();
  GetStorage(0).PowerOff();
  GetStorage(0).RestoreImage(image);
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attachment));
  const bool has_old_data = ReadFirstBlock() == old_block;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_old_data), "has_old_data");
}

}  // namespace
}  // namespace petal
