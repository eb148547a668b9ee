#include "blockstore/space/block_mover.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/coverage.h"
#include "blockstore/index/index_queries.h"

namespace petal::blockstore {
namespace {

// A request that arrives meanwhile waits for at most this many reads.
constexpr size_t kMaxReadDepth = 32;
// Above the Defragmenter's target for a step, so a device that meets it gets whole steps.
constexpr Duration kMaxTransferTime = 20ms;

// Compaction may have changed the layer of the record since the move was planned.
std::optional<Layer> FindLayer(IndexPager& pager, const BlockMove& move) {
  std::optional<Layer> found;
  const BlockRange blocks = {move.block, move.block + uint64_t{1}};
  if (!pager.IsResident(move.segment, blocks)) return found;
  VisitRecords(pager.GetView(move.segment, blocks), blocks,
               [&](uint64_t, Layer layer, IndexEntry entry) {
                 if (entry.location == move.entry.location && entry.checksum == move.entry.checksum)
                   found = layer;
               });
  return found;
}

}  // namespace

Task<> BlockMover::MoveBlocks(std::span<const BlockMove> moves) {
  while (!moves.empty()) {
    const size_t count = std::min(moves.size(), transfer_size_);
    const Time start_time = io_.loop.GetTime();
    co_await TransferBlocks(moves.first(count));
    AdaptTransferSize(count, io_.loop.GetTime() - start_time);
    moves = moves.subspan(count);
  }
}

void BlockMover::AdaptTransferSize(size_t move_count, Duration duration) {
  if (duration > kMaxTransferTime) {
    transfer_size_ = move_count * kMaxTransferTime / (2 * duration);
  } else if (duration < kMaxTransferTime / 2 && move_count == transfer_size_) {
    transfer_size_ *= 2;
  }
  transfer_size_ = std::clamp(transfer_size_, kMinTransferSize, kMaxTransferSize);
}

Task<> BlockMover::TransferBlocks(std::span<const BlockMove> moves) {
  co_await ReadBlocks(moves);
  std::vector<IndexPin> pins = co_await LoadIndex(moves);
  CommitMoves(moves);
  pins.clear();
  Future<Status> durable(io_.loop);
  log_.WaitDurable(durable.GetSetter());
  const Status status = co_await durable;
  status.IgnoreError();  // LogWriter::GetHealth keeps it.
}

Task<std::vector<IndexPin>> BlockMover::LoadIndex(std::span<const BlockMove> moves) {
  std::vector<IndexPin> pins;
  for (const BlockMove& move : moves) {
    const BlockRange blocks = {move.block, move.block + uint64_t{1}};
    pins.push_back(pager_.PinBlocks(move.segment, blocks));
    const Status status = co_await pager_.LoadBlocks(move.segment, blocks);
    if (!status.ok()) break;
  }
  co_return pins;
}

Task<> BlockMover::ReadBlocks(std::span<const BlockMove> moves) {
  if (buffer_.GetBlockCount() < moves.size()) buffer_ = BlockBuffer(moves.size());
  is_block_read_.clear();
  // Each pending read, with its block count.
  std::deque<std::pair<Future<Status>, size_t>> reads;
  for (size_t index = 0; index < moves.size() || !reads.empty();) {
    if (index == moves.size() || reads.size() == kMaxReadDepth) {
      Future<Status>& oldest = reads.front().first;
      const Status status = co_await oldest;
      is_block_read_.insert(is_block_read_.end(), reads.front().second, status.ok());
      reads.pop_front();
      continue;
    }
    const uint64_t location = moves[index].entry.location;
    size_t count = 1;
    while (index + count < moves.size() && moves[index + count].entry.location == location + count)
      ++count;
    reads.emplace_back(io_.Read(location, buffer_.GetBlocks(index, count)), count);
    index += count;
  }
}

void BlockMover::CommitMoves(std::span<const BlockMove> moves) {
  std::vector<IndexRecord> records;
  for (size_t i = 0; i < moves.size(); ++i) {
    const BlockMove& move = moves[i];
    const ByteSpan data = buffer_.GetBlocks(i);
    const std::optional<Layer> layer = FindLayer(pager_, move);
    if (layer.has_value() && is_block_read_[i] &&
        ComputeDataChecksum(move.segment, move.block, data) == move.entry.checksum) {
      log_.AddData(move.destination, data, /*is_cold=*/true);
      records.push_back({move.block, *layer, {move.destination, move.entry.checksum}});
    } else {
      MarkCovered("blockstore.move_abandoned");
      free_space_.Free(move.destination);
    }
    if (!records.empty() && (i + 1 == moves.size() || moves[i + 1].segment != move.segment)) {
      commit_(move.segment, records);
      records.clear();
    }
  }
}

}  // namespace petal::blockstore
