#include <array>
#include <map>

#include "unit/paxos/scenario.h"

namespace petal::paxos {
namespace {

class ElectionTest : public Scenario {
 protected:
  // Returns the longest of 200 failovers, in simulated time.
  Duration MeasureWorstFailover(CrashKind kind) {
    Duration worst{};
    for (int index = 0; index < 200; ++index) {
      RunFor(group_->simulation.GetRandom().DrawDuration(100ms, 200ms));
      TestNode& leader = *group_->FindLeader();
      leader.Crash(kind);
      worst = std::max(worst, MeasureTimeUntil([&] { return group_->FindLeader() != nullptr; }));
      leader.Start();
      EXPECT_TRUE(WaitForConvergence());
    }
    RecordProperty("worst_failover_ms", static_cast<int>(worst / 1ms));
    return worst;
  }

  uint64_t CountLeaderships() {
    uint64_t count = 0;
    for (const TestNode& node : group_->nodes) count += node.state_machine->GetLeadershipCount();
    return count;
  }

  // For `duration`, each leader runs for 100 ms at a time, and then stalls for `stall_time`.
  void StallLeaders(Duration stall_time, Duration duration) {
    const Duration end_time = group_->simulation.GetElapsedTime() + duration;
    std::map<TestNode*, Duration> resume_times;
    while (group_->simulation.GetElapsedTime() < end_time) {
      RunFor(100ms);
      const Duration now = group_->simulation.GetElapsedTime();
      for (TestNode& node : group_->nodes) {
        if (node.process.IsPaused()) {
          if (now >= resume_times[&node]) node.process.Resume();
        } else if (node.IsLeader()) {
          node.process.Pause();
          resume_times[&node] = now + stall_time;
        }
      }
    }
    for (TestNode& node : group_->nodes) node.process.Resume();
  }

  // Returns the time until another member leads, and resumes the former leader.
  Duration MeasureFailoverAtPause() {
    TestNode& leader = *group_->FindLeader();
    leader.process.Pause();
    const Duration time = MeasureTimeUntil([&] { return group_->FindLeader() != nullptr; });
    leader.process.Resume();
    EXPECT_TRUE(WaitForConvergence());
    return time;
  }

  void ExpectUnchangedLeadership(uint64_t leadership_count) {
    EXPECT_TRUE(GetLeader().IsLeader());
    EXPECT_EQ(GetLeader().state_machine->GetLeadershipCount(), leadership_count);
  }
};

TEST_F(ElectionTest, ReplacesASilentLeader) {
  StartGroup(3);
  EXPECT_LT(MeasureWorstFailover(CrashKind::kPowerLoss), 750ms);
}

TEST_F(ElectionTest, WaitsLongerOnlyForASilentLeaderWithALargeState) {
  StartGroup(3);
  for (int count = 0; count < 66; ++count) {
    ASSERT_TRUE(Propose(GetLeader(), std::to_string(count) + std::string(512 * kKiB, 'x')).ok());
  }
  RunFor(1s);
  const auto has_leader = [&] { return group_->FindLeader() != nullptr; };
  TestNode& first_leader = GetLeader();
  first_leader.Crash(CrashKind::kPowerLoss);
  EXPECT_GT(MeasureTimeUntil(has_leader), 700ms);
  first_leader.Start();
  RunFor(2s);
  GetLeader().Crash(CrashKind::kKill);
  EXPECT_LT(MeasureTimeUntil(has_leader), 300ms);
}

TEST_F(ElectionTest, LeaderWithALargeStateOutlastsTheSnapshotsOfItsFollowers) {
  StartGroup(3);
  for (int count = 0; count < 66; ++count) {
    ASSERT_TRUE(Propose(GetLeader(), std::to_string(count) + std::string(512 * kKiB, 'x')).ok());
  }
  RunFor(1s);
  TestNode& leader = GetLeader();
  const std::array followers = {&GetFollower(0), &GetFollower(1)};
  for (TestNode* follower : followers) follower->Crash(CrashKind::kPowerLoss);
  EXPECT_GT(MeasureTimeUntil([&] { return !leader.IsLeader(); }), 1500ms);
}

TEST_F(ElectionTest, ReplacesAnExitedLeaderEarly) {
  StartGroup(5);
  EXPECT_LT(MeasureWorstFailover(CrashKind::kKill), 200ms);
}

TEST_F(ElectionTest, ElectsAtOnceWhenFollowersReportARefusedConnection) {
  StartGroup(3);
  GetLeader().Crash(CrashKind::kKill);
  GetFollower(0).log->ReportConnectionRefused(GetLeader().options.address);
  GetFollower(1).log->ReportConnectionRefused(GetLeader().options.address);
  EXPECT_LT(MeasureTimeUntil([&] { return group_->FindLeader() != nullptr; }), 20ms);
}

TEST_F(ElectionTest, ElectsAtOnceWhenTheLeaderRestarts) {
  StartGroup(3);
  GetLeader().Crash();
  GetLeader().Start();
  EXPECT_LT(MeasureTimeUntil([&] { return group_->FindLeader() != nullptr; }), 100ms);
}

TEST_F(ElectionTest, FollowerThatCannotHearTheLeaderDoesNotDeposeIt) {
  StartGroup(3);
  const uint64_t leadership_count = GetLeader().state_machine->GetLeadershipCount();
  group_->is_link_down = [&](const TestNode& from, const TestNode& to) {
    return &from == &GetLeader() && &to == &GetFollower(0);
  };
  RunFor(10s);
  HealNetwork();
  RunFor(1s);
  ExpectUnchangedLeadership(leadership_count);
  EXPECT_GT(GetCoverageCounts()["paxos.pre_vote_refused"], 100);
}

TEST_F(ElectionTest, FlappingFollowerDoesNotDeposeTheLeader) {
  StartGroup(3);
  const uint64_t leadership_count = GetLeader().state_machine->GetLeadershipCount();
  for (int index = 0; index < 20; ++index) {
    GetFollower(0).Crash();
    GetFollower(0).Start();
    RunFor(100ms);
    GetFollower(0).log->ReportConnectionRefused(GetLeader().options.address);
    Isolate(GetFollower(0));
    RunFor(1s);
    HealNetwork();
  }
  ExpectUnchangedLeadership(leadership_count);
}

TEST_F(ElectionTest, PauseOfEveryMemberStartsNoElection) {
  StartGroup(3);
  const uint64_t leadership_count = GetLeader().state_machine->GetLeadershipCount();
  for (TestNode& node : group_->nodes) node.process.Pause();
  RunFor(1min);
  for (TestNode& node : group_->nodes) node.process.Resume();
  RunFor(2s);
  ExpectUnchangedLeadership(leadership_count);
}

TEST_F(ElectionTest, LeaderThatHearsNoQuorumStepsDown) {
  StartGroup(3);
  group_->is_link_down = [&](const TestNode&, const TestNode& to) { return &to == &GetLeader(); };
  EXPECT_EQ(Propose(GetLeader(), "x").code(), StatusCode::kUnavailable);
  EXPECT_FALSE(GetLeader().IsLeader());
  EXPECT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }, 2s));
}

TEST_F(ElectionTest, ElectsWithStorageSlowerThanTheElectionTimeout) {
  StartGroup(5);
  for (TestNode& node : group_->nodes) node.storage.SetLatency(800ms, 1200ms);
  GetLeader().Crash();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(Propose(*group_->FindLeader(), "x").ok());
}

TEST_F(ElectionTest, ElectionsEndWhileEveryLeaderStalls) {
  StartGroup(5);
  StallLeaders(/*stall_time=*/2s, /*duration=*/20s);
  const uint64_t leadership_count = CountLeaderships();
  EXPECT_LE(leadership_count, 10);
  StallLeaders(/*stall_time=*/2s, /*duration=*/2min);
  EXPECT_EQ(CountLeaderships(), leadership_count);
}

TEST_F(ElectionTest, LeaderStaysWhileAllFollowersStall) {
  StartGroup(5);
  const auto stall_followers = [&](int stall_count) {
    for (int index = 0; index < stall_count; ++index) {
      for (TestNode& node : group_->nodes) {
        if (!node.IsLeader()) node.process.Pause();
      }
      RunFor(2s);
      for (TestNode& node : group_->nodes) node.process.Resume();
      RunFor(1s);
    }
  };
  stall_followers(20);
  const uint64_t leadership_count = CountLeaderships();
  stall_followers(40);
  EXPECT_EQ(CountLeaderships(), leadership_count);
  EXPECT_NE(group_->FindLeader(), nullptr);
}

TEST_F(ElectionTest, ElectsWithRoundTripsLongerThanTheElectionTimeout) {
  StartGroup(5);
  group_->faults = {.min_delay = 1s, .max_delay = 1200ms};
  GetLeader().Crash();
  ASSERT_TRUE(WaitUntil([&] { return group_->FindLeader() != nullptr; }, 1min));
  EXPECT_TRUE(Propose(*group_->FindLeader(), "x").ok());
}

TEST_F(ElectionTest, FailoverIsFastAgainAfterAnOverload) {
  StartGroup(5);
  StallLeaders(/*stall_time=*/2s, /*duration=*/20s);
  ASSERT_GT(GetLeader().log->GetTimeoutFactor(), 1);
  RunFor(22s);
  EXPECT_LT(MeasureFailoverAtPause(), 750ms);
}

TEST_F(ElectionTest, PausedLeaderDoesNotDelayTheNextFailover) {
  StartGroup(5);
  for (int index = 0; index < 10; ++index) {
    EXPECT_LT(MeasureFailoverAtPause(), 750ms);
    EXPECT_LT(MeasureFailoverAtPause(), 750ms);
    RunFor(11s);
  }
}

TEST_F(ElectionTest, PhaseOneMayTakeLongerThanTheElectionTimeout) {
  StartGroup(5, {.page_bytes = 1});
  GetFollower(3).Crash();
  group_->is_link_down = [&](const TestNode&, const TestNode& to) { return &to == &GetLeader(); };
  for (int index = 0; index < 30; ++index) GetLeader().log->Propose("x", [](const auto&) {});
  RunFor(10ms);
  GetLeader().Crash();
  GetFollower(3).Start();
  group_->faults = {.min_delay = 100ms, .max_delay = 120ms};
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(group_->history.commands.size(), 30);
}

TEST_F(ElectionTest, TransferFinishesProposalsInFlight) {
  StartGroup(3);
  Status outcome = absl::UnknownError("no outcome");
  GetLeader().log->Propose("x", [&](const auto& result) { outcome = result.status(); });
  RunFor(1us);
  GetLeader().log->TransferLeadership();
  EXPECT_LT(
      MeasureTimeUntil([&] { return GetFollower(0).IsLeader() || GetFollower(1).IsLeader(); }),
      20ms);
  EXPECT_TRUE(outcome.ok());
}

TEST_F(ElectionTest, RepeatedTransfersReachEveryMember) {
  StartGroup(3);
  std::set<const TestNode*> leaders;
  const std::array nodes = {&GetLeader(), &GetFollower(0), &GetFollower(1)};
  for (size_t count = 0; count <= nodes.size(); ++count) {
    const auto* leader = std::ranges::find_if(nodes, &TestNode::IsLeader);
    ASSERT_NE(leader, nodes.end());
    if (count != 0) leaders.insert(*leader);
    (*leader)->log->TransferLeadership();
    RunFor(1010ms);
  }
  EXPECT_EQ(leaders.size(), nodes.size());
}

TEST_F(ElectionTest, LeaderResumesIfItsSuccessorDoesNotTakeOver) {
  StartGroup(3);
  group_->is_message_dropped = [](const TestNode&, const TestNode&, const Message& message) {
    return message.has_take_over();
  };
  GetLeader().log->TransferLeadership();
  EXPECT_TRUE(Propose(GetLeader(), "x").ok());
}

}  // namespace
}  // namespace petal::paxos
