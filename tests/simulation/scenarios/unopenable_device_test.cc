// Metadata damage that parity cannot repair is an ordinary device failure.

#include "blockstore/device_format.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

enum class Damage { kTwoLogBlocks, kLogBlockAndParity, kCommitBlocks, kSuperblocks };

std::vector<uint64_t> ListDamagedLocations(Damage damage, const SimulatedDrive& drive) {
  const auto superblock = LoadStruct<blockstore::Superblock>(*drive.CopyImage().at(0));
  switch (damage) {
    case Damage::kTwoLogBlocks:
      return {superblock.GetLogLocation(0), superblock.GetLogLocation(superblock.parity_stride)};
    case Damage::kLogBlockAndParity:
      return {superblock.GetLogLocation(0), superblock.block_count,
              superblock.spare_parity_locations[0]};
    case Damage::kCommitBlocks:
      return {2, 3, 4, 5};
    case Damage::kSuperblocks:
      return {0, 1};
  }
  return {};
}

class UnopenableDeviceTest : public MirrorScenario, public ::testing::WithParamInterface<Damage> {
 protected:
  UnopenableDeviceTest()
      : MirrorScenario({.storage_count = 3, .min_drive_count = 2, .max_drive_count = 2}) {}

  // Restarts left_ without the drive of its replicas, while a write is in flight.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(CreateSnapshot("first"));
    for (uint64_t block = 0; block < 250; ++block) {
      ASSERT_OK(RunRequest({RequestKind::kWrite, block * kBlockSize}));
    }
    drive_ = left_->GetDrives()[left_->GetStores().front()->ListReplicas().empty() ? 1 : 0];
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock));
    left_->PowerOff();
    left_->MarkDamaged();
    for (const uint64_t location : ListDamagedLocations(GetParam(), *drive_)) {
      drive_->FlipBit(location * kBlockSize + 200 + location % 64);
    }
    left_->Start();
    ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize, kStripeSize}));
    simulation_.RunFor(1s);
    ASSERT_EQ(left_->GetStores().size(), 1);
    ASSERT_OK(ReadDisk());
  }

  void ReadWithoutTheSurvivor() {
    right_->PowerOff();
    ASSERT_OK(ReadDisk());
    ASSERT_OK(ReadDisk(0, "disk@first"));
  }

  SimulatedDrive* drive_ = nullptr;
};

TEST_P(UnopenableDeviceTest, IsRemirroredWithoutAnOperator) {
  simulation_.RunFor(11min);
  ASSERT_EQ(cluster_.CallAdmin("get_status").value().status().health(), "ok");
  ReadWithoutTheSurvivor();
}

TEST_P(UnopenableDeviceTest, IsRefilledAfterAFormat) {
  left_->Kill();
  drive_->Wipe();
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ReadWithoutTheSurvivor();
}

INSTANTIATE_TEST_SUITE_P(Kinds, UnopenableDeviceTest,
                         ::testing::Values(Damage::kTwoLogBlocks, Damage::kLogBlockAndParity,
                                           Damage::kCommitBlocks, Damage::kSuperblocks));

}  // namespace
}  // namespace petal
