#include "blockstore/block_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

TEST(BlockBufferTest, StripeBuffersAreAlignedAndDisjointAlsoBeyondThePoolAndAfterReuse) {
  std::vector<BlockBuffer> buffers;
  for (int round = 0; round < 2; ++round) {
    while (buffers.size() < 300) buffers.emplace_back(kStripeBlocks);
    std::vector<uintptr_t> addresses;
    for (const BlockBuffer& buffer : buffers) {
      addresses.push_back(reinterpret_cast<uintptr_t>(buffer.GetBlocks(0).data()));
      EXPECT_EQ(addresses.back() % kBlockSize, 0U);
    }
    std::ranges::sort(addresses);
    for (size_t i = 1; i < addresses.size(); ++i)
      EXPECT_GE(addresses[i] - addresses[i - 1], kStripeSize);
    buffers.erase(buffers.begin() + 100, buffers.end() - 20);
  }
}

}  // namespace
}  // namespace petal::blockstore
