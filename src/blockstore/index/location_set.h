#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "blockstore/byte_codec.h"
#include "blockstore/space/free_queue.h"
#include "blockstore/space/replaced_blocks.h"

namespace petal::blockstore {

// What one log record adds to a LocationSet, and then removes from it.
struct LocationChanges {
  std::vector<Location> added;
  std::vector<Location> removed;
  // These are removed too, but the record's replica keeps them.
  ReplacedBlocks replaced;

  void Encode(ByteVector& output) const;
};

// The locations of all leaves and of the data that they name. The log holds it, so that recovery
// finds the free space without reading a leaf. It does not depend on the size of the device.
class LocationSet {
 public:
  uint64_t GetCount() const { return count_; }
  // In memory and in a checkpoint.
  uint64_t GetSize() const { return chunk_count_ * sizeof(Chunk); }

  void Add(Location location) { SetMembership(location, true); }
  // Returns the members of the chunk `index`, which FindChunk has returned, that `other` lacks.
  std::vector<Location> ListDifference(uint32_t index, const LocationSet& other) const;

  // Applies encoded LocationChanges, passes the removed locations to `freed`, and appends the
  // others to `replaced`.
  void ApplyChanges(ByteReader& reader, FreeQueue& freed, ReplacedBlocks& replaced);

  // Returns the lowest index of a chunk from `first_index` on.
  std::optional<uint32_t> FindChunk(uint32_t first_index) const;
  void EncodeChunk(uint32_t index, ByteVector& output) const;
  // Replaces one chunk. Returns false if the bytes are invalid.
  bool DecodeChunk(ByteReader& reader);

  // Calls `function(group_index, bits)` for each aligned group of 64 locations that has a member.
  template <typename Function>
  void ForEachGroup(Function function) const {
    for (size_t index = 0; index < chunks_.size(); ++index) {
      for (size_t i = 0; chunks_[index] != nullptr && i < kChunkWordCount; ++i) {
        if (const uint64_t bits = (*chunks_[index])[i]) function(index * kChunkWordCount + i, bits);
      }
    }
  }

 private:
  static constexpr size_t kChunkWordCount = 128;
  static constexpr uint64_t kChunkLocationCount = kChunkWordCount * 64;
  using Chunk = std::array<uint64_t, kChunkWordCount>;

  Chunk& GetOrCreateChunk(size_t index);
  // Returns whether that changed the set.
  bool SetMembership(Location location, bool is_member);

  // A chunk is never removed, so every checkpoint restates all that an earlier record has changed.
  std::vector<std::unique_ptr<Chunk>> chunks_;
  uint64_t chunk_count_ = 0;
  uint64_t count_ = 0;
};

}  // namespace petal::blockstore
