#include "client/backup/increment_format.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace petal {
namespace {

constexpr uint64_t kIncrementVersion = 1;
constexpr uint64_t kFileTransferSize = 2 * kMiB;

struct IncrementRecord {
  enum Type : uint64_t { kData = 1, kHole = 2, kEnd = 3 };

  uint64_t type = kEnd;
  // For kEnd, the low and the high word of the digest.
  uint64_t offset = 0;
  uint64_t length = 0;
};

}  // namespace

IncrementHeader::Name IncrementHeader::EncodeName(std::string_view text) {
  Name name{};
  text.copy(name.data(), name.size());
  return name;
}

std::string IncrementHeader::DecodeName(const Name& name) {
  return absl::CHexEscape(std::string(name.begin(), std::ranges::find(name, '\0')));
}

IncrementWriter::IncrementWriter(IncrementSink sink, IncrementHeader header)
    : sink_(std::move(sink)) {
  std::ranges::copy(kIncrementMagic, header.magic.begin());
  header.version = kIncrementVersion;
  AppendPart(GetStructBytes(header));
}

void IncrementWriter::AppendPart(ByteSpan fields, std::string_view data) {
  const size_t start = buffer_.size();
  buffer_.append(AsStringView(fields)).append(data);
  checksum_ = XXH3_64bits_withSeed(&buffer_[start], buffer_.size() - start, checksum_);
  buffer_ += AsStringView(GetStructBytes(checksum_));
}

void IncrementWriter::AddHole(uint64_t offset, uint64_t end) {
  if (pending_hole_.GetEnd() != offset) {
    FlushHole();
    pending_hole_.offset = offset;
  }
  pending_hole_.length += end - offset;
}

void IncrementWriter::FlushHole() {
  const DiskRange hole = std::exchange(pending_hole_, {});
  if (hole.length == 0) return;
  AppendPart(GetStructBytes(IncrementRecord{IncrementRecord::kHole, hole.offset, hole.length}));
}

Task<Status> IncrementWriter::WriteChunk(const RangeReader::Chunk& chunk) {
  uint64_t end = chunk.range.offset;
  for (const std::string_view run : ListNonzeroRuns(chunk.data)) {
    const uint64_t offset = chunk.range.offset + (run.data() - chunk.data.data());
    AddHole(std::exchange(end, offset + run.size()), offset);
    FlushHole();
    AppendPart(GetStructBytes(IncrementRecord{IncrementRecord::kData, offset, run.size()}), run);
    data_bytes_ += run.size();
  }
  AddHole(end, chunk.range.GetEnd());
  if (buffer_.size() < kFileTransferSize) co_return absl::OkStatus();
  std::string output = std::exchange(buffer_, "");
  co_return co_await sink_(std::move(output));
}

Task<Status> IncrementWriter::WriteEnd(ContentDigest digest) {
  FlushHole();
  AppendPart(GetStructBytes(IncrementRecord{IncrementRecord::kEnd, digest.low, digest.high}));
  return sink_(std::exchange(buffer_, ""));
}

Task<StatusOr<std::string_view>> IncrementReader::PeekBytes(uint64_t length) {
  if (offset_ + length > buffer_offset_ + buffer_.size()) {
    buffer_.erase(0, offset_ - std::exchange(buffer_offset_, offset_));
    PETAL_CO_ASSIGN_OR_RETURN(const std::string data,
                              co_await source_(offset_ + buffer_.size(), kFileTransferSize));
    buffer_ += data;
  }
  co_return std::string_view(buffer_).substr(offset_ - buffer_offset_, length);
}

Status IncrementReader::MakeDamageError() const {
  return absl::InvalidArgumentError(
      fmt::format("the increment is damaged near byte {}; export it again", offset_));
}

Task<StatusOr<std::string_view>> IncrementReader::ReadPart(uint64_t length) {
  PETAL_CO_ASSIGN_OR_RETURN(const std::string_view bytes,
                            co_await PeekBytes(length + sizeof(checksum_)));
  if (bytes.size() < length + sizeof(checksum_)) {
    co_return absl::InvalidArgumentError(
        fmt::format("the increment is truncated after {} bytes", offset_ + bytes.size()));
  }
  checksum_ = XXH3_64bits_withSeed(bytes.data(), length, checksum_);
  if (checksum_ != LoadStruct<uint64_t>(AsBytes(bytes.substr(length)))) co_return MakeDamageError();
  offset_ += bytes.size();
  co_return bytes.substr(0, length);
}

Task<StatusOr<IncrementHeader>> IncrementReader::ReadHeader() {
  PETAL_CO_ASSIGN_OR_RETURN(const std::string_view magic,
                            co_await PeekBytes(kIncrementMagic.size()));
  if (!kIncrementMagic.starts_with(magic)) {
    co_return absl::InvalidArgumentError(
        "the file is not an increment from `petal disk export --since`");
  }
  PETAL_CO_ASSIGN_OR_RETURN(const std::string_view bytes,
                            co_await ReadPart(sizeof(IncrementHeader)));
  const auto header = LoadStruct<IncrementHeader>(AsBytes(bytes));
  if (header.version != kIncrementVersion) {
    co_return absl::InvalidArgumentError(fmt::format(
        "the increment has format version {}; import it with a later release", header.version));
  }
  if (header.size < header.base_size) co_return MakeDamageError();
  disk_size_ = header.size;
  co_return header;
}

Task<StatusOr<RangeReader::Chunk>> IncrementReader::ReadChunk() {
  PETAL_CO_ASSIGN_OR_RETURN(std::string_view bytes, co_await PeekBytes(sizeof(IncrementRecord)));
  IncrementRecord record;
  if (bytes.size() == sizeof(record)) record = LoadStruct<IncrementRecord>(AsBytes(bytes));
  const bool has_data = record.type == IncrementRecord::kData;
  const uint64_t data_size = has_data ? record.length : 0;
  if (data_size > RangeReader::kMaxChunkSize) co_return MakeDamageError();
  PETAL_CO_ASSIGN_OR_RETURN(bytes, co_await ReadPart(sizeof(record) + data_size));
  RangeReader::Chunk chunk;
  if (record.type == IncrementRecord::kEnd) {
    digest_ = {record.offset, record.length};
    PETAL_CO_ASSIGN_OR_RETURN(bytes, co_await PeekBytes(kIncrementMagic.size()));
    if (bytes.empty() || (allows_padding_ && bytes != kIncrementMagic)) co_return chunk;
    co_return absl::InvalidArgumentError(fmt::format(
        "the file continues after the increment's {} bytes; import one at a time", offset_));
  }
  if ((!has_data && record.type != IncrementRecord::kHole) || record.offset < previous_end_ ||
      record.offset >= disk_size_ || record.length == 0 ||
      record.length > disk_size_ - record.offset) {
    co_return MakeDamageError();
  }
  chunk.range = {record.offset, record.length, has_data};
  chunk.data = bytes.substr(sizeof(record));
  previous_end_ = chunk.range.GetEnd();
  co_return chunk;
}

}  // namespace petal
