#include <string>

#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

using testing::ElementsAre;

class LostStorageTest : public Scenario {
 protected:
  struct InterceptedPromise {
    TestNode* acceptor = nullptr;
    TestNode* candidate = nullptr;
    std::string message;
  };

  // Runs until a promise is sent, and returns it instead of delivering it.
  InterceptedPromise InterceptPromise() {
    InterceptedPromise promise;
    group_->is_message_dropped = [&](TestNode& from, TestNode& to, const Message& message) {
      if (message.has_promise()) promise = {&from, &to, message.SerializeAsString()};
      return message.has_promise();
    };
    PETAL_CHECK(WaitUntil([&] { return promise.acceptor != nullptr; }));
    group_->is_message_dropped = nullptr;
    return promise;
  }

  // Commits "x" on the leader and follower 0 only, and leaves follower 1 crashed.
  void CommitWithoutSecondFollower() {
    GetFollower(1).Crash();
    ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  }

  void ExpectNoLeader() {
    EXPECT_FALSE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  }

  void ExpectRecoveryOfCommand() {
    ASSERT_TRUE(WaitForConvergence());
    ASSERT_TRUE(Propose(*group_->FindLeader(), "y").ok());
    EXPECT_THAT(group_->FindLeader()->state_machine->GetCommands(), ElementsAre("x", "y"));
  }
};

TEST_F(LostStorageTest, OrdinaryRestartNeedsOnlyAQuorum) {
  StartGroup(3);
  CommitWithoutSecondFollower();
  const uint64_t member_id = GetMemberId(GetFollower(0));
  for (TestNode& node : group_->nodes) node.Crash();
  GetFollower(0).Start();
  GetFollower(1).Start();
  ExpectRecoveryOfCommand();
  EXPECT_EQ(GetMemberId(GetFollower(0)), member_id);
}

TEST_F(LostStorageTest, WipedMemberRejoinsWithoutAChangeOfLeadership) {
  StartGroup(3);
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  const uint64_t leadership_count = GetLeader().state_machine->GetLeadershipCount();
  const uint64_t member_id = GetMemberId(GetFollower(0));
  GetFollower(0).RestartFrom({});
  ExpectRecoveryOfCommand();
  EXPECT_NE(GetMemberId(GetFollower(0)), member_id);
  EXPECT_EQ(GetLeader().state_machine->GetLeadershipCount(), leadership_count);
  GetFollower(1).Crash();
  EXPECT_TRUE(Propose(GetLeader(), "z").ok());
}

TEST_F(LostStorageTest, WipedMemberDoesNotElectAStaleOne) {
  StartGroup(3);
  CommitWithoutSecondFollower();
  GetLeader().Crash();
  GetFollower(0).RestartFrom({});
  GetFollower(1).Start();
  ExpectNoLeader();
  GetLeader().Start();
  ExpectRecoveryOfCommand();
}

TEST_F(LostStorageTest, ImageOfAnEarlierBootIsDetectedAfterAPowerLoss) {
  StartGroup(3);
  const uint64_t member_id = GetMemberId(GetFollower(0));
  const StorageImage image = GetFollower(0).storage.CopyImage();
  GetFollower(0).Crash();
  GetFollower(0).Start();
  ASSERT_TRUE(WaitForConvergence());
  CommitWithoutSecondFollower();
  for (TestNode& node : group_->nodes) node.Crash();
  // Restarts without a quorum must not advance the boot count past the recorded one.
  GetFollower(0).RestartFrom(image);
  for (int index = 0; index < 3; ++index) {
    RunFor(1s);
    GetFollower(0).RestartFrom(GetFollower(0).storage.CopyImage());
  }
  GetFollower(1).Start();
  ExpectNoLeader();
  GetLeader().Start();
  ExpectRecoveryOfCommand();
  EXPECT_NE(GetMemberId(GetFollower(0)), member_id);
}

TEST_F(LostStorageTest, ImageOfTheSameBootWaitsForASlowPeer) {
  StartGroup(3);
  const uint64_t member_id = GetMemberId(GetFollower(0));
  const StorageImage image = GetFollower(0).storage.CopyImage();
  CommitWithoutSecondFollower();
  GetLeader().process.Pause();
  GetFollower(1).Start();
  GetFollower(0).RestartFrom(image);
  EXPECT_FALSE(WaitUntil([&] { return GetFollower(0).IsVoter(); }, 250ms));
  GetLeader().process.Resume();
  ExpectRecoveryOfCommand();
  EXPECT_NE(GetMemberId(GetFollower(0)), member_id);
}

TEST_F(LostStorageTest, LeaderRegainsAVoteThatNoPeerRecorded) {
  StartGroup(3);
  const StorageImage image = GetLeader().storage.CopyImage();
  CommitWithoutSecondFollower();
  GetLeader().Crash();
  // Follower 0, the only one left with the command, answers probes but takes no part in phase 1.
  group_->is_message_dropped = [&](const TestNode& from, const TestNode&, const Message& message) {
    return &from == &GetFollower(0) && !message.has_probe_reply();
  };
  GetFollower(1).Start();
  GetLeader().RestartFrom(image);
  ExpectRecoveryOfCommand();
  EXPECT_EQ(GetCoverageCounts()["paxos.old_image_detected"], 0);
}

TEST_F(LostStorageTest, RestartDoesNotWaitForSlotsThatAWipedPeerReported) {
  StartGroup(5);
  TestNode& restarted = GetFollower(0);
  GetFollower(1).Crash();
  restarted.Crash();
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  // Only the leader knows that the command is chosen, and the restarted member hears only that.
  group_->is_message_dropped = [&](const TestNode& from, const TestNode&, const Message& message) {
    return &from != &restarted && !(&from == &GetLeader() && message.has_probe_reply());
  };
  restarted.Start();
  RunFor(10ms);
  GetLeader().RestartFrom({});
  HealNetwork();
  ExpectRecoveryOfCommand();
}

// A promise is in flight to a candidate when its acceptor is wiped. The old leader, which knows
// nothing of the candidate, must not commit with the acceptor that forgot that promise.
TEST_F(LostStorageTest, EarlierPromiseOfAWipedAcceptorCannotOverturnACommit) {
  StartGroup(3);
  GetLeader().process.Pause();
  Isolate(GetLeader());
  const auto [acceptor, candidate, promise] = InterceptPromise();
  candidate->process.Pause();
  Isolate(*candidate);
  acceptor->RestartFrom({});
  GetLeader().process.Resume();
  EXPECT_EQ(Propose(GetLeader(), "overturned").code(), StatusCode::kUnavailable);

  Isolate(GetLeader());
  group_->Deliver(*candidate, promise, 0s);
  candidate->process.Resume();
  ExpectNoLeader();
  EXPECT_FALSE(acceptor->IsVoter());
  HealNetwork();
  EXPECT_TRUE(WaitForConvergence());
}

TEST_F(LostStorageTest, PromiseOfAnEarlierBootIsNotCounted) {
  StartGroup(3);
  GetLeader().Crash(CrashKind::kKill);
  const auto [acceptor, candidate, promise] = InterceptPromise();
  group_->is_message_dropped = [](const TestNode&, const TestNode&, const Message& message) {
    return message.has_promise() || message.has_pre_vote();
  };
  acceptor->RestartFrom(acceptor->storage.CopyImage());
  RunFor(100ms);
  ASSERT_TRUE(acceptor->IsVoter());
  group_->Deliver(*candidate, promise, 0s);
  ExpectNoLeader();
}

}  // namespace
}  // namespace petal::paxos
