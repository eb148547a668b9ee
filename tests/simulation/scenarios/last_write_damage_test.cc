#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The last write before a power loss is damaged on one server, and its owner is gone.
class LastWriteDamageTest : public MirrorScenarioWithServers<2> {
 protected:
  void WriteAndRestartWithDamage() {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    RestartWithDamage();
  }

  void RestartWithDamage() {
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

// The write takes effect while its peer is away, so the peer's older version is replaced.
TEST_F(LastWriteDamageTest, KnownBugDamagedUnacknowledgedWriteReplacesTheLatePeersBlock) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  RestartWithDamage();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  const StatusCode code = RunRequest(kReadFirstBlock).code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "DATA_LOSS");
}

}  // namespace
}  // namespace petal
