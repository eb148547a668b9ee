#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace petal {

// Identifies the content of a disk: the XOR of the 128-bit XXH3 hashes of its non-zero blocks, each
// seeded with its block number. It depends neither on the disk's size nor on which zeros are holes,
// and follows from an earlier digest and the blocks that have changed since.
struct ContentDigest {
  // Fails unless `text` is a result of Format.
  static StatusOr<ContentDigest> Parse(std::string_view text);
  std::string Format() const;

  // Adds the blocks of `data`, or removes them if they were added before. `offset` is a multiple of
  // kBlockSize, and a partial last block continues with zeros.
  void ToggleBlocks(uint64_t offset, std::string_view data);

  friend bool operator==(const ContentDigest&, const ContentDigest&) = default;

  uint64_t low = 0;
  uint64_t high = 0;
};

// Returns the runs of blocks of `data` that hold a non-zero byte.
std::vector<std::string_view> ListNonzeroRuns(std::string_view data);

}  // namespace petal
