#include "blockstore/log/log_block_repairer.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/log/parity_records.h"

namespace petal::blockstore {
namespace {

// The blocks after a stripe's end that are searched for its parity records. The record that ends
// the stripe precedes them, and takes up to 8 blocks unless it is an image of lost records.
constexpr uint64_t kMaxSearchBlockCount = 2048;
constexpr uint64_t kUsualRecordBlockCount = 16;

}  // namespace

Task<std::optional<BlockBytes>> LogBlockRepairer::ReconstructBlock(uint64_t index, uint64_t chain) {
  std::optional<BlockBytes> block = co_await ReconstructLogBlock(io_, layout_, index, chain, {});
  if (!block.has_value()) block = co_await ReconstructFromRecords(index, chain);
  if (!block.has_value()) {
    co_await ReconstructRecordBlocks(GetStripeEnd(index));
    block = co_await ReconstructFromRecords(index, chain);
  }
  if (!block.has_value()) co_return block;
  // The block may only seem damaged, because an unverified link names a wrong location.
  const Location own_location = LoadStruct<LogBlockHeader>(*block).overflow_links.front().location;
  if (own_location != layout_.FindOverflowLocation(index).value_or(0)) block.reset();
  co_return block;
}

Task<BlockBytes> LogBlockRepairer::ReadBlock(uint64_t index) {
  const auto known = record_blocks_.find(index);
  if (known != record_blocks_.end() && known->second.has_value()) co_return *known->second;
  BlockBytes block = {};
  co_await ReadIntoParity(io_, layout_.GetLocation(index), block);
  co_return block;
}

Task<std::optional<BlockBytes>> LogBlockRepairer::ReconstructFromRecords(uint64_t index,
                                                                         uint64_t chain) {
  const uint64_t stripe_start = layout_.GetStripeStart(index);
  const uint64_t replay_index = last_.commit.checkpoint.replay_start.position / kLogPayloadSize;
  const uint64_t end_index = std::min(GetEndIndex(), GetStripeEnd(index) + kMaxSearchBlockCount);
  ByteVector log_bytes;
  for (uint64_t i = std::max(stripe_start, replay_index); i < end_index; ++i) {
    const BlockBytes block = co_await ReadBlock(i);
    AppendBytes(log_bytes, ByteSpan(block).subspan(kLogPayloadOffset));
  }
  if (end_index == GetEndIndex()) AppendBytes(log_bytes, last_.log_tail);
  const std::vector<BlockBytes> recorded_parity =
      FindParityRecords(log_bytes, stripe_start + index % layout_.GetParityStride());
  const std::optional<BlockBytes> block =
      co_await ReconstructLogBlock(io_, layout_, index, chain, recorded_parity);
  if (block.has_value()) MarkCovered("blockstore.parity_record_used");
  co_return block;
}

Task<> LogBlockRepairer::ReconstructRecordBlocks(uint64_t begin_index) {
  const uint64_t stride = layout_.GetParityStride();
  const uint64_t end_index =
      std::min(GetEndIndex(), begin_index + 2 * stride + kUsualRecordBlockCount);
  std::vector<uint64_t> invalid_indexes;
  BlockBytes previous = co_await ReadBlock(begin_index - 1);
  for (uint64_t index = begin_index; index < end_index; ++index) {
    const BlockBytes block = co_await ReadBlock(index);
    const uint64_t chain = LoadStruct<LogBlockHeader>(std::exchange(previous, block)).checksum;
    if (!DecodeLogBlock(chain, block).has_value()) invalid_indexes.push_back(index);
  }
  // A damaged block also invalidates its successor. More damage is beyond the parity.
  if (invalid_indexes.size() > 2 * stride + 1) co_return;
  for (const uint64_t index : invalid_indexes) {
    if (!record_blocks_.try_emplace(index).second) continue;
    previous = co_await ReadBlock(index - 1);
    const std::optional<BlockBytes> block =
        co_await ReconstructBlock(index, LoadStruct<LogBlockHeader>(previous).checksum);
    record_blocks_[index] = block;
  }
}

}  // namespace petal::blockstore
