#pragma once

// The file that `disk export --since` writes; see docs/backups.md.

#include <array>
#include <functional>
#include <string>

#include "client/backup/content_digest.h"
#include "client/backup/disk_ranges.h"

namespace petal {

inline constexpr std::string_view kIncrementMagic = "PETALINC";

struct IncrementHeader {
  // "DISK@SNAPSHOT", padded with zeros. Only messages use it.
  using Name = std::array<char, 128>;

  static Name EncodeName(std::string_view text);
  static std::string DecodeName(const Name& name);

  friend bool operator==(const IncrementHeader&, const IncrementHeader&) = default;

  // IncrementWriter sets these two.
  std::array<char, kIncrementMagic.size()> magic{};
  uint64_t version = 0;
  uint64_t base_size = 0;
  uint64_t size = 0;
  ContentDigest base_digest;
  Name base_name{};
  Name name{};
};

// Appends to a file.
using IncrementSink = std::function<Task<Status>(std::string data)>;
// Reads a file. It returns fewer than `length` bytes only at the end.
using IncrementSource =
    std::function<Task<StatusOr<std::string>>(uint64_t offset, uint64_t length)>;

class IncrementWriter {
 public:
  IncrementWriter(IncrementSink sink, IncrementHeader header);

  // Chunks must ascend. Blocks of zeros are stored as holes.
  Task<Status> WriteChunk(const RangeReader::Chunk& chunk);
  // `digest` is that of the content after the increment.
  Task<Status> WriteEnd(ContentDigest digest);

  uint64_t GetDataBytes() const { return data_bytes_; }

 private:
  void AppendPart(ByteSpan fields, std::string_view data = {});
  void AddHole(uint64_t offset, uint64_t end);
  void FlushHole();

  IncrementSink sink_;
  std::string buffer_;
  uint64_t checksum_ = 0;
  DiskRange pending_hole_;
  uint64_t data_bytes_ = 0;
};

// Returns only what it has verified. A truncated or damaged file fails with InvalidArgument.
class IncrementReader {
 public:
  // With `allows_padding`, anything but another increment may follow the end, as on a block device.
  IncrementReader(IncrementSource source, bool allows_padding)
      : source_(std::move(source)), allows_padding_(allows_padding) {}

  // Call it first.
  Task<StatusOr<IncrementHeader>> ReadHeader();
  // After the last chunk, the length is 0.
  Task<StatusOr<RangeReader::Chunk>> ReadChunk();
  // Valid after that.
  ContentDigest GetDigest() const { return digest_; }

 private:
  // Returns the next `length` bytes, or as many as are left. They are valid until the next call.
  Task<StatusOr<std::string_view>> PeekBytes(uint64_t length);
  // Consumes and verifies `length` bytes and their checksum.
  Task<StatusOr<std::string_view>> ReadPart(uint64_t length);
  Status MakeDamageError() const;

  IncrementSource source_;
  const bool allows_padding_;
  std::string buffer_;
  // In the file.
  uint64_t buffer_offset_ = 0;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
  // The next chunk must lie between these offsets of the disk.
  uint64_t previous_end_ = 0;
  uint64_t disk_size_ = 0;
  ContentDigest digest_;
};

}  // namespace petal
