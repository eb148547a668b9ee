#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <bit>
#include <optional>

#include "protocol/identifiers.h"

namespace petal {

// An ordered set of segments, as one bitmap for each disk. It fits in the CPU's cache even if it
// holds every segment of a large cluster.
class SegmentSet {
 public:
  bool IsEmpty() const { return words_.empty(); }

  bool Contains(SegmentId id) const {
    const auto word = words_.find(GetKey(id));
    return word != words_.end() && (word->second & GetBit(id)) != 0;
  }

  void Insert(SegmentId id) {
    uint64_t& word = words_[GetKey(id)];
    if (word == 0) keys_.insert(GetKey(id));
    word |= GetBit(id);
  }

  void Erase(SegmentId id) {
    const auto word = words_.find(GetKey(id));
    if (word == words_.end()) return;
    word->second &= ~GetBit(id);
    if (word->second != 0) return;
    keys_.erase(word->first);
    words_.erase(word);
  }

  // Returns the first segment that is not below `start`.
  std::optional<SegmentId> FindFrom(SegmentId start) const {
    for (auto key = keys_.lower_bound(GetKey(start)); key != keys_.end(); ++key) {
      const auto word = words_.find(*key);
      const uint64_t skipped = word->first == GetKey(start) ? GetBit(start) - 1 : 0;
      const uint64_t bits = word->second & ~skipped;
      if (bits == 0) continue;
      return SegmentId{static_cast<DiskId>(word->first >> 32),
                       static_cast<uint32_t>(word->first) + std::countr_zero(bits)};
    }
    return std::nullopt;
  }

  std::optional<SegmentId> FindAfter(SegmentId id) const {
    return FindFrom({id.disk, id.index + 1});
  }

 private:
  static constexpr uint32_t kWordBits = 64;

  static uint64_t GetKey(SegmentId id) {
    return uint64_t{id.disk} << 32 | (id.index - id.index % kWordBits);
  }
  static uint64_t GetBit(SegmentId id) { return uint64_t{1} << id.index % kWordBits; }

  // No value is 0.
  absl::flat_hash_map<uint64_t, uint64_t> words_;
  absl::btree_set<uint64_t> keys_;
};

}  // namespace petal
