#include "storage/scheduling/fair_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

constexpr Duration kServiceTime = 500us;
constexpr DiskId kLightDisk = 1000;
constexpr int kNoLimit = 1'000'000;

// A FIFO device that works on several requests in parallel, behind a scheduler.
class FairSchedulerTest : public ::testing::Test, public FairScheduler::Backend {
 protected:
  struct Counters {
    uint64_t submitted_count = 0;
    uint64_t dispatched_count = 0;
    std::vector<Duration> latencies;
  };

  bool IsAtPendingLimit() const override { return pending_count_ >= max_pending_count_; }

  void WaitForCommit(Callback on_done) override {
    loop_.StartTimer(std::ranges::max(free_times_) - loop_.GetTime() + 1us, std::move(on_done));
  }

  void Submit(DiskId disk, bool repeats) {
    const FairScheduler::Cost cost{.disk = disk, .is_read = max_pending_count_ == kNoLimit};
    auto dispatch = [=, this, number = disks_[disk].submitted_count++, start = loop_.GetTime()] {
      EXPECT_EQ(number, disks_[disk].dispatched_count++);
      EXPECT_LT(pending_count_++, max_pending_count_);
      load_.BeginRequest(loop_.GetTime(), kBlockSize);
      Time& free_time = *std::min_element(free_times_.begin(), free_times_.end());
      free_time = std::max(free_time, loop_.GetTime()) + kServiceTime;
      loop_.StartTimer(free_time - loop_.GetTime() + repair_delay_,
                       [=, this, ticket = scheduler_.BeginRequest(cost)] {
                         --pending_count_;
                         load_.EndRequest(loop_.GetTime(), kBlockSize);
                         scheduler_.EndRequest(ticket);
                         disks_[disk].latencies.push_back(loop_.GetTime() - start);
                         if (repeats) Submit(disk, true);
                       });
    };
    if (!scheduler_.MustQueue(cost)) return dispatch();
    ++queued_count_;
    scheduler_.Enqueue(cost, &disks_[disk], dispatch);
  }

  void StartClosedLoop(DiskId disk, int depth) {
    for (int i = 0; i < depth; ++i) Submit(disk, true);
  }

  void RunLightDisk(Duration duration) {
    for (const Time end = loop_.GetTime() + duration; loop_.GetTime() < end;) {
      Submit(kLightDisk, false);
      simulation_.RunFor(simulation_.GetRandom().DrawDuration(1ms, 19ms));
    }
  }

  void ResetCounters() {
    queued_count_ = 0;
    for (auto& [disk, counters] : disks_) counters.latencies.clear();
  }

  double GetLightP99Ratio() {
    std::vector<Duration>& latencies = disks_[kLightDisk].latencies;
    std::sort(latencies.begin(), latencies.end());
    return ToSeconds(latencies.at(latencies.size() * 99 / 100)) / ToSeconds(kServiceTime);
  }

  double GetUtilization(DiskId disk, Duration duration) {
    return ToSeconds(kServiceTime * disks_[disk].latencies.size()) /
           ToSeconds(duration * free_times_.size());
  }

  Simulation simulation_{1};
  SimulatedProcess loop_{simulation_, "storage"};
  LoadMeter load_;
  FairScheduler scheduler_{loop_, load_, *this};
  // With a limit, every request is a write.
  int max_pending_count_ = kNoLimit;
  int pending_count_ = 0;
  Duration repair_delay_{};
  std::vector<Time> free_times_{1};
  std::map<DiskId, Counters> disks_;
  uint64_t queued_count_ = 0;
};

TEST_F(FairSchedulerTest, HeavyDiskDoesNotPayForTheDelayOfACopy) {
  free_times_.resize(64);
  RunLightDisk(5s);
  StartClosedLoop(1, 32);
  repair_delay_ = 2ms;
  for (int second = 0; second < 10; ++second) {
    ResetCounters();
    load_.RecordRepairWrite(loop_.GetTime());
    RunLightDisk(1s);
  }
  EXPECT_EQ(queued_count_, 0);
  RunLightDisk(5s);
  EXPECT_NE(queued_count_, 0);
}

TEST_F(FairSchedulerTest, AHotDiskAmongBusyOnesKeepsItsShareOfAFastDevice) {
  free_times_.resize(8);
  RunLightDisk(1s);
  StartClosedLoop(1, 40);
  for (DiskId disk = 2; disk < 32; ++disk) StartClosedLoop(disk, 1);
  RunLightDisk(3s);
  ResetCounters();
  RunLightDisk(2s);
  EXPECT_EQ(queued_count_, 0);
  EXPECT_GT(GetUtilization(1, 2s), 0.55);

  // A deeper queue is still bounded, by twice the 30 requests of the other disks.
  StartClosedLoop(1, 1000);
  RunLightDisk(3s);
  ResetCounters();
  RunLightDisk(2s);
  EXPECT_LT(GetLightP99Ratio(), 100.0 / 8 + 1);
}

TEST_F(FairSchedulerTest, QueuesNothingAmongEqualDisks) {
  for (DiskId disk = 1; disk <= 8; ++disk) StartClosedLoop(disk, 32);
  simulation_.RunFor(5s);
  EXPECT_EQ(queued_count_, 0);
}

TEST_F(FairSchedulerTest, ADiskThatStopsDoesNotCountAsLight) {
  StartClosedLoop(1, 512);
  for (int i = 0; i < 512; ++i) Submit(2, false);
  simulation_.RunFor(5s);
  EXPECT_EQ(queued_count_, 0);
}

TEST_F(FairSchedulerTest, ProtectsALightDiskOnlyWhileItIsActive) {
  StartClosedLoop(1, 128);
  simulation_.RunFor(1s);
  EXPECT_EQ(queued_count_, 0);
  RunLightDisk(3s);
  ResetCounters();
  RunLightDisk(10s);
  EXPECT_LE(GetLightP99Ratio(), 2.1);
  EXPECT_GT(GetUtilization(1, 10s), 0.9);
  EXPECT_GT(load_.GetLoad(loop_.GetTime()), 0.99);

  simulation_.RunFor(3s);
  ResetCounters();
  simulation_.RunFor(1s);
  EXPECT_EQ(queued_count_, 0);
}

TEST_F(FairSchedulerTest, APauseOfTheDeviceDoesNotReleaseTheHeavyDisk) {
  StartClosedLoop(1, 64);
  RunLightDisk(3s);
  free_times_.front() += 200ms;
  RunLightDisk(600ms);
  ResetCounters();
  RunLightDisk(2s);
  EXPECT_LE(GetLightP99Ratio(), 2.1);
}

TEST_F(FairSchedulerTest, TheWindowGrowsToTheParallelismOfTheDevice) {
  free_times_.resize(16);
  RunLightDisk(1s);
  StartClosedLoop(1, 256);
  RunLightDisk(3s);
  ResetCounters();
  RunLightDisk(5s);
  EXPECT_LE(GetLightP99Ratio(), 2);
  EXPECT_GT(GetUtilization(1, 5s), 0.95);
}

TEST_F(FairSchedulerTest, HeavyDisksShareEquallyWhateverTheirDepths) {
  StartClosedLoop(1, 64);
  StartClosedLoop(2, 512);
  RunLightDisk(8s);
  ResetCounters();
  RunLightDisk(5s);
  EXPECT_NEAR(GetUtilization(1, 5s), GetUtilization(2, 5s), 0.02);
}

TEST_F(FairSchedulerTest, AContinuouslyActiveLightDiskDoesNotStarveAHeavyOne) {
  StartClosedLoop(1, 128);
  StartClosedLoop(kLightDisk, 1);
  simulation_.RunFor(1s);
  ResetCounters();
  simulation_.RunFor(5s);
  EXPECT_GT(GetUtilization(1, 5s), 0.45);
  EXPECT_GT(GetUtilization(kLightDisk, 5s), 0.3);
}

TEST_F(FairSchedulerTest, ProtectsALightDiskAtThePendingLimit) {
  max_pending_count_ = 16;
  StartClosedLoop(1, 512);
  RunLightDisk(3s);
  ResetCounters();
  RunLightDisk(10s);
  EXPECT_LE(GetLightP99Ratio(), 2.1);
  EXPECT_GT(GetUtilization(1, 10s), 0.9);
}

TEST_F(FairSchedulerTest, DisksShareThePendingLimitEquallyWhateverTheirDepths) {
  max_pending_count_ = 3;
  StartClosedLoop(1, 32);
  StartClosedLoop(2, 128);
  simulation_.RunFor(5s);
  EXPECT_NEAR(GetUtilization(1, 5s), 0.5, 0.02);
  EXPECT_NEAR(GetUtilization(2, 5s), 0.5, 0.02);
}

TEST_F(FairSchedulerTest, AReadPassesWritesThatWaitForThePendingLimit) {
  max_pending_count_ = 1;
  StartClosedLoop(1, 2);
  EXPECT_TRUE(scheduler_.MustQueue({.disk = 2}));
  EXPECT_FALSE(scheduler_.MustQueue({.disk = 1, .is_read = true}));
}

TEST_F(FairSchedulerTest, CancelsTheRequestsOfOneSource) {
  max_pending_count_ = 1;
  for (int i = 0; i < 10; ++i) Submit(1 + i % 2, false);
  scheduler_.CancelRequests(&disks_[1]);
  simulation_.RunFor(1s);
  EXPECT_EQ(disks_[1].dispatched_count, 1);
  EXPECT_EQ(disks_[2].dispatched_count, 5);
}

TEST_F(FairSchedulerTest, BoundsTheReadsAtTheDevice) {
  for (int i = 0; i < 5000; ++i) Submit(1, false);
  EXPECT_EQ(disks_[1].dispatched_count, 4096);
  EXPECT_FALSE(scheduler_.MustQueue({.disk = 2}));
  simulation_.RunFor(10s);
  EXPECT_EQ(disks_[1].latencies.size(), 5000);
}

}  // namespace
}  // namespace petal
