#include <gtest/gtest.h>

#include <vector>

#include "client/requests/request.h"
#include "protocol/geometry.h"

namespace petal {
namespace {

constexpr BlockRange kStripe{0, kStripeBlocks};

Fill MakeFill() {
  return {.part = {0, kStripe}, .parent_data = std::vector<uint8_t>(kStripeSize, 1)};
}

TEST(FillTest, ReplyMayOmitBlocksOnlyBesideTwoCurrentReplicas) {
  const FillHeader reply{.blocks = {1, 2}, .absent_mask = 1};
  Fill fill = MakeFill();
  EXPECT_EQ(fill.BuildPayload(GetStructBytes(reply), /*may_skip=*/false).code(),
            StatusCode::kUnavailable);
  ASSERT_EQ(fill.BuildPayload(GetStructBytes(reply), /*may_skip=*/true), absl::OkStatus());
  EXPECT_EQ(fill.payload.size(), sizeof(FillHeader) + kBlockSize);
}

TEST(FillTest, BlocksThatNeedNoParentDataAreRewrittenBesideOneCurrentReplica) {
  const FillHeader reply{.blocks = kStripe};
  for (const bool may_skip : {false, true}) {
    Fill fill = MakeFill();
    // No block needs that data.
    fill.parent_data = absl::DataLossError("the parent's block is damaged");
    ASSERT_EQ(fill.BuildPayload(GetStructBytes(reply), may_skip), absl::OkStatus());
    EXPECT_EQ(fill.payload.empty(), may_skip);
  }
}

}  // namespace
}  // namespace petal
