#include "storage/scrub/replica_comparison.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

using Records = std::vector<BlockRecord>;

constexpr RecordKind kData = RecordKind::kData;
constexpr RecordKind kZero = RecordKind::kZero;

// The live layers are 2, and 5 and above.
std::optional<uint64_t> FindDifference(const Records& left, const Records& right,
                                       const std::vector<BlockRange>& ignored = {}) {
  const LayerSet live_layers{.head = 5, .snapshots = {2}};
  const std::optional<uint64_t> block = FindDifferentBlock(left, right, live_layers, ignored);
  EXPECT_EQ(block, FindDifferentBlock(right, left, live_layers, ignored));
  return block;
}

TEST(ReplicaComparisonTest, AcceptsRecordsThatNoLiveLayerCanTellApart) {
  EXPECT_EQ(FindDifference({{7, 5, kZero}}, {}), std::nullopt);
  EXPECT_EQ(FindDifference({{7, 3, kData, 1}, {7, 5, kZero}}, {}), std::nullopt);
  EXPECT_EQ(FindDifference({{7, 1, kData, 1}, {7, 2, kData, 2}}, {{7, 2, kData, 2}}), std::nullopt);
  EXPECT_EQ(FindDifference({{7, 5, RecordKind::kDamaged, 1}}, {{7, 5, kData, 1}}), std::nullopt);
}

TEST(ReplicaComparisonTest, FindsADifferenceInAnyLiveLayer) {
  EXPECT_EQ(FindDifference({{7, 5, kData, 1}}, {{7, 5, kData, 2}}), 7);
  EXPECT_EQ(FindDifference({{7, 9, kData, 0}}, {}), 7);
  EXPECT_EQ(FindDifference({{7, 1, kData, 1}, {7, 3, kData, 2}}, {{7, 3, kData, 2}}), 7);
  EXPECT_EQ(FindDifference({{7, 2, kData, 1}, {7, 5, kZero}}, {{7, 2, kData, 1}}), 7);
}

TEST(ReplicaComparisonTest, SkipsOnlyTheIgnoredBlocks) {
  const Records left = {{3, 5, kData, 1}, {4, 5, kData, 1}, {8, 5, kData, 1}};
  EXPECT_EQ(FindDifference(left, {}, {{0, 1}, {3, 5}, {8, 9}}), std::nullopt);
  EXPECT_EQ(FindDifference(left, {}, {{3, 4}, {8, 9}}), 4);
}

}  // namespace
}  // namespace petal
