#include "storage/scheduling/repair_budget.h"

#include <gtest/gtest.h>

#include <array>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

// A device that is never idle: 8 requests are outstanding, and one completes every millisecond.
// Its tail latency keeps the window closed.
class RepairBudgetTest : public ::testing::Test {
 protected:
  RepairBudgetTest() {
    for (int i = 0; i < 8; ++i) load_.BeginRequest(loop_.GetTime(), kBlockSize);
    tasks_.Spawn(RunForeground());
    simulation_.RunFor(1s);
  }

  Task<> RunForeground() {
    while (true) {
      co_await Sleep(loop_, 1ms);
      load_.EndRequest(loop_.GetTime(), kBlockSize);
      budget_.RecordForegroundLatency(loop_.GetTime(), /*latency=*/20ms);
      load_.BeginRequest(loop_.GetTime(), kBlockSize);
    }
  }

  // Each transfer takes 10 ms on this device, and `remote_time` on the other one.
  Task<> RunTransfers(RepairUrgency urgency, bool is_covered, Duration remote_time,
                      uint64_t& record_count) {
    while (true) {
      co_await Sleep(loop_, remote_time);
      const Semaphore::Permit turn = co_await budget_.WaitForTurn(urgency, is_covered);
      const uint64_t size = budget_.GetTransferSize(RepairBudget::Direction::kRead, urgency, 256);
      record_count += size;
      co_await Sleep(loop_, 10ms);
      if (records_transfers_)
        budget_.RecordTransfer(RepairBudget::Direction::kRead, urgency, size, 10ms);
    }
  }

  Simulation simulation_{1};
  SimulatedProcess loop_{simulation_, "storage-0"};
  LoadMeter load_;
  RepairBudget budget_{loop_, load_};
  std::array<uint64_t, 2> record_counts_ = {};
  bool records_transfers_ = false;
  TaskScope tasks_;
};

TEST_F(RepairBudgetTest, CopyGetsItsFloorAlthoughItAlsoWaitsForAnotherDevice) {
  // The queue has doubled since the repair began, so it has no RepairShare.
  budget_.RecordTransfer(RepairBudget::Direction::kRead, RepairUrgency::kRedundancy, 1, 1ms);
  for (int i = 0; i < 8; ++i) load_.BeginRequest(loop_.GetTime(), kBlockSize);
  tasks_.Spawn(RunTransfers(RepairUrgency::kRedundancy, false, 40ms, record_counts_[0]));
  simulation_.RunFor(10s);
  EXPECT_NEAR(record_counts_[0], 10000 * RepairBudget::kMinRateFraction, 50);
}

TEST_F(RepairBudgetTest, OnlyRemirroringGetsAShareWhileTheQueueHasItsUsualLength) {
  records_transfers_ = true;
  simulation_.RunFor(20s);
  for (const auto& [urgency, expected_count] : {std::pair(RepairUrgency::kRedundancy, 3000),
                                                {RepairUrgency::kThirdCopy, 3000},
                                                {RepairUrgency::kBackground, 500}}) {
    TaskScope transfers;
    transfers.Spawn(RunTransfers(urgency, false, 1ms, record_counts_[0] = 0));
    simulation_.RunFor(10s);
    EXPECT_NEAR(record_counts_[0], expected_count, 200);
  }
}

TEST_F(RepairBudgetTest, OnlyRemirroringStartsBehindAShortQueue) {
  for (const RepairUrgency urgency : {RepairUrgency::kRedundancy, RepairUrgency::kBackground}) {
    uint64_t& record_count = record_counts_[0] = 0;
    TaskScope transfers;
    simulation_.RunFor(1s);
    transfers.Spawn(RunTransfers(urgency, false, 1ms, record_count));
    simulation_.RunFor(20ms);
    const uint64_t first_count = record_count;
    for (int i = 0; i < 5; ++i) load_.EndRequest(loop_.GetTime(), kBlockSize);
    simulation_.RunFor(3ms);
    EXPECT_EQ(record_count > first_count, urgency == RepairUrgency::kRedundancy);
    for (int i = 0; i < 5; ++i) load_.BeginRequest(loop_.GetTime(), kBlockSize);
  }
}

TEST_F(RepairBudgetTest, DeltaWithoutACoveringSpareGoesFirst) {
  for (const bool is_covered : {true, true, true, false, false}) {
    tasks_.Spawn(
        RunTransfers(RepairUrgency::kDelta, is_covered, 1ms, record_counts_[is_covered ? 1 : 0]));
  }
  simulation_.RunFor(1s);
  EXPECT_GT(record_counts_[0], 10 * record_counts_[1]);
}

TEST_F(RepairBudgetTest, DeltaOfASegmentThatSurvivesAFailureWaitsForAShortQueue) {
  for (const RepairUrgency urgency : {RepairUrgency::kDelta, RepairUrgency::kThirdCopyDelta}) {
    TaskScope transfers;
    const bool is_covered = urgency == RepairUrgency::kDelta;
    transfers.Spawn(RunTransfers(urgency, is_covered, 1ms, record_counts_[0] = 0));
    simulation_.RunFor(10s);
    EXPECT_NEAR(record_counts_[0], 10000 * RepairBudget::kMinRateFraction, 50);
    const uint64_t floor_count = record_counts_[0];
    for (int i = 0; i < 6; ++i) load_.EndRequest(loop_.GetTime(), kBlockSize);
    simulation_.RunFor(40ms);
    EXPECT_GE(record_counts_[0], floor_count + 8);
    for (int i = 0; i < 6; ++i) load_.BeginRequest(loop_.GetTime(), kBlockSize);
  }
}

TEST_F(RepairBudgetTest, SecondCopyGoesBeforeThirdCopy) {
  tasks_.Spawn(RunTransfers(RepairUrgency::kRedundancy, false, 1ms, record_counts_[0]));
  for (const RepairUrgency urgency : {RepairUrgency::kThirdCopyDelta, RepairUrgency::kThirdCopy}) {
    tasks_.Spawn(RunTransfers(urgency, false, 1ms, record_counts_[1]));
  }
  simulation_.RunFor(10s);
  // On this saturated device, the others keep only one transfer in 0.5 s each.
  EXPECT_GT(record_counts_[0], 2 * record_counts_[1]);
  EXPECT_GT(record_counts_[1], 0);
}

TEST_F(RepairBudgetTest, DeltaPausesDuringACatchUp) {
  const auto start_catch_up = [](RepairBudget& budget) -> Task<> {
    co_await budget.AcquireFetchPermit(RepairUrgency::kBlocking, false);
  };
  tasks_.Spawn(start_catch_up(budget_));
  tasks_.Spawn(RunTransfers(RepairUrgency::kDelta, false, 1ms, record_counts_[0]));
  simulation_.RunFor(200ms);
  EXPECT_EQ(record_counts_[0], 0);
  simulation_.RunFor(200ms);
  EXPECT_GT(record_counts_[0], 0);
}

}  // namespace
}  // namespace petal
