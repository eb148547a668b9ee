#pragma once

#include <map>
#include <vector>

#include "blockstore/index/leaf_codec.h"
#include "simulation/environment/simulated_drive.h"

namespace petal::blockstore {

struct StoredLeaf {
  BlockRange blocks;
  std::vector<uint64_t> offsets;  // Of its copies on the drive.
};

// Returns the index leaves on `drive`, including those in blocks that have been freed.
inline std::vector<StoredLeaf> FindStoredLeaves(const SimulatedDrive& drive) {
  const DriveImage image = drive.CopyImage();
  const auto superblock = LoadStruct<Superblock>(*image.at(0));
  std::map<std::string_view, size_t> indexes;
  std::vector<StoredLeaf> leaves;
  for (const auto& [location, block] : image) {
    if (location < superblock.GetFirstDataLocation()) continue;
    ByteReader reader(*block);
    BlockRange blocks = {reader.ReadVarint()};
    blocks.end = blocks.begin + reader.ReadVarint();
    reader = ByteReader(*block);
    BlockIndex index;
    FreeQueue replaced;
    if (!ApplyPatch(reader, {0, kSegmentBlockLimit}, blocks, index, replaced) ||
        index.GetEncodedSize() == 0)
      continue;
    const ByteSpan padding = reader.ReadBytes(reader.GetRemainingSize());
    if (std::ranges::count(padding, 0) != std::ssize(padding)) continue;
    const auto [entry, is_new] = indexes.emplace(AsStringView(*block), leaves.size());
    if (is_new) leaves.push_back({blocks});
    leaves[entry->second].offsets.push_back(location * kBlockSize);
  }
  return leaves;
}

// Damages every copy of `leaf`, so that FindStoredLeaves no longer returns it.
inline void DestroyLeaf(SimulatedDrive& drive, const StoredLeaf& leaf) {
  for (const uint64_t offset : leaf.offsets) drive.FlipBit(offset + kBlockSize - 1);
}

}  // namespace petal::blockstore
