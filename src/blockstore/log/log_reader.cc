#include "blockstore/log/log_reader.h"

#include <fmt/core.h>

#include <deque>

#include "base/coverage.h"
#include "blockstore/log/log_block_repairer.h"
#include "blockstore/log/log_records.h"

namespace petal::blockstore {
namespace {

constexpr uint64_t kChunkBlockCount = 256;
constexpr size_t kReadAheadChunkCount = 8;

Status MakeDamageError(uint64_t position) {
  return absl::DataLossError(fmt::format("the log is damaged at position {}", position));
}

// Verifies consecutive log blocks and splits their payload into records.
class LogParser {
 public:
  LogParser(LogCursor begin, const RecordVisitor& visitor)
      : visitor_(visitor),
        chain_(begin.chain),
        position_(begin.position),
        skipped_size_(begin.position % kLogPayloadSize) {}

  uint64_t GetChain() const { return chain_; }
  uint64_t GetPosition() const { return position_ + bytes_.size(); }

  // Adds the leading valid blocks of `blocks`, and returns their number.
  uint64_t AddValidBlocks(ByteSpan blocks) {
    const uint64_t count = FollowLogChain(blocks, chain_);
    for (uint64_t i = 0; i < count; ++i)
      AddPayload(blocks.subspan(i * kBlockSize + kLogPayloadOffset, kLogPayloadSize));
    return count;
  }

  Status Finish(const CommitBlock& last) {
    if (chain_ != last.commit.end.chain) return MakeDamageError(position_);
    AddPayload(last.log_tail);
    PETAL_RETURN_IF_ERROR(VisitRecords());
    return bytes_.empty() ? absl::OkStatus() : MakeDamageError(position_);
  }

  Status VisitRecords() {
    ByteSpan rest = bytes_;
    while (rest.size() >= sizeof(RecordHeader)) {
      const auto [size, type, flags, segment] = LoadStruct<RecordHeader>(rest);
      if (size > rest.size()) break;
      const bool is_skipped = type == RecordType::kParity || type == RecordType::kPadding;
      if (size < sizeof(RecordHeader) || !(is_skipped || visitor_(position_, rest.first(size)))) {
        return MakeDamageError(position_);
      }
      position_ += size;
      rest = rest.subspan(size);
    }
    bytes_.erase(bytes_.begin(), bytes_.end() - rest.size());
    return absl::OkStatus();
  }

 private:
  void AddPayload(ByteSpan payload) {
    AppendBytes(bytes_, payload.subspan(std::exchange(skipped_size_, 0)));
  }

  const RecordVisitor& visitor_;
  uint64_t chain_;
  uint64_t position_;  // Of bytes_[0].
  uint64_t skipped_size_;
  ByteVector bytes_;
};

// Reads one block on its own, because the read of its chunk failed or the block was invalid.
Task<Status> AddSuspectBlock(DeviceIo io, const LogLayout& layout, LogBlockRepairer& repairer,
                             uint64_t index, LogParser& parser, BlockRepairs* repairs) {
  const BlockBuffer buffer(1);
  const Status status = co_await io.Read(layout.GetLocation(index), buffer.GetBlocks(0));
  if (status.ok() && parser.AddValidBlocks(buffer.GetBlocks(0)) == 1) co_return status;
  std::optional<BlockBytes> block;
  if (repairs != nullptr) block = co_await repairer.ReconstructBlock(index, parser.GetChain());
  if (!block.has_value()) {
    co_return status.ok() ? MakeDamageError(parser.GetPosition())
                          : absl::UnavailableError("cannot read the log: " + GetMessage(status));
  }
  MarkCovered("blockstore.log_block_reconstructed");
  parser.AddValidBlocks(*block);
  (*repairs)[layout.GetLocation(index)] = *block;
  co_return absl::OkStatus();
}

struct Chunk {
  uint64_t first_index = 0;
  BlockBuffer buffer;
  MutableByteSpan blocks;
  Future<Status> result;
};

}  // namespace

Task<Status> ReadLog(DeviceIo io, const LogLayout& layout, LogCursor begin, const CommitBlock& last,
                     const RecordVisitor& visitor, BlockRepairs* repairs) {
  uint64_t next_index = begin.position / kLogPayloadSize;
  const uint64_t end_index = last.commit.end.position / kLogPayloadSize;
  if (begin.position > last.commit.end.position ||
      end_index - next_index > layout.GetBlockCount()) {
    co_return MakeDamageError(begin.position);
  }

  LogParser parser(begin, visitor);
  LogBlockRepairer repairer(io, layout, last);
  std::deque<Chunk> chunks;
  BlockBuffer spare_buffer;
  Status status;
  for (;;) {
    while (status.ok() && next_index < end_index && chunks.size() < kReadAheadChunkCount) {
      const auto [location, count] =
          layout.GetExtent(next_index, std::min(end_index - next_index, kChunkBlockCount));
      if (spare_buffer.GetBlockCount() < count) spare_buffer = BlockBuffer(count);
      const MutableByteSpan blocks = spare_buffer.GetBlocks(0, count);
      chunks.push_back(
          {next_index, std::exchange(spare_buffer, {}), blocks, io.Read(location, blocks)});
      next_index += count;
    }
    // After an error too, every read must finish before its buffer is freed.
    if (chunks.empty()) break;
    Chunk& chunk = chunks.front();
    const Status read_status = co_await chunk.result;
    uint64_t count = status.ok() && read_status.ok() ? parser.AddValidBlocks(chunk.blocks) : 0;
    for (; status.ok() && count < chunk.blocks.size() / kBlockSize; ++count) {
      status = co_await AddSuspectBlock(io, layout, repairer, chunk.first_index + count, parser,
                                        repairs);
    }
    if (status.ok()) status = parser.VisitRecords();
    spare_buffer = std::move(chunk.buffer);
    chunks.pop_front();
  }
  co_return status.ok() ? parser.Finish(last) : status;
}

}  // namespace petal::blockstore
