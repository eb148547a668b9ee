#pragma once

#include <deque>
#include <vector>

#include "blockstore/block_mask.h"
#include "blockstore/free_space_map.h"
#include "blockstore/index_entry.h"

namespace petal::blockstore {

// Entries that have left the index, in the order of the batches that removed them. Their locations
// stay allocated until neither recovery nor a pending read can need them.
class FreeQueue {
 public:
  // Sets the batch that later additions belong to.
  void SetBatchNumber(uint64_t batch_number) { batch_number_ = batch_number; }

  void Add(IndexEntry entry) {
    if (groups_.empty() || groups_.back().batch_number != batch_number_ ||
        groups_.back().entries.size() >= BlockMask::kSize) {
      AddAll(std::move(spare_entries_));
      spare_entries_.clear();
    }
    groups_.back().entries.push_back(entry);
  }

  // Takes constant time.
  void AddAll(std::vector<IndexEntry>&& entries) {
    groups_.push_back({batch_number_, std::move(entries)});
  }

  // Frees the locations of the oldest group, if its batch is below `batch_number_limit`.
  bool ReleaseOldestGroup(uint64_t batch_number_limit, FreeSpaceMap& free_space) {
    if (groups_.empty() || groups_.front().batch_number >= batch_number_limit) return false;
    spare_entries_ = std::move(groups_.front().entries);
    groups_.pop_front();
    for (const IndexEntry& entry : spare_entries_) {
      if (entry.HasData()) free_space.Free(entry.location);
    }
    spare_entries_.clear();
    return true;
  }

  // Forgets all entries without freeing their locations.
  void Clear() { groups_.clear(); }

 private:
  struct Group {
    uint64_t batch_number = 0;
    std::vector<IndexEntry> entries;  // At most BlockMask::kSize.
  };

  std::deque<Group> groups_;
  std::vector<IndexEntry> spare_entries_;  // Empty; keeps its capacity for the next group.
  uint64_t batch_number_ = 0;
};

}  // namespace petal::blockstore
