#include "protocol/geometry.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(GeometryTest, NumbersEachSegmentsBlocksConsecutively) {
  for (const uint32_t segment_count : {1, 2, 6}) {
    const Geometry geometry(segment_count);
    std::vector<uint64_t> block_counts(segment_count);
    for (uint64_t block = 0; block < 20 * kStripeBlocks; ++block) {
      for (uint32_t segment = 0; segment < segment_count; ++segment) {
        ASSERT_EQ(geometry.CountSegmentBlocks(segment, block), block_counts[segment]);
      }
      const uint32_t segment = geometry.GetSegmentIndex(block);
      ASSERT_EQ(geometry.GetDiskBlock(segment, block_counts[segment]++), block);
    }
  }
}

TEST(GeometryTest, SplitsARangeByStripeAndBySegment) {
  const Geometry geometry(2);
  const BlockRange blocks{63, 130};
  using Stripe = std::tuple<uint32_t, BlockRange, uint64_t>;
  std::vector<Stripe> stripes;
  geometry.ForEachStripe(blocks, [&](auto... fields) { stripes.emplace_back(fields...); });
  EXPECT_EQ(stripes,
            (std::vector<Stripe>{{0, {63, 64}, 63}, {1, {0, 64}, 64}, {0, {64, 66}, 128}}));

  std::map<uint32_t, BlockRange> parts;
  geometry.ForEachSegment(blocks,
                          [&](uint32_t segment, BlockRange part) { parts[segment] = part; });
  EXPECT_EQ(parts, (std::map<uint32_t, BlockRange>{{0, {63, 66}}, {1, {0, 64}}}));
}

}  // namespace
}  // namespace petal
