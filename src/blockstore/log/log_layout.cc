#include "blockstore/log/log_layout.h"

#include <algorithm>

namespace petal::blockstore {

Task<StatusOr<LogLayout>> LogLayout::Load(DeviceIo io, Superblock superblock, Commit commit,
                                          uint64_t begin) {
  const Status damaged =
      absl::DataLossError("a link between overflow blocks of the log is damaged");
  const auto is_in_data_area = [&superblock](Location location) {
    return location >= superblock.GetFirstDataLocation() && location < superblock.block_count;
  };
  LogLayout layout(superblock);
  layout.first_needed_index_ = begin / kLogPayloadSize;
  uint64_t end_index = commit.end.position / kLogPayloadSize;  // Above the next link's index.
  const BlockBuffer buffer(1);
  Location location = commit.checkpoint.last_overflow_location;
  while (location != 0 && end_index > layout.first_needed_index_) {
    if (!is_in_data_area(location) || layout.GetBlockCount() > superblock.block_count) {
      co_return damaged;
    }
    const Status status = co_await io.Read(location, buffer.GetBlocks(0));
    if (!status.ok())
      co_return absl::UnavailableError("cannot read the log: " + GetMessage(status));
    const OverflowLinks links = LoadStruct<LogBlockHeader>(buffer.GetBlocks(0)).overflow_links;
    if (links.front().location != location) co_return damaged;
    for (const OverflowLink& link : links) {
      location = link.location;
      const uint32_t distance = static_cast<uint32_t>(end_index) - link.log_block_index;
      if (location == 0 || distance > end_index - layout.first_needed_index_) co_return layout;
      if (distance == 0 || !is_in_data_area(location)) co_return damaged;
      // The last link is the first of the header that is read next.
      if (&link == &links.back()) break;
      end_index -= distance;
      layout.overflow_blocks_.push_front({end_index, location});
    }
  }
  co_return layout;
}

Location LogLayout::GetLocation(uint64_t log_block_index) const {
  const auto block = std::ranges::lower_bound(overflow_blocks_, log_block_index, {},
                                              &OverflowBlock::log_block_index);
  return block != overflow_blocks_.end() && block->log_block_index == log_block_index
             ? block->location
             : superblock_.GetLogLocation(log_block_index);
}

std::optional<Location> LogLayout::GetParityLocation(uint64_t log_block_index) const {
  const uint64_t group_index =
      GetStripeStart(log_block_index) / kParityGroupSize + log_block_index % GetParityStride();
  if (!parity_locations_.empty()) return parity_locations_[group_index % parity_locations_.size()];
  if (superblock_.parity_block_count == 0) return std::nullopt;
  return superblock_.GetFirstParityLocation() + group_index % superblock_.parity_block_count;
}

std::optional<Location> LogLayout::GetSpareParityLocation(uint64_t log_block_index) const {
  const Location location = superblock_.spare_parity_locations[log_block_index % GetParityStride()];
  if (location == 0 || location >= superblock_.block_count) return std::nullopt;
  return location;
}

bool LogLayout::IsParityReused(uint64_t log_block_index, uint64_t end_index) const {
  const uint64_t location_count =
      parity_locations_.empty() ? superblock_.parity_block_count : parity_locations_.size();
  const uint64_t distance = GetStripeStart(end_index) - GetStripeStart(log_block_index);
  return distance / kParityGroupSize + GetParityStride() > location_count;
}

Extent LogLayout::GetExtent(uint64_t log_block_index, uint64_t max_count) const {
  Extent extent = {GetLocation(log_block_index), 1};
  while (extent.count < max_count &&
         GetLocation(log_block_index + extent.count) == extent.GetEnd()) {
    ++extent.count;
  }
  return extent;
}

OverflowLinks LogLayout::AddOverflowBlock(uint64_t log_block_index, Location location) {
  overflow_blocks_.push_back({log_block_index, location});
  OverflowLinks links;
  auto block = overflow_blocks_.rbegin();
  for (size_t i = 0; i < links.size() && block != overflow_blocks_.rend(); ++i, ++block) {
    links[i] = {static_cast<uint32_t>(block->log_block_index), block->location};
  }
  return links;
}

void LogLayout::ReleaseBefore(uint64_t position, FreeSpaceMap& free_space) {
  first_needed_index_ = position / kLogPayloadSize;
  while (!overflow_blocks_.empty() &&
         overflow_blocks_.front().log_block_index < first_needed_index_) {
    free_space.Free(overflow_blocks_.front().location);
    overflow_blocks_.pop_front();
  }
}

}  // namespace petal::blockstore
