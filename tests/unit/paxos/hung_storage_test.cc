#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

using HungStorageTest = Scenario;

ptrdiff_t CountVoters(const TestNode& leader) {
  return std::ranges::count_if(leader.log->ListMembers(), &MemberStatus::is_voter);
}

TEST_F(HungStorageTest, CandidateWhoseCommitHangsDoesNotPreventAnElection) {
  StartGroup(5);
  TestNode& hung = GetFollower(0);
  hung.storage.SetLatency(1h, 1h);
  bool has_campaigned = false;
  group_->is_message_dropped = [&](const TestNode& from, const TestNode&, const Message& message) {
    has_campaigned = has_campaigned || (&from == &hung && message.has_prepare());
    return &from != &hung && message.has_pre_vote();
  };
  GetLeader().Crash(CrashKind::kKill);
  ASSERT_TRUE(WaitUntil([&] { return has_campaigned; }));
  group_->is_message_dropped = nullptr;
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }, 2s));
  EXPECT_TRUE(Propose(*group_->FindLeader(), "x").ok());
}

TEST_F(HungStorageTest, LeaderWhoseCommitHangsYieldsToAHealthyMajority) {
  StartGroup(3);
  GetLeader().storage.SetLatency(1h, 1h);
  group_->is_link_down = [this](const TestNode& from, const TestNode& to) {
    return &from != &GetFollower(0) && &to != &GetFollower(0);
  };
  EXPECT_EQ(Propose(GetLeader(), "x").code(), StatusCode::kUnavailable);
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  EXPECT_TRUE(Propose(*group_->FindLeader(), "y").ok());
}

TEST_F(HungStorageTest, FollowerWhoseCommitHangsIsReportedAsNotVoting) {
  StartGroup(3);
  GetFollower(0).storage.SetLatency(30s, 30s);
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  EXPECT_TRUE(WaitUntil([&] { return CountVoters(GetLeader()) == 2; }));
  GetFollower(0).storage.SetLatency(1ms, 1ms);
  EXPECT_TRUE(WaitUntil([&] { return CountVoters(GetLeader()) == 3; }, 1min));
}

TEST_F(HungStorageTest, LeaderWhoseCommitHangsHandsOverAndIsReported) {
  StartGroup(3);
  GetLeader().storage.SetLatency(1h, 1h);
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  ASSERT_TRUE(WaitUntil([&] { return GetFollower(0).IsLeader() || GetFollower(1).IsLeader(); }));
  RunFor(1s);
  EXPECT_EQ(CountVoters(*group_->FindLeader()), 2);
}

}  // namespace
}  // namespace petal::paxos
