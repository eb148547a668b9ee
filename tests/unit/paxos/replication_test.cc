#include <string>

#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

using ReplicationTest = Scenario;
using testing::ElementsAre;

void IgnoreResult(const StatusOr<std::string>& /*result*/) {}

TEST_F(ReplicationTest, GroupOfOneCommitsAndRecovers) {
  StartGroup(1, {.snapshot_interval = 3});
  for (const char* command : {"1", "2", "3", "4"}) ASSERT_TRUE(Propose(GetLeader(), command).ok());
  GetLeader().Crash();
  GetLeader().Start();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(ConfirmLeadership(GetLeader()).ok());
  EXPECT_THAT(GetLeader().state_machine->GetCommands(), ElementsAre("1", "2", "3", "4"));
}

TEST_F(ReplicationTest, CommitTakesOneRoundTripAndOneSync) {
  StartGroup(3);
  group_->faults = {.min_delay = 1ms, .max_delay = 1ms};
  for (TestNode& node : group_->nodes) node.storage.SetLatency(10ms, 10ms);
  const Duration start = group_->simulation.GetElapsedTime();
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  EXPECT_EQ(group_->simulation.GetElapsedTime() - start, 12ms);
}

TEST_F(ReplicationTest, CommandsOfOneIterationShareASlot) {
  StartGroup(3);
  const uint64_t previous_slot = GetLeader().GetStoredState().chosen_slot();
  for (int index = 0; index < 1000; ++index) GetLeader().log->Propose("x", IgnoreResult);
  RunFor(1s);
  EXPECT_EQ(group_->history.commands.size(), 1000);
  EXPECT_EQ(GetLeader().GetStoredState().chosen_slot(), previous_slot + 1);
}

TEST_F(ReplicationTest, IdleGroupWritesNothingAndOnlyExchangesHeartbeats) {
  StartGroup(3);
  const uint64_t commit_count = GetLeader().storage.GetCommitCount();
  const uint64_t message_count = group_->message_count;
  RunFor(10s);
  EXPECT_EQ(GetLeader().storage.GetCommitCount(), commit_count);
  EXPECT_EQ(group_->message_count - message_count, 4 * (10s / LogOptions().heartbeat_interval));
}

TEST_F(ReplicationTest, HungLeaderStorageDoesNotBlockCommits) {
  StartGroup(3);
  GetLeader().storage.SetLatency(1h, 1h);
  EXPECT_TRUE(Propose(GetLeader(), "x").ok());
}

TEST_F(ReplicationTest, RejectsRequestsThatItCannotServe) {
  StartGroup(3);
  EXPECT_EQ(Propose(GetFollower(0), "x").code(), StatusCode::kUnavailable);
  EXPECT_EQ(ConfirmLeadership(GetFollower(0)).code(), StatusCode::kUnavailable);
  EXPECT_EQ(Propose(GetLeader(), std::string(kMaxCommandBytes + 1, 'x')).code(),
            StatusCode::kInvalidArgument);
  Isolate(GetLeader());
  for (int index = 0; index < 65536; ++index) GetLeader().log->Propose("x", IgnoreResult);
  EXPECT_EQ(Propose(GetLeader(), "x").code(), StatusCode::kResourceExhausted);
}

TEST_F(ReplicationTest, IgnoresMalformedMessages) {
  StartGroup(3);
  for (const char* message : {"", "\xff\xff\xff", "\x0a\x7f"}) {
    GetLeader().log->ReceiveMessage(message);
  }
  EXPECT_TRUE(Propose(GetLeader(), "x").ok());
}

TEST_F(ReplicationTest, ResumedLeaderDoesNotConfirmAStaleRead) {
  StartGroup(3);
  GetLeader().process.Pause();
  Isolate(GetLeader());
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }));
  ASSERT_TRUE(Propose(*group_->FindLeader(), "x").ok());
  GetLeader().process.Resume();
  ASSERT_TRUE(GetLeader().IsLeader());
  EXPECT_EQ(ConfirmLeadership(GetLeader()).code(), StatusCode::kUnavailable);
}

TEST_F(ReplicationTest, CommandAfterAGapIsNotApplied) {
  StartGroup(3);
  Isolate(GetLeader());
  GetLeader().log->Propose("lost", IgnoreResult);
  RunFor(1ms);
  HealNetwork();
  GetLeader().log->Propose("depends on lost", IgnoreResult);
  RunFor(10ms);
  GetLeader().Crash();
  ASSERT_TRUE(WaitForConvergence());
  ASSERT_TRUE(Propose(*group_->FindLeader(), "x").ok());
  EXPECT_THAT(group_->history.commands, ElementsAre("x"));
  EXPECT_EQ(GetCoverageCounts()["paxos.gap_filled"], 1);
}

TEST_F(ReplicationTest, CandidateKeepsTheValueOfTheHighestBallot) {
  for (const bool is_old_leader_candidate : {false, true}) {
    StartGroup(3);
    Isolate(GetLeader());
    for (const char* command : {"under the barrier", "under x"}) {
      GetLeader().log->Propose(command, IgnoreResult);
      RunFor(1ms);
    }
    ASSERT_TRUE(WaitUntil([&] { return !GetLeader().IsLeader() && group_->FindLeader(); }));
    ASSERT_TRUE(Propose(*group_->FindLeader(), "x").ok());
    group_->FindLeader()->Crash();
    HealNetwork();
    group_->is_message_dropped = [&](const TestNode& from, const TestNode&, const Message& sent) {
      return sent.has_pre_vote() && (&from == &GetLeader()) != is_old_leader_candidate;
    };
    ASSERT_TRUE(WaitForConvergence());
    EXPECT_THAT(GetLeader().state_machine->GetCommands(), ElementsAre("x"));
  }
}

// A follower does not vote in a slot that it knows to be chosen.
TEST_F(ReplicationTest, NewLeaderLearnsAChosenValueFromAFollower) {
  StartGroup(5);
  TestNode& informed = GetFollower(0);
  ASSERT_TRUE(Propose(GetLeader(), "x").ok());
  group_->is_link_down = [&](const TestNode& from, const TestNode& to) {
    const auto is_in_minority = [&](const TestNode& node) {
      return &node == &informed || &node == &GetLeader();
    };
    return is_in_minority(from) != is_in_minority(to);
  };
  ASSERT_TRUE(WaitUntil([&] { return !informed.state_machine->GetCommands().empty(); }));
  GetLeader().Crash();
  bool is_elected = false;
  group_->is_message_dropped = [&](const TestNode&, const TestNode&, const Message& message) {
    is_elected |= message.has_accept();
    return message.has_accepted();
  };
  ASSERT_TRUE(WaitUntil([&] { return is_elected; }));
  group_->is_link_down = nullptr;
  ASSERT_TRUE(WaitUntil([] { return GetCoverageCounts()["paxos.leader_learned_from_peer"] > 0; }));
  HealNetwork();
  EXPECT_TRUE(WaitForConvergence());
}

TEST_F(ReplicationTest, TransfersA20MegabyteSnapshotOverALossyLink) {
  StartGroup(3, {.snapshot_interval = 4});
  GetFollower(0).Crash();
  for (int index = 0; index < 12; ++index) {
    ASSERT_TRUE(Propose(GetLeader(), std::string(kMaxCommandBytes, 'x')).ok());
  }
  RunFor(1s);
  ASSERT_GT(GetLeader().storage.CopyImage().snapshot.size(), 20'000'000);
  EXPECT_LE(GetLeader().storage.CopyImage().entries.size(), 8);
  group_->faults.loss_probability = 0.1;
  GetFollower(0).Start();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(GetCoverageCounts()["paxos.snapshot_installed"], 1);
  EXPECT_LE(group_->max_message_bytes, 4 * kMiB);
}

}  // namespace
}  // namespace petal::paxos
