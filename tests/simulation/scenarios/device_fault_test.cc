#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using BitRotTest = MirrorScenarioWithServers<2>;

TEST_F(BitRotTest, ReadRepairsTheDamagedCopy) {
  CorruptFirstBlock(*right_);
  for (int count = 0; count < 4; ++count) ASSERT_OK(RunRequest(kReadFirstBlock));
  simulation_.RunFor(1s);
  ASSERT_TRUE(HasReached("repair.restore"));
  left_->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(BitRotTest, ReadWithoutAnIntactCopyFailsUntilTheBlockIsWritten) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*left_);
  CorruptFirstBlock(*right_);
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

// storage-0 has the smaller drive. The disk "filler" is larger than it.
class FullDeviceTest : public MirrorScenario {
 protected:
  static constexpr uint64_t kFillerSize = 8 * kMiB;

  FullDeviceTest() : MirrorScenario({.storage_count = 2, .first_drive_size = 8 * kMiB}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'filler' slot_count: 2 size_bytes: {}", kFillerSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'filler' gateway: 'gateway-0'"));
  }

  Status RunFillerRequest(const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(0), "filler", request);
  }
};

TEST_F(FullDeviceTest, SyncAndDeviceReplacementFinishPastTheSoftLimit) {
  Status status;
  for (uint64_t offset = 0; status.ok(); offset += 16 * kBlockSize) {
    status = RunFillerRequest({RequestKind::kWrite, offset, 16 * kBlockSize});
  }
  ASSERT_EQ(status.code(), StatusCode::kResourceExhausted);
  ASSERT_OK(TakeOffline(GetStorage(0)));
  ASSERT_OK(WriteDisk());
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_TRUE(HasReached("repair.delta"));

  GetStorage(0).Kill();
  GetStorage(0).Wipe();
  ASSERT_OK(ReadEachCopy());
}

}  // namespace
}  // namespace petal
