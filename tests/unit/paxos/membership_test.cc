#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

using BootstrapTest = Scenario;
using ReplacementTest = Scenario;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::Not;

bool HasGroup(const TestNode& node) { return !node.storage.CopyImage().snapshot.empty(); }

TEST_F(BootstrapTest, NeedsEveryMember) {
  CreateGroup(3);
  group_->nodes[0].Start();
  group_->nodes[1].Start();
  RunFor(10s);
  EXPECT_FALSE(HasGroup(group_->nodes[0]));
  group_->nodes[2].Start();
  EXPECT_LT(MeasureTimeUntil([&] { return group_->HasConverged(); }), 300ms);
}

TEST_F(BootstrapTest, SurvivesACrashOrAWipeAtAnyTime) {
  for (const std::string victims : {"a", "b", "bc", "abc"}) {
    for (Duration delay = 0ms; delay < 20ms; delay += 100us) {
      for (const bool is_wiped : {false, victims.size() == 1}) {
        CreateGroup(3);
        for (TestNode& node : group_->nodes) node.Start();
        RunFor(delay);
        for (const char address : victims) {
          TestNode& node = group_->FindNode({address});
          node.RestartFrom(is_wiped ? StorageImage() : node.storage.CopyImage());
        }
        ASSERT_TRUE(WaitForConvergence()) << victims << " after " << delay.count() << " ns";
      }
    }
  }
}

TEST_F(BootstrapTest, WipedMajorityDoesNotFoundASecondGroup) {
  StartGroup(3);
  Isolate(group_->nodes[2]);
  group_->nodes[0].RestartFrom({});
  group_->nodes[1].RestartFrom({});
  RunFor(10s);
  EXPECT_FALSE(HasGroup(group_->nodes[0]));
  HealNetwork();
  RunFor(10s);
  EXPECT_FALSE(group_->nodes[0].IsVoter());
  EXPECT_EQ(group_->FindLeader(), nullptr);
}

TEST_F(BootstrapTest, AbandonedGroupDoesNotReturn) {
  CreateGroup(3);
  TestNode& outsider = group_->AddNode({"a", "b", "c"});
  for (TestNode& node : group_->nodes) node.Start();
  group_->is_message_dropped = [&](const TestNode&, const TestNode& to, const Message& message) {
    return message.has_fetch_reply() && &to != &outsider;
  };
  RunFor(2s);
  ASSERT_TRUE(HasGroup(group_->nodes[0]));
  EXPECT_FALSE(HasGroup(outsider));
  const StorageImage abandoned_image = group_->nodes[0].storage.CopyImage();
  group_->nodes[0].RestartFrom({});
  HealNetwork();
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  EXPECT_TRUE(ReplaceMember(*group_->FindLeader(), "c", "d").ok());
  group_->nodes[2].Crash();
  ASSERT_TRUE(WaitForConvergence());
  group_->nodes[0].RestartFrom(abandoned_image);
  EXPECT_TRUE(WaitForConvergence());
}

TEST_F(BootstrapTest, NeedsEqualAddressLists) {
  CreateGroup(3);
  group_->nodes[2].options.addresses = {"a", "c"};
  for (TestNode& node : group_->nodes) node.Start();
  RunFor(10s);
  EXPECT_FALSE(HasGroup(group_->nodes[0]));
}

TEST_F(BootstrapTest, MemberOfAnotherGroupIsIgnored) {
  StartGroup(3);
  const StorageImage foreign_image = group_->nodes[2].storage.CopyImage();
  for (TestNode& node : group_->nodes) node.RestartFrom({});
  ASSERT_TRUE(WaitForConvergence());
  group_->nodes[2].RestartFrom(foreign_image);
  RunFor(5s);
  ASSERT_TRUE(Propose(*group_->FindLeader(), "x").ok());
  RunFor(5s);
  EXPECT_FALSE(group_->nodes[2].IsVoter());
  EXPECT_THAT(group_->nodes[2].state_machine->GetCommands(), ElementsAre());
}

TEST_F(BootstrapTest, StartRejectsBadOptionsAndTheStorageOfAnotherAddress) {
  StartGroup(3);
  TestNode& node = group_->nodes[0];
  node.Crash();
  const auto start_member = [&](const LogOptions& options) {
    const auto storage = node.storage.Open(node.process);
    CheckedStateMachine state_machine(group_->history);
    return ReplicatedLog::Start(node.process, *storage, node, state_machine, options).status();
  };
  node.process.Restart();
  EXPECT_EQ(start_member({"a", {}}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(start_member({"a", {"a", "b", "a"}}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(start_member({"a", {"a"}, /*heartbeat_interval=*/0s}).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(start_member({"b", {"a", "b", "c"}}).code(), StatusCode::kFailedPrecondition);
  StorageImage image = node.storage.CopyImage();
  image.entries.clear();
  node.storage.RestoreImage(image);
  const Status status = start_member(node.options);
  EXPECT_EQ(status.code(), StatusCode::kDataLoss);
  EXPECT_THAT(GetMessage(status), testing::HasSubstr("empty the data directory"));
}

TEST_F(ReplacementTest, NewMemberTakesTheVoteOfADeadOne) {
  StartGroup(3);
  const std::string old_address = GetFollower(0).options.address;
  GetFollower(0).Crash();
  group_->AddNode({"a", "b", "c"}).Start();
  ASSERT_TRUE(ReplaceMember(GetLeader(), old_address, "d").ok());
  EXPECT_TRUE(ReplaceMember(GetLeader(), old_address, "d").ok());
  EXPECT_THAT(GetLeader().log->ListMembers(),
              Not(Contains(Field(&MemberStatus::address, old_address))));
  GetFollower(1).Crash();
  EXPECT_TRUE(Propose(GetLeader(), "x").ok());
}

TEST_F(ReplacementTest, SoleMemberReplacesItself) {
  StartGroup(1);
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  TestNode& new_node = group_->AddNode({"a"});
  new_node.Start();
  ASSERT_TRUE(ReplaceMember(GetLeader(), "a", "b").ok());
  GetLeader().Crash();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_THAT(new_node.state_machine->GetCommands(), ElementsAre("x"));
}

TEST_F(ReplacementTest, BadRequestsChangeNothing) {
  StartGroup(3);
  group_->AddNode({"a", "b", "c"});
  EXPECT_EQ(ReplaceMember(GetFollower(0), "a", "d").code(), StatusCode::kUnavailable);
  EXPECT_EQ(ReplaceMember(GetLeader(), "z", "d").code(), StatusCode::kNotFound);
  EXPECT_EQ(ReplaceMember(GetLeader(), "a", "b").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(ReplaceMember(GetLeader(), "a", "d").code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(GetLeader().log->ListMembers().size(), 3);
  EXPECT_THAT(GetLeader().log->ListMembers(), testing::Each(Field(&MemberStatus::is_voter, true)));
}

}  // namespace
}  // namespace petal::paxos
