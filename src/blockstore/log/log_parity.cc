#include "blockstore/log/log_parity.h"

#include <algorithm>
#include <functional>

namespace petal::blockstore {
namespace {

Task<std::optional<BlockBytes>> ReconstructFromParity(DeviceIo io, const LogLayout& layout,
                                                      BlockBytes parity, uint64_t log_block_index,
                                                      uint64_t chain) {
  const uint64_t stride = layout.GetParityStride();
  const uint64_t stripe_start = layout.GetStripeStart(log_block_index);
  // The parity may cover any number of the later blocks, also those of a dropped batch. There is a
  // candidate for each number.
  std::vector<BlockBytes> candidates = {parity};
  for (uint64_t index = log_block_index + stride; layout.GetStripeStart(index) == stripe_start;
       index += stride) {
    candidates.push_back(candidates.back());
    co_await ReadIntoParity(io, layout.GetLocation(index), candidates.back());
  }
  // It omits the earlier blocks that the last recovery did not need.
  for (uint64_t index = log_block_index;; index -= stride) {
    for (const BlockBytes& candidate : candidates) {
      if (DecodeLogBlock(chain, candidate).has_value()) co_return candidate;
    }
    if (index < stripe_start + stride) co_return std::nullopt;
    BlockBytes earlier_block = {};
    co_await ReadIntoParity(io, layout.GetLocation(index - stride), earlier_block);
    for (BlockBytes& candidate : candidates) AddToParity(earlier_block, candidate);
  }
}

}  // namespace

void AddToParity(ByteSpan block, BlockBytes& parity) {
  std::ranges::transform(parity, block, parity.begin(), std::bit_xor<uint8_t>());
}

Task<> ReadIntoParity(DeviceIo io, Location location, BlockBytes& parity) {
  const BlockBuffer buffer(1);
  const Status status = co_await io.Read(location, buffer.GetBlocks(0));
  if (status.ok()) AddToParity(buffer.GetBlocks(0), parity);
}

Task<StripeParity> ComputeStripeParity(DeviceIo io, const LogLayout& layout, uint64_t index,
                                       uint64_t end_index) {
  StripeParity parity(layout.GetParityStride());
  const BlockBuffer buffer(kParityGroupSize);
  while (index < end_index) {
    const Extent extent = layout.GetExtent(index, std::min(end_index - index, kParityGroupSize));
    const Status status = co_await io.Read(extent.location, buffer.GetBlocks(0, extent.count));
    for (uint32_t offset = 0; offset < extent.count; ++offset, ++index) {
      BlockBytes& group_parity = parity[index % parity.size()];
      if (status.ok()) {
        AddToParity(buffer.GetBlocks(offset), group_parity);
      } else {
        co_await ReadIntoParity(io, extent.location + offset, group_parity);
      }
    }
  }
  co_return parity;
}

Task<StatusOr<StripeParity>> WriteLogParity(DeviceIo io, const LogLayout& layout,
                                            uint64_t begin_index, uint64_t end_index) {
  const uint64_t stride = layout.GetParityStride();
  const BlockBuffer buffer(1);
  StripeParity unfinished_parity(stride);
  uint64_t index = layout.GetStripeStart(begin_index);
  if (index == end_index) co_return unfinished_parity;
  while (index < end_index) {
    const uint64_t stripe_end = std::min(end_index, index + kParityGroupSize * stride);
    StripeParity parity =
        co_await ComputeStripeParity(io, layout, std::max(index, begin_index), stripe_end);
    for (uint64_t offset = 0; offset < std::min(stride, stripe_end - index); ++offset) {
      const std::optional<Location> location = layout.GetParityLocation(index + offset);
      if (!location.has_value()) continue;
      std::ranges::copy(parity[offset], buffer.GetBlocks(0).begin());
      Future<Status> written(io.loop);
      io.device.Write(uint64_t{*location} * kBlockSize, buffer.GetBlocks(0), written.GetSetter());
      PETAL_CO_RETURN_IF_ERROR(co_await written);
    }
    if (layout.GetStripeStart(end_index) == index) unfinished_parity = std::move(parity);
    index = stripe_end;
  }
  PETAL_CO_RETURN_IF_ERROR(co_await io.Flush());
  co_return unfinished_parity;
}

Task<std::optional<BlockBytes>> ReconstructLogBlock(DeviceIo io, const LogLayout& layout,
                                                    uint64_t log_block_index, uint64_t chain,
                                                    std::vector<BlockBytes> recorded_parity) {
  const std::array locations = {layout.GetParityLocation(log_block_index),
                                layout.GetSpareParityLocation(log_block_index)};
  std::vector<BlockBytes> terms = recorded_parity;
  for (const std::optional<Location>& location : locations) {
    if (location.has_value()) co_await ReadIntoParity(io, *location, terms.emplace_back());
  }
  // Any record may be that of a prefix, whose blocks it then removes from a later term.
  std::vector<BlockBytes> parities = terms;
  for (size_t i = 0; i < recorded_parity.size(); ++i) {
    for (size_t j = i + 1; j < terms.size(); ++j)
      AddToParity(recorded_parity[i], parities.emplace_back(terms[j]));
  }
  std::optional<BlockBytes> block;
  for (size_t i = 0; i < parities.size() && !block.has_value(); ++i)
    block = co_await ReconstructFromParity(io, layout, parities[i], log_block_index, chain);
  co_return block;
}

}  // namespace petal::blockstore
