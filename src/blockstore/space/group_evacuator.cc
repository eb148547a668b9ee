#include "blockstore/space/group_evacuator.h"

#include <algorithm>
#include <bit>

#include "base/coverage.h"
#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

constexpr uint32_t kGroupSize = FreeSpaceMap::kMaxRunLength;
// The groups are chosen from 64 GiB at a time, so their records take at most 20 MiB.
constexpr uint64_t kWindowGroupCount = 1 << 18;
constexpr uint64_t kGroupsPerChosenGroup = 16;
constexpr uint64_t kScanStepPageCount = 256;

// `moves` ascends by location.
bool HasProtectedRun(std::span<const BlockMove> moves) {
  uint32_t length = 1;
  for (size_t i = 1; i < moves.size() && length < GroupEvacuator::kProtectedRunLength; ++i) {
    const BlockMove& previous = moves[i - 1];
    const BlockMove& move = moves[i];
    const bool continues = move.entry.location == previous.entry.location + 1 &&
                           move.segment == previous.segment && move.block > previous.block &&
                           move.block / kStripeBlocks == previous.block / kStripeBlocks;
    length = continues ? length + 1 : 1;
  }
  return length == GroupEvacuator::kProtectedRunLength;
}

}  // namespace

Task<> GroupEvacuator::ChooseGroups(BackgroundPacer& pacer) {
  SelectEmptiestGroups();
  SegmentId segment;
  uint64_t next_block = 0;
  for (bool is_finished = groups_.empty(); !is_finished;) {
    co_await pacer.BeginStep();
    const StoreState::ReplicaMap& replicas = state_.GetReplicas();
    for (uint64_t page_count = 0; page_count < kScanStepPageCount; ++page_count) {
      const auto replica = next_block < kSegmentBlockLimit ? replicas.lower_bound(segment)
                                                           : replicas.upper_bound(segment);
      is_finished = replica == replicas.end();
      if (is_finished) break;
      if (std::exchange(segment, replica->first) != replica->first) next_block = 0;
      const StatusOr<BlockRange> loaded = co_await pager_.LoadPrefix(segment, next_block);
      if (!loaded.ok()) co_return ForgetGroups();
      const auto add_page = [&](const IndexPage& page, BlockRange page_blocks) {
        ++page_count;
        AddRecords(segment, page, GetPageStart(page_blocks.begin));
      };
      next_block = pager_.GetView(segment, *loaded)
                       .VisitDataPages(*loaded, kScanStepPageCount - page_count, add_page);
    }
    pacer.EndStep();
  }
}

void GroupEvacuator::ForgetGroups() {
  groups_ = std::vector<Group>();
  group_numbers_ = std::vector<uint32_t>();
}

void GroupEvacuator::SelectEmptiestGroups() {
  window_begin_ = next_window_begin_;
  const uint64_t end = std::min(window_begin_ + kWindowGroupCount, free_space_.GetGroupCount());
  next_window_begin_ = end % free_space_.GetGroupCount();
  std::array<std::vector<uint32_t>, kGroupSize + 1> by_free_count;
  for (uint64_t index = window_begin_; index < end; ++index) {
    by_free_count[std::popcount(free_space_.GetGroup(index))].push_back(index);
  }
  // The other groups must keep enough free blocks for the data of the chosen ones.
  const uint64_t max_count =
      std::min(DivideRoundingUp(end - window_begin_, kGroupsPerChosenGroup) + 2,
               free_space_.GetFreeCount() / kGroupSize / 2);
  groups_.clear();
  for (uint32_t free_count = kGroupSize - 1; free_count > 0; --free_count) {
    for (const uint32_t index : by_free_count[free_count]) {
      if (groups_.size() < max_count) groups_.push_back({index});
    }
  }
  std::ranges::reverse(groups_);
  group_numbers_.assign(end - window_begin_, 0);
  for (uint32_t i = 0; i < groups_.size(); ++i)
    group_numbers_[groups_[i].index - window_begin_] = i + 1;
}

void GroupEvacuator::AddRecords(SegmentId segment, const IndexPage& page, uint64_t first_block) {
  for (const PageLayer& layer : page.GetLayers()) {
    uint32_t entry_index = 0;
    layer.stored.ForEach([&](uint32_t offset) {
      const IndexEntry entry = layer.entries[entry_index++];
      const uint32_t number = entry.HasData() ? GetGroupNumber(entry.location / kGroupSize) : 0;
      if (number == 0) return;
      groups_[number - 1].moves.push_back(
          {segment, static_cast<uint32_t>(first_block + offset), entry});
    });
  }
}

std::vector<BlockMove> GroupEvacuator::PlanMoves(size_t group_count) {
  std::vector<BlockMove> moves;
  for (; !groups_.empty() && group_count > 0; groups_.pop_back()) {
    Group& group = groups_.back();
    if (!CanEvacuate(group)) continue;
    if (!TakeDestinations(group.moves)) {
      ForgetGroups();
      break;
    }
    MarkCovered("blockstore.group_evacuated");
    moves.insert(moves.end(), group.moves.begin(), group.moves.end());
    --group_count;
  }
  return moves;
}

bool GroupEvacuator::CanEvacuate(Group& group) const {
  const uint64_t free_bits = free_space_.GetGroup(group.index);
  std::erase_if(group.moves, [free_bits](const BlockMove& move) {
    return (free_bits >> move.entry.location % kGroupSize & 1) != 0;
  });
  std::ranges::stable_sort(group.moves, {},
                           [](const BlockMove& move) { return move.entry.location; });
  // Any other block belongs to the log, or was written after the scan.
  return !group.moves.empty() && group.moves.size() + std::popcount(free_bits) == kGroupSize &&
         !HasProtectedRun(group.moves);
}

bool GroupEvacuator::TakeDestinations(std::span<BlockMove> moves) {
  size_t count = 0;
  for (uint64_t i = 0; i < std::min(kWindowGroupCount, free_space_.GetGroupCount()); ++i) {
    uint64_t free_bits = free_space_.GetGroup(destination_group_index_);
    if (free_bits == FreeSpaceMap::kEmptyGroup || GetGroupNumber(destination_group_index_) != 0)
      free_bits = 0;
    for (; free_bits != 0; free_bits &= free_bits - 1) {
      moves[count].destination =
          destination_group_index_ * kGroupSize + std::countr_zero(free_bits);
      free_space_.Take({moves[count].destination, 1});
      if (++count == moves.size()) return true;
    }
    destination_group_index_ = (destination_group_index_ + 1) % free_space_.GetGroupCount();
  }
  for (const BlockMove& move : moves.first(count)) free_space_.Free(move.destination);
  return false;
}

}  // namespace petal::blockstore
