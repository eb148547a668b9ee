#include "storage/repair/salvage_plan.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

constexpr BlockRange kBlocks = {0, 1};

RecordBatch MakeReplica(RecordKind kind, Version last) {
  return {.ranges = {kBlocks},
          .progress = {.last = last},
          .layers = {.head = 1},
          .records = {.records = {{0, 1, kind}}}};
}

TEST(SalvagePlanTest, LostRecordAndWhiteoutAreDifferentContents) {
  for (const auto& [older, newer] : {std::pair(RecordKind::kLost, RecordKind::kWhiteout),
                                     std::pair(RecordKind::kWhiteout, RecordKind::kLost)}) {
    const RecordBatch replicas[] = {MakeReplica(older, {1, 5}), MakeReplica(newer, {1, 9})};
    const auto steps = PlanSalvageSteps(replicas, {.head = 1}, kBlocks, {});
    ASSERT_TRUE(steps.ok());
    ASSERT_FALSE(steps->empty());
    EXPECT_EQ(steps->front().source, 1);
  }
}

}  // namespace
}  // namespace petal
