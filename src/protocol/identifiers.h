#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace petal {

// The global state assigns these. They start at 1 and are never reused; 0 means none.
using DiskId = uint32_t;
using ServerId = uint32_t;
using StoreId = uint32_t;

// The number of commands that the global state has applied. A placement map's epoch and a store's
// incarnation are the value at the command that created them.
using Epoch = uint64_t;

// Counts a disk's ownership changes.
using Generation = uint32_t;

// A copy-on-write layer of a disk. Writes go to the head layer; a snapshot is a lower one.
using Layer = uint32_t;

// One of the interleaved parts of a disk that is replicated as a unit.
struct SegmentId {
  DiskId disk = 0;
  uint32_t index = 0;

  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SegmentId& id) {
    return Hash::combine(std::move(hash), id.disk, id.index);
  }
};

// A position in a segment's write history. An owner numbers its writes to each segment 1, 2, 3 and
// so on; sequence 0 is the state at which its generation starts.
struct Version {
  Generation generation = 0;
  uint64_t sequence = 0;

  friend auto operator<=>(const Version&, const Version&) = default;
};

// The blocks [begin, end) of a segment, numbered consecutively within that segment.
struct BlockRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t GetCount() const { return end - begin; }
  friend auto operator<=>(const BlockRange&, const BlockRange&) = default;
};

// A disk has at most this many slots, and so segments.
inline constexpr uint32_t kMaxSlotCount = 1024;

// No segment has a block at or above this index.
inline constexpr uint64_t kSegmentBlockLimit = uint64_t{1} << 32;

}  // namespace petal
