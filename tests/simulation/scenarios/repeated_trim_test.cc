// A trim reaches one replica, and its owner ends before the other replica is bypassed.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class RepeatedTrimTest : public MirrorScenarioWithServers<3> {
 protected:
  static constexpr DiskRequest kTrim{RequestKind::kWriteZeroes};

  // Kills every process, and starts all but `right_`.
  void RestartWithoutRightServer() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
    network_.Heal();
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != right_) node->Start();
    }
    simulation_.RunFor(5s);
  }

  // Repeats the trim, and reads the disk after the loss of `left_` and the return of `right_`.
  void ExpectTrimToSurvive(size_t gateway_index) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(gateway_index), "disk", kTrim));
    EXPECT_FALSE(HasReached("client.skip_zero_of_hole"));
    simulation_.RunFor(15s);
    left_->PowerOff();
    right_->Start();
    ASSERT_OK(ReadDisk(gateway_index));
  }
};

TEST_F(RepeatedTrimTest, HasTwoCopiesAfterARestartOfAllProcesses) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kTrim));
  RestartWithoutRightServer();
  ExpectTrimToSurvive(0);
}

TEST_F(RepeatedTrimTest, SpareCopiesAfterARestartOfAllProcesses) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kTrim));
  RestartWithoutRightServer();
  simulation_.RunFor(5s);
  EXPECT_EQ(CountReplicas("current"), 2);
}

TEST_F(RepeatedTrimTest, HasTwoCopiesAfterAForcedAttach) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kTrim));
  right_->Pause();
  ASSERT_OK(ForceTakeover());
  simulation_.RunFor(5s);
  right_->Kill();
  ExpectTrimToSurvive(1);
}

// The survivor has no trace of the write, and the absent replica has lost the older content.
TEST_F(RepeatedTrimTest, ReplacesAWriteThatOnlyTheAbsentReplicaHas) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(RunRequest(kTrim));
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  network_.ResetConnections(GetGateway(0).GetName());
  RestartWithoutRightServer();
  ExpectTrimToSurvive(0);
}

// A segment's first trim in a generation is sent in any case, so here a write precedes it.
TEST_F(RepeatedTrimTest, HasTwoCopiesAfterAWriteOfTheNewOwner) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(RunRequest(kTrim));
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  network_.ResetConnections(GetGateway(0).GetName());
  RestartWithoutRightServer();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ExpectTrimToSurvive(0);
}

}  // namespace
}  // namespace petal
