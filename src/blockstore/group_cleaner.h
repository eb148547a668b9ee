#pragma once

#include <cstdlib>

#include "blockstore/group_evacuator.h"

namespace petal::blockstore {

// Keeps empty groups available under load, so that the writes of a batch merge on a full device. It
// packs the blocks of the emptiest groups together, as a log-structured store does.
//
// An experiment, off unless PETAL_CLEAN_GROUPS is set: it saves most write requests at 86% full,
// but writes over three times the bytes. See journal/defragmentation.md.
class GroupCleaner {
 public:
  GroupCleaner(DeviceIo io, const StoreState& state, FreeSpaceMap& free_space, SpaceManager& space,
               LogWriter& log, const BlockReader& reader, BlockMover::CommitFunction commit)
      : loop_(io.loop),
        free_space_(free_space),
        space_(space),
        no_activity_(log, reader),
        pacer_(io.loop, no_activity_, Duration::zero()),
        mover_(io, state, free_space, log, std::move(commit)),
        evacuator_(state, free_space) {
    evacuator_.PackDestinations();
  }

  void RecordWrite() {
    if (is_enabled_ && ++write_count_ % 64 == 0 && tasks_.GetTaskCount() == 0)
      tasks_.Spawn(CleanGroups());
  }

 private:
  static constexpr size_t kStepGroupCount = 8;
  static constexpr uint64_t kMinEmptyGroupCount = 20;

  bool NeedsEmptyGroups() const {
    if (free_space_.GetFreeCount() > free_space_.GetGroupCount() * FreeSpaceMap::kMaxRunLength / 2)
      return false;
    uint64_t count = 0;
    for (uint64_t i = 0; i < free_space_.GetGroupCount(); ++i) {
      if (free_space_.GetGroup(i) == FreeSpaceMap::kEmptyGroup) ++count;
    }
    return count < kMinEmptyGroupCount;
  }

  Task<> CleanGroups() {
    co_await Sleep(loop_, Duration::zero());
    for (uint64_t count = 0;
         std::exchange(count, write_count_) != write_count_ && NeedsEmptyGroups();) {
      if (space_.CountSpareLocations() < kStepGroupCount * FreeSpaceMap::kMaxRunLength) break;
      const std::vector<BlockMove> moves = evacuator_.PlanMoves(kStepGroupCount);
      if (moves.empty()) {
        co_await evacuator_.ChooseGroups(pacer_);
      } else {
        co_await mover_.MoveBlocks(moves);
      }
    }
  }

  const bool is_enabled_ = std::getenv("PETAL_CLEAN_GROUPS") != nullptr;
  EventLoop& loop_;
  FreeSpaceMap& free_space_;
  SpaceManager& space_;
  ForegroundActivity no_activity_;
  BackgroundPacer pacer_;
  BlockMover mover_;
  GroupEvacuator evacuator_;
  uint64_t write_count_ = 0;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
