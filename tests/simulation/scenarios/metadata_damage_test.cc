#include <gmock/gmock.h>

#include "blockstore/device_format.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Every superblock, commit block and log block of both running servers is damaged.
class MetadataDamageTest : public MirrorScenarioWithServers<2> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    for (int count = 0; count < 4; ++count) ASSERT_OK(WriteDisk());
    for (const StorageNode* node : {left_, right_}) {
      for (uint64_t location = 0; location < blockstore::kFirstLogLocation + 32; ++location) {
        node->GetDrives().front()->FlipBit(location * kBlockSize + 200);
      }
    }
  }

  void CheckAfterPowerLoss() {
    for (StorageNode* node : {left_, right_}) node->PowerOff();
    ASSERT_OK(ReadEachCopy());
  }
};

TEST_F(MetadataDamageTest, BackgroundScrubRepairsAndReportsIt) {
  simulation_.RunFor(70s);
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              testing::Contains(testing::HasSubstr("checksum error")));
  CheckAfterPowerLoss();
}

TEST_F(MetadataDamageTest, DiskScrubRepairsIt) {
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  CheckAfterPowerLoss();
}

}  // namespace
}  // namespace petal
