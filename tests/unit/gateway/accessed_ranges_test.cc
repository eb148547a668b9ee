#include "gateway/nbd/accessed_ranges.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace petal {
namespace {

TEST(AccessedRangesTest, AdjacentBytesDoNotOverlap) {
  AccessedRanges ranges;
  ranges.Add(10, 5);
  EXPECT_FALSE(ranges.Overlaps(0, 10));
  EXPECT_TRUE(ranges.Overlaps(14, 1));
  EXPECT_FALSE(ranges.Overlaps(15, 1));
}

TEST(AccessedRangesTest, RoundingKeepsEveryRangeAndSparesDistantBytes) {
  constexpr uint64_t kCount = 3 * AccessedRanges::kMaxRangeCount;
  constexpr uint64_t kStride = 5 * kBlockSize;
  AccessedRanges ranges;
  for (uint64_t index = 0; index < kCount; ++index) ranges.Add(kGiB + index * kStride, 1);
  EXPECT_LE(ranges.ListRanges().size(), AccessedRanges::kMaxRangeCount);
  for (uint64_t index = 0; index < kCount; ++index)
    ASSERT_TRUE(ranges.Overlaps(kGiB + index * kStride, 1));
  EXPECT_FALSE(ranges.Overlaps(0, kGiB));
}

}  // namespace
}  // namespace petal
