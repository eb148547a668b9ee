#include "blockstore/space/free_space_map.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace petal::blockstore {
namespace {

constexpr uint32_t kGroupSize = FreeSpaceMap::kMaxRunLength;

// The shortest length of each class.
constexpr std::array<uint32_t, 16> kClassLengths = {1,  2,  3,  4,  5,  6,  7,  8,
                                                    10, 12, 14, 16, 24, 32, 48, 64};

// By length. Length 0 has the class of length 1.
constexpr auto kLengthClasses = [] {
  std::array<uint8_t, kGroupSize + 1> classes = {};
  for (uint32_t length = 1; length <= kGroupSize; ++length) {
    classes[length] = std::ranges::upper_bound(kClassLengths, length) - kClassLengths.begin() - 1;
  }
  return classes;
}();

// Requires 0 < count <= kGroupSize - offset.
uint64_t MakeBits(uint32_t offset, uint32_t count) {
  return ~uint64_t{0} >> (kGroupSize - count) << offset;
}

// Removes the lowest run from the nonempty `group`, and returns it, relative to the group.
Extent PopRun(uint64_t& group) {
  const uint32_t offset = std::countr_zero(group);
  const uint32_t count = std::countr_one(group >> offset);
  group &= group + (uint64_t{1} << offset);
  return {offset, count};
}

uint16_t GetRunClasses(uint64_t group) {
  // Isolated blocks are most of the runs on a full device.
  const uint64_t isolated = group & ~(group << 1) & ~(group >> 1);
  uint16_t classes = isolated != 0 ? 1 : 0;
  for (group -= isolated; group != 0;) classes |= 1 << kLengthClasses[PopRun(group).count];
  return classes;
}

}  // namespace

FreeSpaceMap::FreeSpaceMap(std::vector<uint64_t> groups)
    : groups_(std::move(groups)), states_(groups_.size()) {
  levels_.emplace_back(groups_.size());
  for (size_t i = 0; i < groups_.size(); ++i) {
    free_count_ += std::popcount(groups_[i]);
    states_[i] = groups_[i] == kEmptyGroup ? GroupState::kEmpty : GroupState::kUsed;
    levels_[0][i] = GetRunClasses(groups_[i]);
  }
  BuildSummaries();
}

void FreeSpaceMap::Extend(Extent extent) {
  groups_.resize(DivideRoundingUp(extent.GetEnd(), kGroupSize));
  states_.resize(groups_.size());
  levels_[0].resize(groups_.size());
  free_count_ += extent.count;
  for (size_t index = extent.location / kGroupSize; index < groups_.size(); ++index) {
    const uint64_t begin = std::max<uint64_t>(extent.location, index * kGroupSize);
    const uint64_t end = std::min(extent.GetEnd(), (index + 1) * kGroupSize);
    groups_[index] |= MakeBits(begin % kGroupSize, end - begin);
    if (groups_[index] == kEmptyGroup) states_[index] = GroupState::kEmpty;
    levels_[0][index] = GetRunClasses(groups_[index]);
  }
  BuildSummaries();
}

void FreeSpaceMap::BuildSummaries() {
  levels_.resize(1);
  for (size_t level = 0; levels_[level].size() > 1; ++level) {
    const size_t parent_count = DivideRoundingUp(levels_[level].size(), kFanOut);
    levels_[level].resize(parent_count * kFanOut);
    levels_.emplace_back(parent_count);
    for (size_t i = 0; i < parent_count; ++i) levels_[level + 1][i] = CombineChildren(level, i);
  }
}

uint32_t FreeSpaceMap::CountFreeBlocksAt(uint64_t location, uint32_t limit) const {
  uint64_t end = location;
  while (end - location < limit && end / kGroupSize < groups_.size()) {
    const int count = std::countr_one(groups_[end / kGroupSize] >> end % kGroupSize);
    end += count;
    if (count == 0 || end % kGroupSize != 0) break;
  }
  return std::min<uint64_t>(end - location, limit);
}

Extent FreeSpaceMap::FindLongestRun() const {
  return FindRunOfClass(std::bit_width(levels_.back()[0]) - 1);
}

Extent FreeSpaceMap::FindBestRun(uint32_t count) const {
  const auto lowest_class = std::ranges::lower_bound(kClassLengths, count) - kClassLengths.begin();
  const uint32_t classes = levels_.back()[0] >> lowest_class << lowest_class;
  return classes == 0 ? FindLongestRun() : FindRunOfClass(std::countr_zero(classes));
}

Location FreeSpaceMap::FindLowestFreeBlock() const {
  const size_t index = FindOutermostGroup(1);
  return index * kGroupSize + std::countr_zero(groups_[index]);
}

Location FreeSpaceMap::FindHighestFreeBlock() const {
  const size_t index = FindOutermostGroup(-1);
  return index * kGroupSize + std::bit_width(groups_[index]) - 1;
}

size_t FreeSpaceMap::FindOutermostGroup(int direction, ClassMask classes) const {
  size_t index = 0;
  for (size_t level = levels_.size() - 1; level-- > 0;) {
    index = index * kFanOut + (direction > 0 ? 0 : kFanOut - 1);
    while ((levels_[level][index] & classes) == 0) index += direction;
  }
  return index;
}

void FreeSpaceMap::Take(Extent extent) {
  free_count_ -= extent.count;
  for (uint64_t location = extent.location; location < extent.GetEnd();) {
    const uint32_t count = std::min(extent.GetEnd() - location, kGroupSize - location % kGroupSize);
    const uint64_t bits = MakeBits(location % kGroupSize, count);
    PETAL_CHECK((groups_[location / kGroupSize] & bits) == bits);
    if (groups_[location / kGroupSize] == kEmptyGroup)
      states_[location / kGroupSize] = GroupState::kUsed;
    groups_[location / kGroupSize] -= bits;
    UpdateSummaries(location / kGroupSize);
    location += count;
  }
}

void FreeSpaceMap::Free(Location location) {
  const uint64_t bit = MakeBits(location % kGroupSize, 1);
  PETAL_CHECK((groups_[location / kGroupSize] & bit) == 0);
  groups_[location / kGroupSize] |= bit;
  if (groups_[location / kGroupSize] == kEmptyGroup)
    states_[location / kGroupSize] = GroupState::kEmpty;
  ++free_count_;
  UpdateSummaries(location / kGroupSize);
}

void FreeSpaceMap::MarkEmptyGroupsUnused() {
  // The unconditional store lets the compiler vectorize the loop.
  for (GroupState& state : states_)
    state = state == GroupState::kEmpty ? GroupState::kUnused : state;
}

Extent FreeSpaceMap::FindUnusedGroups(uint64_t begin, uint64_t max_count) const {
  size_t index = FindState(begin / kGroupSize, GroupState::kUnused);
  Extent extent = {static_cast<Location>(index * kGroupSize), 0};
  for (; index < states_.size() && states_[index] == GroupState::kUnused &&
         extent.count + kGroupSize <= max_count;
       ++index) {
    extent.count += kGroupSize;
  }
  return extent;
}

void FreeSpaceMap::FreeDiscardedGroups(Extent extent) {
  free_count_ += extent.count;
  for (size_t index = extent.location / kGroupSize; index < extent.GetEnd() / kGroupSize; ++index) {
    PETAL_CHECK(groups_[index] == 0);
    groups_[index] = kEmptyGroup;
    states_[index] = GroupState::kDiscarded;
    UpdateSummaries(index);
  }
}

// A 4 TB device has 15 million groups, which memchr scans in under a millisecond.
size_t FreeSpaceMap::FindState(size_t begin_index, GroupState state) const {
  const void* const found = std::memchr(states_.data() + begin_index, static_cast<int>(state),
                                        states_.size() - begin_index);
  return found == nullptr ? states_.size() : static_cast<const GroupState*>(found) - states_.data();
}

Extent FreeSpaceMap::FindRunOfClass(int length_class) const {
  PETAL_CHECK(length_class >= 0);
  const size_t index = FindOutermostGroup(1, 1 << length_class);
  for (uint64_t group = groups_[index];;) {
    const Extent run = PopRun(group);
    if (kLengthClasses[run.count] != length_class) continue;
    return {static_cast<Location>(index * kGroupSize + run.location), run.count};
  }
}

void FreeSpaceMap::UpdateSummaries(size_t group_index) {
  size_t index = group_index;
  ClassMask classes = GetRunClasses(groups_[index]);
  for (size_t level = 0;
       std::exchange(levels_[level][index], classes) != classes && level + 1 < levels_.size();
       ++level) {
    index /= kFanOut;
    classes = CombineChildren(level, index);
  }
}

FreeSpaceMap::ClassMask FreeSpaceMap::CombineChildren(size_t level, size_t parent_index) const {
  const ClassMask* const children = &levels_[level][parent_index * kFanOut];
  ClassMask classes = 0;
  for (size_t i = 0; i < kFanOut; ++i) classes |= children[i];
  return classes;
}

}  // namespace petal::blockstore
