#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

class ChangeLogTest : public Scenario {
 protected:
  ChangeLogTest() : Scenario({.storage_count = 2, .drive_size = 16 * kMiB}) {}
};

TEST_F(ChangeLogTest, FastWritesDoNotFillASmallDeviceBetweenSweeps) {
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/64, kBlockSize, kDiskSize);
  simulation_.RunFor(1500ms);
  ASSERT_OK(load.Stop());
  EXPECT_TRUE(HasReached("storage.change_log_overflow"));
  EXPECT_FALSE(HasReached("storage.out_of_space"));
  EXPECT_LT(load.GetMaxLatency(), 100ms);
}

}  // namespace
}  // namespace petal
