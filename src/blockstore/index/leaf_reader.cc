#include "blockstore/index/leaf_reader.h"

namespace petal::blockstore {

constexpr int kLeafReadAttemptCount = 4;

Task<bool> ReadLeafCopy(DeviceIo io, LeafReference leaf, size_t copy_index, MutableByteSpan block) {
  const Status status = co_await io.Read(leaf.address.locations[copy_index], block);
  co_return status.ok() &&
      ComputeDataChecksum(leaf.segment, leaf.first_block, block) == leaf.address.checksum;
}

Task<LeafReadResult> ReadLeaf(DeviceIo io, LeafReference leaf, MutableByteSpan block) {
  for (int attempt = 0; attempt < kLeafReadAttemptCount; ++attempt) {
    for (size_t copy_index = 0; copy_index < kLeafCopyCount; ++copy_index) {
      const bool is_intact = co_await ReadLeafCopy(io, leaf, copy_index, block);
      if (!is_intact) continue;
      co_return attempt + copy_index == 0 ? LeafReadResult::kIntact : LeafReadResult::kCopyDamaged;
    }
    const Status status = co_await io.Read(0, block);
    if (!status.ok() || !DecodeSuperblock(block).has_value())
      co_return LeafReadResult::kDeviceFailing;
  }
  co_return LeafReadResult::kLost;
}

}  // namespace petal::blockstore
