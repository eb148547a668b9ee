#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

class WriteBacklogTest : public Scenario {
 protected:
  WriteBacklogTest()
      : Scenario({.storage_count = 2, .block_store = {.max_pending_bytes = 16 * kKiB}},
                 /*slot_count=*/8) {}
};

// With two servers, a slow device is not bypassed.
TEST_F(WriteBacklogTest, NewWritesDoNotStarveOneThatFoundTheDeviceBusy) {
  GetStorage(0).GetDrives().front()->GetOptions().max_latency = 50ms;
  // This load writes only to the first stripe, and always has more than the device accepts.
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/32, kBlockSize, 256 * kKiB);
  ClosedLoop light_load(simulation_, cluster_, "disk", /*depth=*/2, kBlockSize, kDiskSize);
  simulation_.RunFor(20s);
  ASSERT_OK(load.Stop());
  ASSERT_OK(light_load.Stop());
  EXPECT_TRUE(HasReached("storage.write_backlog"));
  EXPECT_LT(light_load.GetMaxLatency(), 2s);
}

}  // namespace
}  // namespace petal
