#include "client/range_lock.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace petal
