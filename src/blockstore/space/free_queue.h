#pragma once

#include <deque>

#include "blockstore/index/entry_array.h"
#include "blockstore/space/free_space_map.h"

namespace petal::blockstore {

// Entries that have left the index, in the order of the batches that removed them. Their locations
// stay allocated until neither recovery nor a pending read can need them.
class FreeQueue {
 public:
  // Sets the batch that later additions belong to.
  void SetBatchNumber(uint64_t batch_number) { batch_number_ = batch_number; }

  void Add(IndexEntry entry) {
    if (groups_.empty() || groups_.back().batch_number != batch_number_ ||
        groups_.back().entries.GetSize() == EntryArray::kMaxSize) {
      AddAll(std::exchange(spare_entries_, {}));
    }
    EntryArray& entries = groups_.back().entries;
    entries.Insert(entries.GetSize(), entry);
  }

  // Takes constant time.
  void AddAll(EntryArray&& entries) {
    if (entries.IsUniform()) entries.Clear();
    groups_.push_back({batch_number_, std::move(entries)});
  }

  // Frees the locations of the oldest group, if its batch is below `batch_number_limit`.
  bool ReleaseOldestGroup(uint64_t batch_number_limit, FreeSpaceMap& free_space) {
    if (groups_.empty() || groups_.front().batch_number >= batch_number_limit) return false;
    PopGroup([&free_space](IndexEntry entry) { free_space.Free(entry.location); });
    return true;
  }

  // Removes all entries, and calls `function(entry)` for those with data.
  template <typename Function>
  void DrainEntries(Function function) {
    while (!groups_.empty()) PopGroup(function);
  }
  // The same with `function(location)`.
  template <typename Function>
  void Drain(Function function) {
    DrainEntries([&function](IndexEntry entry) { function(entry.location); });
  }

  bool IsEmpty() const { return groups_.empty(); }
  // Requires an entry.
  uint64_t GetLastBatchNumber() const { return groups_.back().batch_number; }

  // Forgets all entries without freeing their locations.
  void Clear() { groups_.clear(); }

 private:
  struct Group {
    uint64_t batch_number = 0;
    EntryArray entries;
  };

  template <typename Function>
  void PopGroup(Function function) {
    spare_entries_ = std::move(groups_.front().entries);
    groups_.pop_front();
    for (uint32_t i = 0; i < spare_entries_.GetSize(); ++i) {
      const IndexEntry entry = spare_entries_[i];
      if (entry.HasData()) function(entry);
    }
    spare_entries_.Clear();
  }

  std::deque<Group> groups_;
  EntryArray spare_entries_;  // Empty; keeps its capacity for the next group.
  uint64_t batch_number_ = 0;
};

}  // namespace petal::blockstore
