#include "runtime/task.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "runtime/future.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

class TaskTest : public ::testing::Test {
 protected:
  Task<int> ReturnAfter(Duration delay, int value) {
    const absl::Cleanup count_exit = [this] { ++exit_count_; };
    if (delay > 0s) co_await Sleep(process_, delay);
    co_return value;
  }

  Task<> SumOnes(Duration delay, int count) {
    for (int index = 0; index < count; ++index) result_ += co_await ReturnAfter(delay, 1);
  }

  Task<> StoreResult(Future<int> future) { result_ = co_await future; }

  Simulation simulation_{1};
  SimulatedProcess process_{simulation_, "host"};
  int result_ = 0;
  int exit_count_ = 0;
  TaskScope scope_;
};

TEST_F(TaskTest, ResumesCallerAfterSleep) {
  scope_.Spawn(SumOnes(1s, 3));
  simulation_.RunFor(2s);
  EXPECT_EQ(result_, 2);
  EXPECT_EQ(scope_.GetTaskCount(), 1);
  simulation_.RunFor(1s);
  EXPECT_EQ(scope_.GetTaskCount(), 0);
}

TEST_F(TaskTest, SynchronousTasksDoNotGrowTheStack) {
  scope_.Spawn(SumOnes(0s, 1000000));
  EXPECT_EQ(result_, 1000000);
}

TEST_F(TaskTest, CancellationDestroysNestedFramesAndTheirTimers) {
  scope_.Spawn(SumOnes(1s, 3));
  scope_.CancelAll();
  EXPECT_EQ(exit_count_, 1);
  simulation_.RunFor(5s);
  EXPECT_EQ(result_, 0);
}

TEST_F(TaskTest, FutureDeliversFirstValueFromEventLoop) {
  const Future<int> future(process_);
  scope_.Spawn(StoreResult(future));
  future.GetSetter()(1);
  future.GetSetter()(2);
  EXPECT_EQ(result_, 0);
  simulation_.RunFor(0s);
  EXPECT_EQ(result_, 1);
}

TEST_F(TaskTest, FutureThatIsSetDoesNotSuspend) {
  const Future<int> future(process_);
  future.GetSetter()(1);
  scope_.Spawn(StoreResult(future));
  EXPECT_EQ(result_, 1);
}

TEST_F(TaskTest, FutureTimesOut) {
  Future<int> future(process_);
  future.SetAfter(1s, -1);
  scope_.Spawn(StoreResult(future));
  simulation_.RunFor(1s);
  EXPECT_EQ(result_, -1);
}

TEST_F(TaskTest, CancelledWaiterIsNotResumed) {
  Future<int> future(process_);
  const auto set_value = future.GetSetter();
  scope_.Spawn(StoreResult(std::move(future)));
  set_value(1);
  scope_.CancelAll();
  set_value(2);
  simulation_.RunFor(1s);
  EXPECT_EQ(result_, 0);
}

}  // namespace
}  // namespace petal
