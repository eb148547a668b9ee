#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The last write before a power loss is damaged on one server, and its owner is gone.
class LastWriteDamageTest : public MirrorScenarioWithServers<2> {
 protected:
  void WriteAndRestartWithDamage() {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    CrashOwner();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    CorruptFirstBlock(*left_, /*write=*/2);
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    left_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
  }
};

TEST_F(LastWriteDamageTest, ReadWaitsForTheLatePeerAndOtherBlocksServe) {
  ASSERT_NO_FATAL_FAILURE(WriteAndRestartWithDamage());
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(LastWriteDamageTest, SoleSurvivorFailsTheReadInsteadOfReturningOlderData) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(WriteAndRestartWithDamage());
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace petal
