#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

using testing::ElementsAre;

// The leader and follower 0 acknowledge "x". Follower 0 then starts from an older image together
// with follower 1, while the former leader, the only witness of "x", is down.
class ForkedLogTest : public Scenario {
 protected:
  void SetUp() override {
    StartGroup(3);
    GetFollower(1).Crash();
    const StorageImage image = GetFollower(0).storage.CopyImage();
    ASSERT_TRUE(Propose(GetLeader(), "x").ok());
    RunFor(1s);
    GetLeader().Crash();
    GetFollower(0).storage.ClearHostMemory();
    GetFollower(0).RestartFrom(image);
    GetFollower(1).Start();
    ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  }
};

TEST_F(ForkedLogTest, OldImageWithoutAWitnessLeavesTheLogUnproven) {
  RunFor(5s);
  EXPECT_FALSE(GetFollower(0).log->IsProven());
  EXPECT_FALSE(GetFollower(1).log->IsProven());
}

TEST_F(ForkedLogTest, EmptyReplacementOfTheWitnessProvesNothing) {
  GetLeader().RestartFrom({});
  ASSERT_TRUE(WaitUntil([&] { return GetLeader().IsVoter(); }));
  for (TestNode& node : group_->nodes) node.RestartFrom(node.storage.CopyImage());
  RunFor(5s);
  ASSERT_NE(group_->FindLeader(), nullptr);
  EXPECT_FALSE(group_->FindLeader()->log->IsProven());
}

TEST_F(ForkedLogTest, WitnessThatReturnsKeepsItsLogUnmixed) {
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(Propose(*group_->FindLeader(), "y").ok());
  group_->history.violations.clear();
  GetLeader().Start();
  RunFor(5s);
  EXPECT_THAT(GetLeader().state_machine->GetCommands(), ElementsAre("x"));
  EXPECT_FALSE(GetLeader().IsVoter());
  EXPECT_GT(GetCoverageCounts()["paxos.forked_log"], 0);
}

}  // namespace
}  // namespace petal::paxos
