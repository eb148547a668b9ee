#include "runtime/buffer_pool.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace petal {
namespace {

TEST(BufferPoolTest, BurstOfSmallBuffersDoesNotEvictALargeOne) {
  constexpr size_t kLargeSize = 256 * kKiB;
  BufferPool pool(kMiB);
  BufferPool::Buffer large = pool.Allocate(kLargeSize);
  std::vector<BufferPool::Buffer> burst(1000);
  for (BufferPool::Buffer& buffer : burst) buffer = pool.Allocate(4 * kKiB);
  burst.clear();
  *large = 1;
  large.reset();
  // A new mapping would be zero.
  EXPECT_EQ(*pool.Allocate(kLargeSize), 1);
}

}  // namespace
}  // namespace petal
