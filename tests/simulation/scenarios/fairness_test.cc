#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

class FairnessTest : public Scenario, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(FairnessTest, QueuedRequestsSurviveSealsCrashesAndSnapshots) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'light' slot_count: 4 size_bytes: 1048576"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'light' gateway: 'gateway-0'"));
  const uint64_t length = GetParam();
  ClosedLoop heavy(simulation_, cluster_, "disk", length == kBlockSize ? 64 : 8, length, kDiskSize);
  ClosedLoop light(simulation_, cluster_, "light", 1, kBlockSize, kMiB);
  const auto wait_for_queueing = [&] {
    return cluster_.WaitForMark("storage.queue_heavy_disk", 1s);
  };
  ASSERT_OK(wait_for_queueing());
  GetStorage(0).PowerOff();
  ASSERT_OK(wait_for_queueing());
  ASSERT_OK(CreateSnapshot("cut"));
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitForMark("storage.skip_writes"));
  ASSERT_OK(wait_for_queueing());
  GetStorage(2).GetServer()->HandOver([] {});
  simulation_.RunFor(100ms);
  ASSERT_OK(heavy.Stop());
  ASSERT_OK(light.Stop());
  EXPECT_EQ(HasReached("client.split_heavy_request"), length > kBlockSize);
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadDisk(0, "disk@cut"));
}

INSTANTIATE_TEST_SUITE_P(RequestLengths, FairnessTest, ::testing::Values(kBlockSize, 128 * kKiB));

}  // namespace
}  // namespace petal
