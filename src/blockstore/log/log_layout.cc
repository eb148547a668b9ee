#include "blockstore/log/log_layout.h"

#include <algorithm>

namespace petal::blockstore {
namespace {

Status MakeLinkError() {
  return absl::DataLossError("a link between overflow blocks of the log is damaged");
}

Task<Status> ReadLogBlock(DeviceIo io, Location location, MutableByteSpan block) {
  const Status status = co_await io.Read(location, block);
  if (status.ok()) co_return status;
  co_return absl::UnavailableError("cannot read the log: " + GetMessage(status));
}

bool IsInDataArea(const Superblock& superblock, Location location) {
  return location >= superblock.GetFirstDataLocation() && location < superblock.block_count;
}

}  // namespace

Task<StatusOr<LogLayout>> LogLayout::Load(DeviceIo io, Superblock superblock, Commit commit,
                                          OverflowLinks links, LogCursor begin) {
  LogLayout layout(superblock);
  layout.first_needed_index_ = begin.position / kLogPayloadSize;
  uint64_t end_index = commit.end.position / kLogPayloadSize;  // Above the next link's index.
  const Location last_location = commit.checkpoint.last_overflow_location;
  if (last_location == 0 || end_index <= layout.first_needed_index_) co_return layout;
  if (!IsInDataArea(superblock, last_location)) co_return MakeLinkError();
  if (links.front().location != last_location) {
    const BlockBuffer buffer(1);
    PETAL_CO_RETURN_IF_ERROR(co_await ReadLogBlock(io, last_location, buffer.GetBlocks(0)));
    links = LoadStruct<LogBlockHeader>(buffer.GetBlocks(0)).overflow_links;
    if (links.front().location != last_location) co_return MakeLinkError();
  }
  // The first `known_count` of `links` are in the layout already.
  for (size_t known_count = 0; layout.GetBlockCount() <= superblock.block_count;) {
    for (const OverflowLink& link : std::span(links).subspan(known_count)) {
      const uint32_t distance = static_cast<uint32_t>(end_index) - link.log_block_index;
      if (link.location == 0 || distance > end_index - layout.first_needed_index_) co_return layout;
      if (distance == 0 || !IsInDataArea(superblock, link.location)) co_return MakeLinkError();
      end_index -= distance;
      layout.overflow_blocks_.push_front({end_index, link.location});
    }
    // The earliest block has the most new links. If it is damaged, a later one has some of them.
    StatusOr<OverflowLinks> next_links = MakeLinkError();
    for (known_count = 0; !next_links.ok() && known_count + 1 < links.size(); ++known_count) {
      const OverflowBlock block = layout.overflow_blocks_[known_count];
      next_links = co_await layout.ReadVerifiedLinks(io, block, begin);
    }
    if (!next_links.ok()) co_return next_links.status();
    links = *next_links;
  }
  co_return MakeLinkError();
}

Task<StatusOr<OverflowLinks>> LogLayout::ReadVerifiedLinks(DeviceIo io, OverflowBlock block,
                                                           LogCursor begin) const {
  const BlockBuffer buffer(2);
  PETAL_CO_RETURN_IF_ERROR(co_await ReadLogBlock(io, block.location, buffer.GetBlocks(0)));
  const OverflowLinks links = LoadStruct<LogBlockHeader>(buffer.GetBlocks(0)).overflow_links;
  uint64_t chain = begin.chain;
  if (block.log_block_index > first_needed_index_) {
    const uint64_t index = block.log_block_index - 1;
    const bool is_overflow_block = links[1].log_block_index == static_cast<uint32_t>(index) &&
                                   IsInDataArea(superblock_, links[1].location);
    const Location location =
        is_overflow_block ? links[1].location : superblock_.GetLogLocation(index);
    PETAL_CO_RETURN_IF_ERROR(co_await ReadLogBlock(io, location, buffer.GetBlocks(1)));
    chain = LoadStruct<LogBlockHeader>(buffer.GetBlocks(1)).checksum;
  }
  if (!DecodeLogBlock(chain, buffer.GetBlocks(0)).has_value()) co_return MakeLinkError();
  co_return links;
}

std::optional<Location> LogLayout::FindOverflowLocation(uint64_t log_block_index) const {
  const auto block = std::ranges::lower_bound(overflow_blocks_, log_block_index, {},
                                              &OverflowBlock::log_block_index);
  if (block == overflow_blocks_.end() || block->log_block_index != log_block_index)
    return std::nullopt;
  return block->location;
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

OverflowLinks LogLayout::GetLastOverflowLinks() const {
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
