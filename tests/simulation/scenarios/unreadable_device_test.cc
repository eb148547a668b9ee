#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The device of left_ accepts writes, and fails every read.
class UnreadableDeviceTest : public MirrorScenarioWithServers<3> {
 protected:
  void SetReadErrorProbability(double probability) {
    left_->GetDrives().front()->GetOptions().read_error_probability = probability;
  }
};

TEST_F(UnreadableDeviceTest, CountsAsNoCopyUntilItsReadsSucceedAgain) {
  SetReadErrorProbability(1);
  simulation_.RunFor(70s);
  ASSERT_EQ(GetState(*left_), "offline");
  ASSERT_OK(WriteDisk());
  SetReadErrorProbability(0);
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(UnreadableDeviceTest, ScrubDoesNotReportItsBlocksAsRestored) {
  SetReadErrorProbability(1);
  EXPECT_GT(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().unrestored_block_count(), 0);
}

}  // namespace
}  // namespace petal
