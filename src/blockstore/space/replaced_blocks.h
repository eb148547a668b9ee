#pragma once

#include <algorithm>
#include <vector>

#include "blockstore/space/free_queue.h"

namespace petal::blockstore {

// The locations that one replica's unacknowledged writes have freed. A new owner may abandon such a
// write, and the replaced data may then be the last intact copy. So they are not reused before the
// write is acknowledged, unless the device has no other space. The list is only a hint: its user
// identifies the data by a checksum. See journal/bugs/abandoned-overwrite.md.
class ReplacedBlocks {
 public:
  // The blocks of the largest request.
  static constexpr size_t kMaxCount = 8192;

  struct Entry {
    // The replica's last write when the location was freed, and the batch that freed it.
    Version version;
    uint64_t batch_number = 0;
    Location location = 0;
  };

  // Returns whether the locations that `change` frees are kept.
  static bool CoversChange(const Change& change) {
    return change.kind != ChangeKind::kRepair && change.blocks.GetCount() != 0 &&
           change.blocks.GetCount() <= kMaxCount;
  }

  // Oldest first.
  const std::vector<Entry>& GetEntries() const { return entries_; }

  // Empties `replaced`. The locations beyond kMaxCount go to `freed`.
  void AddLocations(FreeQueue& replaced, Version version, FreeQueue& freed) {
    replaced.Drain([&](Location location) {
      if (entries_.size() == kMaxCount) return freed.Add({location});
      entries_.push_back({version, freed.GetBatchNumber(), location});
    });
  }

  // A replica with a gap keeps its entries, because its sync may still revert their writes.
  void ReleaseAcknowledged(const ReplicaProgress& progress, Version watermark, FreeQueue& freed) {
    if (!progress.IsComplete()) return;
    auto end = entries_.begin();
    for (; end != entries_.end() && end->version <= watermark; ++end) freed.Add({end->location});
    entries_.erase(entries_.begin(), end);
    if (entries_.empty() && entries_.capacity() > kMaxUnusedCapacity) entries_.shrink_to_fit();
  }

  void ReleaseAll(FreeQueue& freed) {
    for (const Entry& entry : std::exchange(entries_, {})) freed.Add({entry.location});
  }

  // Removes the entries for which `predicate` returns true.
  template <typename Predicate>
  void RemoveEntries(Predicate predicate) {
    std::erase_if(entries_, predicate);
  }

 private:
  static constexpr size_t kMaxUnusedCapacity = 64;

  std::vector<Entry> entries_;
};

}  // namespace petal::blockstore
