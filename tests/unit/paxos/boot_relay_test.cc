#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

// Three of five members run, and followers 0 and 1 reach each other only through the leader.
class BootRelayTest : public Scenario {
 protected:
  void SetUp() override {
    StartGroup(5);
    GetFollower(2).Crash();
    GetFollower(3).Crash();
    group_->is_link_down = [this](const TestNode& from, const TestNode& to) {
      return &from != &GetLeader() && &to != &GetLeader();
    };
  }
};

TEST_F(BootRelayTest, RestartedMemberVotesWithoutADirectQuorum) {
  GetFollower(0).Crash();
  RunFor(2s);
  GetFollower(0).Start();
  ASSERT_TRUE(WaitUntil([&] { return GetLeader().IsLeader(); }));
  EXPECT_TRUE(Propose(GetLeader(), "x").ok());
}

TEST_F(BootRelayTest, OldImageDoesNotVote) {
  const StorageImage image = GetFollower(0).storage.CopyImage();
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  RunFor(1s);
  GetFollower(0).RestartFrom(image);
  EXPECT_FALSE(WaitUntil([&] { return GetFollower(0).IsVoter(); }));
}

}  // namespace
}  // namespace petal::paxos
