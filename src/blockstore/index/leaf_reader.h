#pragma once

#include "blockstore/device_io.h"
#include "blockstore/index/leaf_directory.h"

namespace petal::blockstore {

struct LeafReference {
  SegmentId segment;
  uint64_t first_block = 0;
  LeafAddress address;
};

// Returns whether the copy `copy_index` could be read into `block` and matches its checksum.
Task<bool> ReadLeafCopy(DeviceIo io, LeafReference leaf, size_t copy_index, MutableByteSpan block);

enum class LeafReadResult {
  kIntact,
  kCopyDamaged,    // `block` holds the leaf all the same.
  kDeviceFailing,  // Its superblock cannot be read either, so a later read may succeed.
  kLost,
};

Task<LeafReadResult> ReadLeaf(DeviceIo io, LeafReference leaf, MutableByteSpan block);

}  // namespace petal::blockstore
