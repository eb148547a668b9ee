#include "protocol/range_set.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace petal {
namespace {

constexpr uint64_t kBlockCount = 48;
using BlockBits = std::bitset<kBlockCount>;

BlockBits ConvertToBits(const std::vector<BlockRange>& ranges) {
  BlockBits bits;
  for (const BlockRange range : ranges) {
    for (uint64_t block = range.begin; block < range.end; ++block) bits.set(block);
  }
  return bits;
}

TEST(RangeSetTest, RandomOperationsMatchABitSet) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_range = [&] {
    const uint64_t begin = random() % kBlockCount;
    return BlockRange{begin, std::min(kBlockCount, begin + 1 + random() % 10)};
  };
  RangeSet set;
  BlockBits expected;
  for (int step = 0; step < 5000; ++step) {
    const BlockRange changed = draw_range();
    if (random() % 2 == 0) {
      set.Add(changed);
      expected |= ConvertToBits({changed});
    } else {
      set.Remove(changed);
      expected &= ~ConvertToBits({changed});
    }
    const BlockRange query = draw_range();
    const BlockBits common = expected & ConvertToBits({query});
    ASSERT_EQ(ConvertToBits(set.ListRanges(query, kBlockCount)), common);
    ASSERT_EQ(set.Overlaps(query), common.any());
    ASSERT_EQ(set.Contains(query), common.count() == query.GetCount());
    ASSERT_EQ(set.GetRangeCount(), (expected & ~(expected << 1)).count());
  }
}

}  // namespace
}  // namespace petal
