#include <algorithm>

#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

class ProofTest : public Scenario {
 protected:
  static void Reboot(TestNode& node) {
    node.Crash();
    node.storage.ClearHostMemory();
    node.Start();
  }

  void StopCleanly(TestNode& node) {
    bool has_stopped = false;
    node.log->RecordStop([&] { has_stopped = true; });
    EXPECT_TRUE(WaitUntil([&] { return has_stopped; }));
    node.Crash(CrashKind::kKill);
  }

  void ShutDown(TestNode& node) {
    StopCleanly(node);
    node.storage.ClearHostMemory();
  }

  bool WaitForProvenLeader() {
    RunFor(3s);
    EXPECT_NE(group_->FindLeader(), nullptr);
    return HasProvenLeader();
  }

  bool HasProvenLeader() {
    return std::ranges::any_of(group_->nodes, [](const TestNode& node) {
      return node.IsLeader() && node.log->IsProven();
    });
  }
};

TEST_F(ProofTest, HostMemoryProvesARestartedMajorityUnlessAMemberHasMoved) {
  StartGroup(3);
  for (TestNode& node : group_->nodes) node.Crash();
  GetFollower(0).Start();
  GetFollower(1).Start();
  EXPECT_FALSE(WaitForProvenLeader());
  EXPECT_TRUE(group_->FindLeader()->log->IsProvenUnlessMoved());
  Reboot(GetFollower(0));
  GetFollower(0).Crash();
  GetFollower(0).Start();
  EXPECT_FALSE(WaitForProvenLeader());
  EXPECT_FALSE(group_->FindLeader()->log->IsProvenUnlessMoved());
}

TEST_F(ProofTest, RebootedMajorityWaitsForTheLastMember) {
  StartGroup(3);
  GetLeader().Crash();
  GetLeader().storage.ClearHostMemory();
  Reboot(GetFollower(0));
  Reboot(GetFollower(1));
  EXPECT_FALSE(WaitForProvenLeader());
  GetLeader().Start();
  EXPECT_TRUE(WaitForProvenLeader());
}

// Simultaneous candidates overwrite each other's barriers.
TEST_F(ProofTest, MembersThatRebootTogetherAlwaysProveTheLog) {
  StartGroup(3);
  group_->faults.max_delay = 10ms;
  for (int round = 0; round < 300; ++round) {
    group_->FindLeader()->log->Propose(std::to_string(round), [](const StatusOr<std::string>&) {});
    RunFor(round * 10us);
    for (TestNode& node : group_->nodes) Reboot(node);
    ASSERT_TRUE(WaitForProvenLeader()) << "round " << round;
  }
}

TEST_F(ProofTest, HostMemoryExposesAnyNumberOfOldImages) {
  StartGroup(3);
  std::vector<StorageImage> images;
  for (const TestNode& node : group_->nodes) images.push_back(node.storage.CopyImage());
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  RunFor(1s);
  for (size_t index = 0; index < images.size(); ++index) {
    group_->nodes[index].RestartFrom(images[index]);
  }
  EXPECT_FALSE(WaitForProvenLeader());
}

TEST_F(ProofTest, IntactMajorityNeedsNoOtherMember) {
  StartGroup(5);
  GetLeader().Crash();
  Reboot(GetFollower(0));
  EXPECT_TRUE(WaitForProvenLeader());
}

TEST_F(ProofTest, RebootedSoleMemberIsUnproven) {
  StartGroup(1);
  Reboot(GetLeader());
  EXPECT_FALSE(WaitForProvenLeader());
}

TEST_F(ProofTest, ProofOfTheApplicationOutlivesItsLeader) {
  StartGroup(3);
  GetFollower(1).Crash();
  Reboot(GetFollower(0));
  ASSERT_FALSE(WaitForProvenLeader());
  TestNode& leader = *group_->FindLeader();
  leader.log->MarkProven();
  RunFor(1s);
  leader.log->TransferLeadership();
  EXPECT_TRUE(WaitForProvenLeader());
  EXPECT_NE(group_->FindLeader(), &leader);
  leader.Crash();
  leader.Start();
  RunFor(3s);
  EXPECT_TRUE(group_->FindLeader()->log->IsProvenUnlessMoved());
}

TEST_F(ProofTest, PausedLeaderDoesNotVouchForAnOldImage) {
  StartGroup(3);
  RunFor(1s);
  const StorageImage image = GetFollower(0).storage.CopyImage();
  Isolate(GetLeader());
  GetLeader().process.Pause();
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  ASSERT_TRUE(Propose(*group_->FindLeader(), "x").ok());
  GetFollower(1).Crash();
  GetFollower(0).RestartFrom(image);
  RunFor(1s);
  HealNetwork();
  GetLeader().process.Resume();
  ASSERT_TRUE(ConfirmLeadership(GetLeader()).ok());
  EXPECT_FALSE(HasProvenLeader());
  EXPECT_FALSE(WaitForProvenLeader());
}

// The witness has accepted "x", but has neither learned that it is chosen nor recorded the vote of
// the leader.
TEST_F(ProofTest, WitnessWhoseEntryWasOverwrittenProvesNothing) {
  StartGroup(3);
  RunFor(1s);
  GetFollower(1).Crash();
  const StorageImage image = GetLeader().storage.CopyImage();
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  GetFollower(0).Crash();
  GetLeader().storage.ClearHostMemory();
  GetLeader().RestartFrom(image);
  GetFollower(1).Start();
  ASSERT_FALSE(WaitForProvenLeader());
  GetFollower(0).Start();
  EXPECT_FALSE(WaitForProvenLeader());
  EXPECT_TRUE(std::ranges::all_of(group_->nodes, &TestNode::IsVoter));
}

TEST_F(ProofTest, CleanStopsProveTheLogDespiteAnOverwrittenEntry) {
  StartGroup(3);
  RunFor(1s);
  ShutDown(GetFollower(0));
  ShutDown(GetFollower(1));
  ASSERT_FALSE(Propose(GetLeader(), "x").ok());
  ShutDown(GetLeader());
  GetFollower(0).Start();
  GetFollower(1).Start();
  ASSERT_FALSE(WaitForProvenLeader());
  GetLeader().Start();
  EXPECT_TRUE(WaitForProvenLeader());
}

// The witness has recorded the undone boot, but has no link to the member with the image.
TEST_F(ProofTest, ImageOfACleanStopProvesNothing) {
  StartGroup(3);
  RunFor(1s);
  TestNode& restored = GetFollower(0);
  TestNode& witness = GetLeader();
  StopCleanly(restored);
  const StorageImage image = restored.storage.CopyImage();
  ShutDown(GetFollower(1));
  restored.Start();
  ASSERT_TRUE(Propose(witness, "x").ok());
  witness.Crash();
  restored.Crash();
  restored.storage.ClearHostMemory();
  restored.RestartFrom(image);
  GetFollower(1).Start();
  ASSERT_FALSE(WaitForProvenLeader());
  restored.log->TransferLeadership();
  ASSERT_TRUE(WaitUntil([&] { return GetFollower(1).IsLeader(); }));
  group_->is_link_down = [&](const TestNode& from, const TestNode& to) {
    return &from != &GetFollower(1) && &to != &GetFollower(1);
  };
  group_->is_message_dropped = [](TestNode&, TestNode&, const Message& message) {
    return message.has_relay();
  };
  witness.Start();
  EXPECT_FALSE(WaitForProvenLeader());
  EXPECT_TRUE(std::ranges::all_of(group_->nodes, &TestNode::IsVoter));
}

}  // namespace
}  // namespace petal::paxos
