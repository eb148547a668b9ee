#pragma once

#include <vector>

#include "blockstore/device_format.h"

namespace petal::blockstore {

// Consecutive blocks of the device.
struct Extent {
  Location location = 0;
  uint32_t count = 0;

  uint64_t GetEnd() const { return uint64_t{location} + count; }
  friend bool operator==(const Extent&, const Extent&) = default;
};

// The free blocks, indexed by the length of their runs. A run is a maximal free extent within one
// aligned group of kMaxRunLength blocks. It takes 11 bits for 8 blocks.
class FreeSpaceMap {
 public:
  static constexpr uint32_t kMaxRunLength = 64;
  static constexpr uint64_t kEmptyGroup = ~uint64_t{0};

  FreeSpaceMap() : FreeSpaceMap(std::vector<uint64_t>(1)) {}
  // Bit i of groups[k] is set if location k * kMaxRunLength + i is free. Requires a group.
  explicit FreeSpaceMap(std::vector<uint64_t> groups);

  uint64_t GetFreeCount() const { return free_count_; }
  uint64_t GetGroupCount() const { return groups_.size(); }
  // A bit for each free block of the group.
  uint64_t GetGroup(uint64_t index) const { return groups_[index]; }
  // Returns the number of consecutive free blocks from `location` on, up to `limit`.
  uint32_t CountFreeBlocksAt(uint64_t location, uint32_t limit) const;

  // The searches require a free block. They compare lengths above 8 after rounding them down by up
  // to a third, and prefer the lowest location.

  Extent FindLongestRun() const;
  // Returns the shortest run of at least `count` blocks, or else the longest.
  Extent FindBestRun(uint32_t count) const;
  Location FindLowestFreeBlock() const;
  Location FindHighestFreeBlock() const;

  // `extent` must be free, and `location` must not be.
  void Take(Extent extent);
  void Free(Location location);
  // Adds the free `extent`, which lies beyond all earlier locations.
  void Extend(Extent extent);

  // Marks the empty groups that have not been discarded since their last use. Take ends that state.
  void MarkEmptyGroupsUnused();
  // Returns the first consecutive unused groups from the location `begin` on, with at most
  // `max_count` blocks. The result is empty if there are none.
  Extent FindUnusedGroups(uint64_t begin, uint64_t max_count) const;
  // Frees a result of FindUnusedGroups that was taken.
  void FreeDiscardedGroups(Extent extent);

 private:
  using ClassMask = uint16_t;  // A set of length classes.
  static constexpr size_t kFanOut = 32;

  enum class GroupState : uint8_t { kUsed, kEmpty, kUnused, kDiscarded };

  // Returns the group count if no group from `begin_index` on has `state`.
  size_t FindState(size_t begin_index, GroupState state) const;
  // Returns the first group with a run of `classes`, ascending for `direction` 1 and descending for
  // -1.
  size_t FindOutermostGroup(int direction, ClassMask classes = UINT16_MAX) const;
  Extent FindRunOfClass(int length_class) const;
  void UpdateSummaries(size_t group_index);
  // Rebuilds the levels above 0.
  void BuildSummaries();
  ClassMask CombineChildren(size_t level, size_t parent_index) const;

  std::vector<uint64_t> groups_;  // A bit for each free block.
  std::vector<GroupState> states_;
  // A tree. Level 0 has the classes of each group's runs, and each higher level has the union of
  // kFanOut elements of the level below. The last level has one element.
  std::vector<std::vector<ClassMask>> levels_;
  uint64_t free_count_ = 0;
};

}  // namespace petal::blockstore
