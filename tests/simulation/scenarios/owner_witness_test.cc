// What an owner knows to be acknowledged reveals a rollback, also after that owner has gone.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr char kAttachment[] = "name: 'disk' gateway: 'gateway-0'";

// Both servers are stopped, and the drive of right_ lacks the last write. No heartbeat saw that.
class OwnerWitnessTest : public MirrorScenarioWithServers<2> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    const StorageNode::Image image = right_->SaveImage();
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    left_->PowerOff();
    right_->PowerOff();
    right_->RestoreImage(image);
  }

  void ExpectReadsToWaitForTheIntactServer(size_t gateway_index) {
    EXPECT_EQ(ReadDisk(gateway_index).code(), StatusCode::kDeadlineExceeded);
    EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
    EXPECT_EQ(cluster_.CallAdmin("get_status")->status().health(), "unavailable");
    ASSERT_OK(ReadEachCopy(gateway_index));
  }
};

TEST_F(OwnerWitnessTest, RevealedRollbackIsNotAcceptedAfterDetachAndAttach) {
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, RevealedRollbackOutlivesTheOwnerAndTheLeader) {
  right_->Start();
  simulation_.RunFor(10s);
  CrashOwner();
  MetadataNode& leader = *cluster_.FindLeader();
  leader.Kill();
  leader.Start();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true").IgnoreError();
  ExpectReadsToWaitForTheIntactServer(1);
}

TEST_F(OwnerWitnessTest, OwnerThatDetachesBeforeTheServerReturnsRevealsTheRollback) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  right_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, RestartedGatewayRevealsTheRollback) {
  GetGateway(0).Kill();
  right_->Start();
  simulation_.RunFor(10s);
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, OperatorCanAcceptARevealedRollback) {
  GetGateway(0).Kill();
  right_->Start();
  simulation_.RunFor(10s);
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  cluster_.CallAdmin("detach_disk", kAttachment).IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

class MissingWitnessTest : public OwnerWitnessTest {
 protected:
  void TearDown() override {}
};

TEST_F(MissingWitnessTest, KnownBugRollbackIsAcceptedIfTheMachineOfTheOwnerFailsToo) {
  CrashOwner();
  right_->Start();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadEachCopy());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster_.CheckSafety(), absl::OkStatus()), "not linearizable");
}

}  // namespace
}  // namespace petal
