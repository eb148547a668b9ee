#pragma once

#include <algorithm>
#include <cstring>

#include "client/requests/request.h"

// Maps a request's bytes to the blocks that it covers, wholly or partly.
namespace petal {

// The part of the byte range of `request` that lies in `blocks`.
struct Overlap {
  uint64_t request_offset;
  uint64_t blocks_offset;
  uint64_t length;
};

inline Overlap GetOverlap(const Request& request, BlockRange blocks) {
  const uint64_t begin = std::max(request.offset, blocks.begin * kBlockSize);
  const uint64_t end = std::min(request.offset + request.length, blocks.end * kBlockSize);
  return {begin - request.offset, begin - blocks.begin * kBlockSize, end - begin};
}

// Changes `buffer`, the content of `disk_block`, as the write `request` does.
inline void ApplyToBlock(const Request& request, uint64_t disk_block, MutableByteSpan buffer) {
  const Overlap part = GetOverlap(request, {disk_block, disk_block + 1});
  if (!request.HasOwnData()) {
    std::memset(&buffer[part.blocks_offset], 0, part.length);
  } else {
    std::memcpy(&buffer[part.blocks_offset], &request.write_data[part.request_offset], part.length);
  }
}

// Calls function(disk_block, index) for each block that `request` covers only partly. The index is
// 0 for its first block, and otherwise 1.
template <typename Function>
void ForEachEdgeIndex(const Request& request, Function function) {
  const BlockRange blocks = request.GetBlocks();
  for (uint64_t index = 0; index < std::min<uint64_t>(2, blocks.GetCount()); ++index) {
    const uint64_t block = index == 0 ? blocks.begin : blocks.end - 1;
    if (GetOverlap(request, {block, block + 1}).length != kBlockSize) function(block, index);
  }
}

// Calls function(disk_block, buffer) for each of those blocks.
template <typename Function>
void ForEachEdge(Request& request, Function function) {
  ForEachEdgeIndex(request, [&](uint64_t block, uint64_t index) {
    function(block, MutableByteSpan(request.edge_blocks).subspan(index * kBlockSize, kBlockSize));
  });
}

}  // namespace petal
