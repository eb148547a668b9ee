#include "blockstore/log_parity.h"

#include <algorithm>
#include <functional>

namespace petal::blockstore {
namespace {

// An unreadable block counts as zeros.
Task<> ReadIntoParity(DeviceIo io, Location location, BlockBytes& parity) {
  const BlockBuffer buffer(1);
  const Status status = co_await io.Read(location, buffer.GetBlocks(0));
  if (status.ok()) AddToParity(buffer.GetBlocks(0), parity);
}

}  // namespace

void AddToParity(ByteSpan block, BlockBytes& parity) {
  std::ranges::transform(parity, block, parity.begin(), std::bit_xor<uint8_t>());
}

Task<BlockBytes> ComputeLogParity(DeviceIo io, const LogLayout& layout, uint64_t log_block_index) {
  BlockBytes parity = {};
  for (uint64_t index = log_block_index / kParityGroupSize * kParityGroupSize;
       index < log_block_index; ++index) {
    co_await ReadIntoParity(io, layout.GetLocation(index), parity);
  }
  co_return parity;
}

Task<std::optional<BlockBytes>> ReconstructLogBlock(DeviceIo io, const LogLayout& layout,
                                                    uint64_t log_block_index, uint64_t chain) {
  const std::optional<Location> parity_location = layout.GetParityLocation(log_block_index);
  if (!parity_location.has_value()) co_return std::nullopt;
  BlockBytes block = co_await ComputeLogParity(io, layout, log_block_index);
  co_await ReadIntoParity(io, *parity_location, block);
  // The parity may cover any number of the later blocks, also those of a dropped batch.
  for (uint64_t index = log_block_index + 1; !DecodeLogBlock(chain, block).has_value(); ++index) {
    if (index % kParityGroupSize == 0) co_return std::nullopt;
    co_await ReadIntoParity(io, layout.GetLocation(index), block);
  }
  co_return block;
}

}  // namespace petal::blockstore
