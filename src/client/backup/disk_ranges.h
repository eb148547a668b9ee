#pragma once

#include <deque>
#include <string>
#include <vector>

#include "client/backup/backup_session.h"

namespace petal {

struct DiskRange {
  uint64_t GetEnd() const { return offset + length; }

  uint64_t offset = 0;
  uint64_t length = 0;
  // Otherwise it is a hole.
  bool has_data = false;
};
// Ascending and disjoint.
using DiskRanges = std::vector<DiskRange>;

// Joins `range` to the last one if it continues that, and omits an empty one.
void AppendRange(DiskRanges& ranges, DiskRange range);
uint64_t CountRangeBytes(const DiskRanges& ranges, bool has_data);
DiskRanges FilterRanges(DiskRanges ranges, bool has_data);
// Returns the parts of `ranges` that lie outside `excluded`.
DiskRanges SubtractRanges(const DiskRanges& ranges, const DiskRanges& excluded);

// Returns the ranges in which `disk` may differ from its earlier snapshot `base`. Only the
// growth within a partial last block of `base` starts inside a block.
Task<StatusOr<DiskRanges>> ListChangedRanges(BackupSession& session, Disk& disk, std::string base);

// Omits that growth, which changes no stored block.
DiskRanges AlignChangedRanges(const DiskRanges& ranges);

using ExtentQuery = decltype(&Disk::GetExtents);

// Splits `ranges` into the data and the holes of `disk`. What lies beyond its end is a hole.
Task<StatusOr<DiskRanges>> ClassifyRanges(BackupSession& session, Disk& disk,
                                          const DiskRanges& ranges,
                                          ExtentQuery query = &Disk::GetExtents);

// Reads the data ranges concurrently, and returns them in order. The arguments must outlive it.
class RangeReader {
 public:
  static constexpr uint64_t kMaxChunkSize = kMiB;

  struct Chunk {
    DiskRange range;
    // Empty for a hole.
    std::string data;
  };

  // With `lost_ranges`, a block without an intact copy reads as zeros, and is appended there.
  RangeReader(BackupSession& session, Disk& disk, const DiskRanges& ranges,
              DiskRanges* lost_ranges = nullptr);

  bool IsAtEnd() const { return reads_.empty() && next_range_ == ranges_.end(); }
  Task<StatusOr<Chunk>> ReadChunk();

 private:
  using ChunkFuture = Future<StatusOr<Chunk>>;

  ChunkFuture SendRead(DiskRange range);
  void StartRead();
  Task<StatusOr<Chunk>> ReadIntactBlocks(DiskRange range);

  BackupSession& session_;
  Disk& disk_;
  const DiskRanges& ranges_;
  DiskRanges* const lost_ranges_;
  DiskRanges::const_iterator next_range_;
  uint64_t next_offset_ = 0;
  std::deque<std::pair<DiskRange, ChunkFuture>> reads_;
  uint64_t pending_bytes_ = 0;
};

// Reads the data that `disk` has in `ranges`, and returns the parts without an intact copy.
Task<StatusOr<DiskRanges>> FindLostRanges(BackupSession& session, Disk& disk,
                                          const DiskRanges& ranges);

// Writes disjoint ranges concurrently. The arguments must outlive it.
class RangeWriter {
 public:
  RangeWriter(BackupSession& session, Disk& disk) : session_(session), disk_(disk) {}

  // Waits only for a free position in the queue. It may return the error of an earlier write.
  Task<Status> WriteChunk(RangeReader::Chunk chunk);
  // Waits for all writes, and returns the first error that has not yet been returned.
  Task<Status> FinishWrites();
  // As FinishWrites, but fails only if the wait does.
  Task<Status> DiscardErrors();

 private:
  struct Queue {
    uint64_t request_count = 0;
    uint64_t byte_count = 0;
    Status status;
    std::function<void(Status)> on_completion;
  };

  Task<Status> WaitForQueue(uint64_t max_request_count);

  BackupSession& session_;
  Disk& disk_;
  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

}  // namespace petal
