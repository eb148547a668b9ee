#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <thread>

#include "runtime/future.h"
#include "runtime/uring/timer_queue.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

using UringLoopTest = UringFixture;
using testing::ElementsAre;

TEST(TimerQueueTest, MatchesAnOrderedMapUnderRandomOperations) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::map<Time, TimerQueue::TimerId> expected;
  std::vector<TimerQueue::TimerId> cancelled_ids = {0};
  for (int step = 0; step < 50'000; ++step) {
    const Time time(Duration(random() >> 2));
    if (step % 5000 == 4999) {
      queue.RunExpired(time);
      ASSERT_GT(queue.GetNextDeadline(), time);
    } else if (random() % 3 != 0) {
      expected[time] = queue.AddAt(time, [&expected, time] {
        EXPECT_EQ(expected.begin()->first, time);
        expected.erase(time);
      });
    } else if (const auto entry = expected.lower_bound(time); entry != expected.end()) {
      queue.Cancel(cancelled_ids.emplace_back(entry->second));
      expected.erase(entry);
    }
    queue.Cancel(cancelled_ids[random() % cancelled_ids.size()]);
    ASSERT_LE(queue.GetNextDeadline(), expected.empty() ? Time::max() : expected.begin()->first);
  }
  queue.RunExpired(Time::max());
  EXPECT_TRUE(expected.empty());
  EXPECT_EQ(queue.GetNextDeadline(), Time::max());
}

TEST_F(UringLoopTest, TheEventTimeIsNeverFromAnEarlierCallback) {
  Time stall_end;
  const auto check_and_stall = [&] {
    const Time event_time = loop->GetEventTime();
    EXPECT_GE(event_time, stall_end);
    std::this_thread::sleep_for(1ms);
    EXPECT_EQ(loop->GetEventTime(), event_time);
    stall_end = event_time + 1ms;
  };
  for (const Duration delay : {0us, 0us, 1us, 1us}) loop->StartTimer(delay, check_and_stall);
  loop->PostFromAnyThread(check_and_stall);
  RunFor(1ms);
  EXPECT_GE(loop->GetEventTime(), stall_end);
}

TEST_F(UringLoopTest, RunsZeroDelayTimersInOrderUnlessCancelled) {
  std::vector<int> order;
  loop->StartTimer(0s, [&] {
    order.push_back(1);
    loop->StartTimer(0s, [&] { order.push_back(4); });
  });
  loop->CancelTimer(loop->StartTimer(0s, [&] { order.push_back(2); }));
  loop->StartTimer(0s, [&] { order.push_back(3); });
  RunUntil([&] { return order.size() == 3; });
  EXPECT_THAT(order, ElementsAre(1, 3, 4));
}

TEST_F(UringLoopTest, AnEarlierTimerShortensTheSleep) {
  loop->StartTimer(Duration::max(), [] { FAIL(); });
  loop->StartTimer(1h, [] { FAIL(); });
  const Time start_time = loop->GetTime();
  std::jthread poster([&] {
    std::this_thread::sleep_for(10ms);
    loop->PostFromAnyThread([&] { loop->StartTimer(5ms, [&] { loop->Stop(); }); });
  });
  loop->Run();
  EXPECT_GE(loop->GetTime() - start_time, 15ms);
}

TEST_F(UringLoopTest, AnEndlessZeroDelayChainStarvesNothing) {
  Timer timer(*loop);
  std::function<void()> restart = [&] { timer.Start(0s, restart); };
  restart();
  bool is_posted = false;
  loop->PostFromAnyThread([&] { is_posted = true; });
  RunFor(2ms);
  EXPECT_TRUE(is_posted);
}

TEST_F(UringLoopTest, DoesNotSpinWhileIdle) {
  const auto get_cpu_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  RunFor(1ms);
  const Duration start_cpu_time = get_cpu_time();
  RunFor(300ms);
  EXPECT_LT(get_cpu_time() - start_cpu_time, 100ms);
}

TEST_F(UringLoopTest, RunsEveryPostedCallback) {
  int call_count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 1000; ++index) {
        loop->PostFromAnyThread([&] {
          if (++call_count == 4000) loop->Stop();
        });
      }
    });
  }
  loop->Run();
  EXPECT_EQ(call_count, 4000);
}

TEST_F(UringLoopTest, DeliversSignals) {
  std::vector<int> signals;
  ASSERT_TRUE(
      loop->HandleSignals({SIGUSR1, SIGUSR2}, [&](int number) { signals.push_back(number); }).ok());
  raise(SIGUSR2);
  RunUntil([&] { return signals.size() == 1; });
  raise(SIGUSR1);
  RunUntil([&] { return signals.size() == 2; });
  EXPECT_THAT(signals, ElementsAre(SIGUSR2, SIGUSR1));
}

Task<int> ReturnAfterSleep(UringLoop& loop, int value) {
  loop.Stop();
  co_await Sleep(loop, 1ms);
  co_return value;
}

Task<> ReturnAtOnce() { co_return; }

TEST_F(UringLoopTest, RunsATaskToCompletion) {
  loop->RunTask(ReturnAtOnce());
  EXPECT_EQ(loop->RunTask(ReturnAfterSleep(*loop, 7)), 7);
}

TEST_F(UringLoopTest, SetupFailureNamesTheRemedy) {
  Status status;
  RunWithoutDescriptors([&] { status = UringLoop::Create().status(); });
  EXPECT_THAT(GetMessage(status), testing::ContainsRegex("io_uring is unavailable.*ulimit -n"));
}

}  // namespace
}  // namespace petal
