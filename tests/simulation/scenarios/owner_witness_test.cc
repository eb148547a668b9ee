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
    ASSERT_OK(WriteAfterImage());
    left_->PowerOff();
    right_->PowerOff();
    right_->RestoreImage(image);
  }

  virtual Status WriteAfterImage() { return RunRequest(kWriteFirstBlock); }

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
  // It takes effect, although no store confirms it.
  ASSERT_FALSE(cluster_.CallAdmin("detach_disk", kAttachment, 50ms).ok());
  ASSERT_TRUE(GetGateway(0).ListDisks().empty());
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

TEST_F(OwnerWitnessTest, GatewayThatRestartsAfterTwoChangesOfOwnerRevealsTheRollback) {
  GetGateway(0).Kill();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true").IgnoreError();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(5s);
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  right_->Start();
  ExpectReadsToWaitForTheIntactServer(1);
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

// right_ has taken over without a witness, and left_ has returned with a watermark that it lacks.
class ReturningWitnessTest : public OwnerWitnessTest {
 protected:
  Status WriteAfterImage() override {
    PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock));
    return RunRequest(kWriteFirstBlock);
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OwnerWitnessTest::SetUp());
    CrashOwner();
    right_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
    left_->Start();
    simulation_.RunFor(30s);
    ASSERT_EQ(GetState(*left_), "offline");
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    ASSERT_EQ(
        std::ranges::count(status.problem_details(), "writes_missing", &pb::ProblemInfo::kind), 1);
  }
};

TEST_F(ReturningWitnessTest, OperatorCanRestoreItsWrites) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  simulation_.RunFor(1s);
  right_->Kill();
  simulation_.RunFor(1s);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(ReturningWitnessTest, OperatorCanDiscardItsWrites) {
  left_->Kill();
  left_->Wipe();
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
