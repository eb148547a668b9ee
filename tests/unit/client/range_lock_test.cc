#include "client/requests/range_lock.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>
#include <random>
#include <set>

namespace petal {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RangeLockTest : public ::testing::Test {
 protected:
  std::deque<Request*> Release(const Request& request) {
    std::deque<Request*> ready;
    lock_.Release(request, ready);
    return ready;
  }

  RangeLock lock_;
};

TEST_F(RangeLockTest, WritesConflictExactlyIfTheyShareABlock) {
  Request first{Request::Kind::kWrite, 0, 512};
  Request same_block{Request::Kind::kZero, kBlockSize - 512, 512};
  Request next_block{Request::Kind::kWrite, kBlockSize, 512};
  EXPECT_TRUE(lock_.Acquire(first));
  EXPECT_FALSE(lock_.Acquire(same_block));
  EXPECT_TRUE(lock_.Acquire(next_block));
  EXPECT_THAT(Release(next_block), IsEmpty());
  EXPECT_THAT(Release(first), ElementsAre(&same_block));
}

TEST_F(RangeLockTest, ReadsShareABlockButDoNotOvertakeAWaitingWrite) {
  Request first_read{Request::Kind::kRead, 0, kBlockSize};
  Request second_read{Request::Kind::kExtents, 0, kBlockSize};
  Request write{Request::Kind::kWrite, 0, kBlockSize};
  Request late_read{Request::Kind::kRead, 0, kBlockSize};
  EXPECT_TRUE(lock_.Acquire(first_read));
  EXPECT_TRUE(lock_.Acquire(second_read));
  EXPECT_FALSE(lock_.Acquire(write));
  EXPECT_FALSE(lock_.Acquire(late_read));
  EXPECT_THAT(Release(second_read), IsEmpty());
  EXPECT_THAT(Release(first_read), ElementsAre(&write));
  EXPECT_THAT(Release(write), ElementsAre(&late_read));
  EXPECT_THAT(Release(late_read), IsEmpty());
  EXPECT_TRUE(lock_.IsEmpty());
}

TEST_F(RangeLockTest, AgreesWithAListOfAllRequestsForRangesOfAnyLength) {
  std::mt19937_64 random(1);
  std::list<Request> requests;
  std::set<const Request*> running;
  const auto is_blocked = [&](const Request& request) {
    for (const Request& earlier : requests) {
      if (&earlier == &request) break;
      if (earlier.offset < request.offset + request.length &&
          request.offset < earlier.offset + earlier.length &&
          (earlier.IsWrite() || request.IsWrite())) {
        return true;
      }
    }
    return false;
  };
  for (int step = 0; step < 5000; ++step) {
    if (requests.size() < 20) {
      Request& request = requests.emplace_back();
      request.kind = random() % 2 == 0 ? Request::Kind::kRead : Request::Kind::kZero;
      request.offset = random() % 10000 * kBlockSize;
      request.length = (1 + random() % (uint64_t{1} << random() % 14)) * kBlockSize;
      ASSERT_EQ(lock_.Acquire(request), !is_blocked(request));
      if (!is_blocked(request)) running.insert(&request);
      continue;
    }
    const auto released =
        std::next(requests.begin(), static_cast<ptrdiff_t>(random() % requests.size()));
    if (running.erase(&*released) == 0) continue;
    const std::deque<Request*> ready = Release(*released);
    requests.erase(released);
    std::deque<Request*> expected;
    for (Request& request : requests) {
      if (!is_blocked(request) && running.insert(&request).second) expected.push_back(&request);
    }
    ASSERT_EQ(ready, expected);
  }
}

}  // namespace
}  // namespace petal
