// A third copy is fetched from both of the others.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Only segment 0 has data, and storage-0 is about to copy it.
class RepairSourceTest : public MirrorScenario {
 protected:
  RepairSourceTest()
      : MirrorScenario({.storage_count = 3, .storage = {.repair_batch_records = 1}},
                       /*slot_count=*/6) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kStripeSize, kDiskSize - kStripeSize}));
    ASSERT_OK(cluster_.CallAdmin("set_disk", "name: 'disk' copy_count: 3"));
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(TakeOffline(GetStorage(0)));
    GetStorage(0).Wipe();
    GetStorage(0).Start();
  }

  uint64_t GetReadBytes(size_t index) {
    return GetStorage(index).GetDrives().front()->GetCounters().read_bytes;
  }

  Status ReadNewCopy() {
    PETAL_RETURN_IF_ERROR(TakeOffline(GetStorage(1)));
    PETAL_RETURN_IF_ERROR(TakeOffline(GetStorage(2)));
    return ReadDisk();
  }
};

TEST_F(RepairSourceTest, BothCurrentReplicasSendAPartOfOneSegment) {
  const std::array old_bytes = {GetReadBytes(1), GetReadBytes(2)};
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_GT(GetReadBytes(1) - old_bytes[0], kStripeSize / 4);
  EXPECT_GT(GetReadBytes(2) - old_bytes[1], kStripeSize / 4);
  ASSERT_OK(ReadNewCopy());
}

TEST_F(RepairSourceTest, CopyEndsIfOneSourceFails) {
  ASSERT_OK(cluster_.WaitForMark("repair.second_source"));
  GetStorage(1).PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(10s);
  ASSERT_EQ(GetState(GetStorage(1)), "offline");
  ASSERT_EQ(CountReplicas("current"), 2U);
  ASSERT_OK(ReadNewCopy());
}

}  // namespace
}  // namespace petal
