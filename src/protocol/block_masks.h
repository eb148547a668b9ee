#pragma once

#include <bit>
#include <cstdint>

#include "protocol/identifiers.h"

// Sets of at most 64 blocks, in which bit i stands for block `first_block + i`.
namespace petal {

inline uint64_t MakeBlockMask(BlockRange blocks, uint64_t first_block) {
  if (blocks.GetCount() == 0) return 0;
  return ~uint64_t{0} >> (64 - blocks.GetCount()) << (blocks.begin - first_block);
}

// `mask` must not be 0.
inline BlockRange GetEnclosingRange(uint64_t mask, uint64_t first_block) {
  return {first_block + std::countr_zero(mask), first_block + std::bit_width(mask)};
}

// Calls function(blocks) for each run of set bits, ascending.
template <typename Function>
void ForEachMaskedRange(uint64_t mask, uint64_t first_block, Function function) {
  while (mask != 0) {
    const int offset = std::countr_zero(mask);
    const BlockRange blocks{first_block + offset,
                            first_block + offset + std::countr_one(mask >> offset)};
    mask &= ~MakeBlockMask(blocks, first_block);
    function(blocks);
  }
}

}  // namespace petal
