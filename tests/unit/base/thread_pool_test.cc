#include "base/thread_pool.h"

#include <gmock/gmock.h>

#include <latch>
#include <set>

namespace petal {
namespace {

TEST(ThreadPoolTest, RunsInIndexOrderWithoutWorkers) {
  std::vector<size_t> indexes;
  ThreadPool().ForEachIndex(5, 2, [&](size_t index) { indexes.push_back(index); });
  EXPECT_THAT(indexes, ::testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(ThreadPoolTest, FinishesEachIndexOnceBeforeItReturns) {
  ThreadPool pool(3);
  for (size_t count = 0; count < 500; ++count) {
    std::vector<int> call_counts(count);
    pool.ForEachIndex(count, 1 + count % 7, [&](size_t index) { ++call_counts[index]; });
    ASSERT_THAT(call_counts, ::testing::Each(1));
  }
}

TEST(ThreadPoolTest, UsesEveryWorker) {
  ThreadPool pool(3);
  std::latch started(4);
  std::vector<std::thread::id> threads(4);
  pool.ForEachIndex(4, 1, [&](size_t index) {
    threads[index] = std::this_thread::get_id();
    started.arrive_and_wait();
  });
  EXPECT_EQ(std::set(threads.begin(), threads.end()).size(), 4);
}

}  // namespace
}  // namespace petal
