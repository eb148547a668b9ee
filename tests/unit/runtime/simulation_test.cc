#include "simulation/environment/simulation.h"

#include <gmock/gmock.h>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

using ::testing::ElementsAre;

class SimulationTest : public ::testing::Test {
 protected:
  EventLoop::TimerId AppendAfter(Duration delay, int value) {
    return process_.StartTimer(delay, [this, value] { values_.push_back(value); });
  }

  Simulation simulation_{1};
  SimulatedProcess process_{simulation_, "host"};
  std::vector<int> values_;
};

TEST_F(SimulationTest, RunsTimersByDeadlineThenByStartOrder) {
  AppendAfter(2ms, 3);
  AppendAfter(1ms, 1);
  AppendAfter(1ms, 2);
  AppendAfter(1h, 4);
  const Time start_time = process_.GetTime();
  simulation_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
  EXPECT_EQ(process_.GetTime() - start_time, 1s);
}

TEST_F(SimulationTest, StaleTimerIdDoesNotCancelAnotherTimer) {
  const auto id = AppendAfter(1ms, 1);
  process_.CancelTimer(id);
  AppendAfter(1ms, 2);
  process_.CancelTimer(id);
  simulation_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(2));
}

TEST_F(SimulationTest, RunUntilStopsAtPredicateOrTimeout) {
  AppendAfter(5ms, 1);
  const auto has_value = [&] { return !values_.empty(); };
  EXPECT_FALSE(simulation_.RunUntil(has_value, 1ms));
  EXPECT_TRUE(simulation_.RunUntil(has_value, 1s));
  EXPECT_EQ(simulation_.GetElapsedTime(), 5ms);
}

TEST_F(SimulationTest, PauseHoldsEventsUntilResume) {
  AppendAfter(1ms, 1);
  const auto cancelled_id = AppendAfter(2ms, 2);
  AppendAfter(3ms, 3);
  process_.Pause();
  simulation_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre());
  process_.CancelTimer(cancelled_id);
  AppendAfter(0ms, 4);
  process_.Resume();
  simulation_.RunFor(0s);
  EXPECT_THAT(values_, ElementsAre(1, 3, 4));
}

TEST_F(SimulationTest, CrashDestroysObjectsInReverseAndDropsEvents) {
  struct Object {
    Object(std::vector<int>& values, int value) : values(values), value(value) {}
    ~Object() { values.push_back(value); }
    std::vector<int>& values;
    int value;
  };
  process_.Emplace<Object>(values_, 1);
  process_.Emplace<Object>(values_, 2);
  AppendAfter(1ms, 3);
  process_.Crash(CrashKind::kKill);
  process_.Restart();
  AppendAfter(1ms, 4);
  simulation_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(2, 1, 4));
}

TEST_F(SimulationTest, ProcessesHaveDifferentClocks) {
  EXPECT_NE(SimulatedProcess(simulation_, "other").GetTime(), process_.GetTime());
}

}  // namespace
}  // namespace petal
