#pragma once

#include <gtest/gtest.h>

#include "base/coverage.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {

// A formatted store on a 16 MiB drive.
class StoreFixture : public testing::Test {
 protected:
  static constexpr SegmentId kSegment = {7, 3};
  static constexpr BlockRange kAllBlocks = {0, kSegmentBlockLimit};

  void SetUp() override {
    GetCoverageCounts().clear();
    ASSERT_EQ(host.Format(), absl::OkStatus());
  }

  BlockStore& GetStore() { return host.GetStore(); }
  WriteStamp MakeStamp(Layer layer = 0) { return {{1, ++sequence}, {}, layer}; }

  Status Write(uint64_t first_block, const std::string& data, Layer layer = 0) {
    return GetStore().Write(kSegment, MakeStamp(layer), first_block, AsBytes(data));
  }

  // Retries once after Unavailable, as the contract allows.
  Status WriteDurably(uint64_t first_block, const std::string& data, Layer layer = 0) {
    Status status = Write(first_block, data, layer);
    if (absl::IsUnavailable(status) && host.WaitDurable().ok()) {
      status = Write(first_block, data, layer);
    }
    return status.ok() ? host.WaitDurable() : status;
  }

  // Returns the value that MakeBlocks filled the block with; nullopt if the read fails.
  std::optional<uint64_t> ReadValue(uint64_t block, Layer layer = 0) {
    const StatusOr<std::string> data = host.Read(kSegment, layer, {block, block + 1});
    if (!data.ok()) return std::nullopt;
    const auto value = LoadStruct<uint64_t>(AsBytes(*data));
    EXPECT_TRUE(*data == MakeBlocks(value));
    return value;
  }

  // Returns the drive offset of the block that is filled with `value`.
  uint64_t FindOffset(uint64_t value) {
    for (const auto& [index, block] : host.GetDrive().CopyImage()) {
      if (AsStringView(*block) == MakeBlocks(value)) return index * kBlockSize;
    }
    ADD_FAILURE() << "no block holds value " << value;
    return 0;
  }

  StoreHost host{1, 16 * kMiB};
  uint64_t sequence = 0;
};

}  // namespace petal::blockstore
