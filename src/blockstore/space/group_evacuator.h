#pragma once

#include "blockstore/background_pacer.h"
#include "blockstore/space/block_mover.h"

namespace petal::blockstore {

// Plans moves that empty whole groups of the FreeSpaceMap: their blocks fill the free blocks of
// other groups. No map leads from a location to its record, so it chooses many groups at once, and
// finds their records in one scan of all indexes.
class GroupEvacuator {
 public:
  // A group that holds this many consecutive blocks of one stripe is not evacuated.
  static constexpr uint32_t kProtectedRunLength = 16;

  GroupEvacuator(const StoreState& state, IndexPager& pager, FreeSpaceMap& free_space)
      : state_(state), pager_(pager), free_space_(free_space) {}

  // Replaces the chosen groups by the emptiest ones of the next part of the device.
  Task<> ChooseGroups(BackgroundPacer& pacer);
  void ForgetGroups();
  // Returns the moves for up to `group_count` of the chosen groups, with their destinations taken.
  std::vector<BlockMove> PlanMoves(size_t group_count);

 private:
  struct Group {
    uint64_t index = 0;
    std::vector<BlockMove> moves;
  };

  void SelectEmptiestGroups();
  void AddRecords(SegmentId segment, const IndexPage& page, uint64_t first_block);
  bool CanEvacuate(Group& group) const;
  // Takes a destination for each move, or returns false and takes none.
  bool TakeDestinations(std::span<BlockMove> moves);
  // Returns 0 unless the group was chosen.
  uint32_t GetGroupNumber(uint64_t group_index) const {
    return group_index - window_begin_ < group_numbers_.size()
               ? group_numbers_[group_index - window_begin_]
               : 0;
  }

  const StoreState& state_;
  IndexPager& pager_;
  FreeSpaceMap& free_space_;
  std::vector<Group> groups_;  // The emptiest is last.
  // For each group from window_begin_ on, 1 + its original index in groups_; 0 if it was not
  // chosen.
  std::vector<uint32_t> group_numbers_;
  uint64_t window_begin_ = 0;
  uint64_t next_window_begin_ = 0;
  uint64_t destination_group_index_ = 0;
};

}  // namespace petal::blockstore
