#include "client/backup/disk_ranges.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {
namespace {

constexpr uint64_t kMaxQueuedRequestCount = 128;
constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;

using ExtentsFuture = Future<StatusOr<std::vector<DiskExtent>>>;

}  // namespace

void AppendRange(DiskRanges& ranges, DiskRange range) {
  if (range.length == 0) return;
  if (!ranges.empty() && ranges.back().GetEnd() == range.offset &&
      ranges.back().has_data == range.has_data) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

uint64_t CountRangeBytes(const DiskRanges& ranges, bool has_data) {
  uint64_t byte_count = 0;
  for (const DiskRange& range : ranges) byte_count += range.has_data == has_data ? range.length : 0;
  return byte_count;
}

DiskRanges FilterRanges(DiskRanges ranges, bool has_data) {
  std::erase_if(ranges, [&](const DiskRange& range) { return range.has_data != has_data; });
  return ranges;
}

DiskRanges SubtractRanges(const DiskRanges& ranges, const DiskRanges& excluded) {
  DiskRanges remainder;
  for (const DiskRange& range : ranges) {
    uint64_t offset = range.offset;
    for (auto gap = std::ranges::upper_bound(excluded, offset, {}, &DiskRange::GetEnd);
         gap != excluded.end() && gap->offset < range.GetEnd(); ++gap) {
      if (offset < gap->offset) remainder.push_back({offset, gap->offset - offset, range.has_data});
      offset = gap->GetEnd();
    }
    if (offset < range.GetEnd())
      remainder.push_back({offset, range.GetEnd() - offset, range.has_data});
  }
  return remainder;
}

Task<StatusOr<DiskRanges>> ListChangedRanges(BackupSession& session, Disk& disk, std::string base) {
  const Disk::SnapshotLayers layers = disk.ListEarlierSnapshots();
  if (!layers.contains(base)) {
    co_return absl::FailedPreconditionError(
        fmt::format("cannot compare {} with snapshot \"{}\": it was deleted, or a node still runs "
                    "a version before 0.6.0",
                    disk.GetName(), base));
  }
  DiskRanges ranges;
  for (uint64_t offset = 0; offset < disk.GetSize();) {
    ExtentsFuture future(session.GetLoop());
    disk.GetChanges(layers.at(base), offset, disk.GetSize() - offset, future.GetSetter());
    PETAL_CO_ASSIGN_OR_RETURN(const auto extents,
                              co_await session.WaitForResult(std::move(future)));
    for (const DiskExtent& extent : extents) {
      if (extent.is_changed) AppendRange(ranges, {offset, extent.length, extent.is_allocated});
      offset += extent.length;
    }
    session.ReportScanPosition(offset, disk.GetSize());
  }
  co_return ranges;
}

DiskRanges AlignChangedRanges(const DiskRanges& ranges) {
  DiskRanges aligned;
  for (const DiskRange& range : ranges) {
    const uint64_t offset = DivideRoundingUp(range.offset, kBlockSize) * kBlockSize;
    if (offset < range.GetEnd())
      aligned.push_back({offset, range.GetEnd() - offset, range.has_data});
  }
  return aligned;
}

Task<StatusOr<DiskRanges>> ClassifyRanges(BackupSession& session, Disk& disk,
                                          const DiskRanges& ranges, ExtentQuery query) {
  DiskRanges classified;
  // What remains of the last query's result.
  std::deque<DiskRange> known;
  for (const DiskRange& range : ranges) {
    for (uint64_t offset = range.offset; offset < range.GetEnd();) {
      while (!known.empty() && known.front().GetEnd() <= offset) known.pop_front();
      if (known.empty() && offset >= disk.GetSize()) {
        known.push_back({offset, ranges.back().GetEnd() - offset});
      } else if (known.empty()) {
        ExtentsFuture future(session.GetLoop());
        (disk.*query)(offset, std::min(disk.GetSize(), ranges.back().GetEnd()) - offset,
                      future.GetSetter());
        PETAL_CO_ASSIGN_OR_RETURN(const auto extents,
                                  co_await session.WaitForResult(std::move(future)));
        for (const DiskExtent& extent : extents) {
          known.push_back(
              {known.empty() ? offset : known.back().GetEnd(), extent.length, extent.is_allocated});
        }
      }
      const uint64_t end = std::min(range.GetEnd(), known.front().GetEnd());
      AppendRange(classified, {offset, end - offset, known.front().has_data});
      offset = end;
    }
  }
  co_return classified;
}

RangeReader::RangeReader(BackupSession& session, Disk& disk, const DiskRanges& ranges,
                         DiskRanges* lost_ranges)
    : session_(session),
      disk_(disk),
      ranges_(ranges),
      lost_ranges_(lost_ranges),
      next_range_(ranges.begin()) {
  session.AddPlannedBytes(CountRangeBytes(ranges, /*has_data=*/true));
}

RangeReader::ChunkFuture RangeReader::SendRead(DiskRange range) {
  ChunkFuture future(session_.GetLoop());
  const auto deliver = future.GetSetter();
  const auto chunk = std::make_shared<Chunk>(Chunk{range});
  if (!range.has_data) {
    deliver(*chunk);
    return future;
  }
  chunk->data.resize(range.length);
  disk_.Read(range.offset, {reinterpret_cast<uint8_t*>(chunk->data.data()), range.length},
             [chunk, deliver](const Status& status) {
               status.ok() ? deliver(std::move(*chunk)) : deliver(status);
             });
  return future;
}

void RangeReader::StartRead() {
  DiskRange range = *next_range_;
  range.offset = std::max(range.offset, next_offset_);
  if (range.has_data) range.length = std::min(next_range_->GetEnd() - range.offset, kMaxChunkSize);
  next_offset_ = range.GetEnd();
  if (next_offset_ == next_range_->GetEnd()) ++next_range_;
  if (range.has_data) pending_bytes_ += range.length;
  reads_.emplace_back(range, SendRead(range));
}

Task<StatusOr<RangeReader::Chunk>> RangeReader::ReadIntactBlocks(DiskRange range) {
  Chunk chunk{range};
  for (uint64_t offset = range.offset; offset < range.GetEnd();) {
    const uint64_t length = std::min(kBlockSize - offset % kBlockSize, range.GetEnd() - offset);
    const DiskRange block_range{offset, length, /*has_data=*/true};
    ChunkFuture read = SendRead(block_range);
    const StatusOr<Chunk> block = co_await session_.WaitForResult(std::move(read));
    if (absl::IsDataLoss(block.status())) {
      AppendRange(*lost_ranges_, block_range);
      chunk.data.append(length, '\0');
    } else {
      PETAL_CO_RETURN_IF_ERROR(block.status());
      chunk.data += block->data;
    }
    offset += length;
  }
  co_return chunk;
}

Task<StatusOr<RangeReader::Chunk>> RangeReader::ReadChunk() {
  // An undo would wait behind every request that the disk's limits hold back.
  while (next_range_ != ranges_.end() && reads_.size() < kMaxQueuedRequestCount &&
         pending_bytes_ < kMaxQueuedBytes && (reads_.empty() || !disk_.IsThrottled())) {
    StartRead();
  }
  StatusOr<Chunk> chunk = co_await session_.WaitForResult(std::move(reads_.front().second));
  if (lost_ranges_ != nullptr && absl::IsDataLoss(chunk.status()))
    chunk = co_await ReadIntactBlocks(reads_.front().first);
  PETAL_CO_RETURN_IF_ERROR(chunk.status());
  reads_.pop_front();
  pending_bytes_ -= chunk->data.size();
  session_.AddDoneBytes(chunk->data.size());
  co_return chunk;
}

Task<StatusOr<DiskRanges>> FindLostRanges(BackupSession& session, Disk& disk,
                                          const DiskRanges& ranges) {
  PETAL_CO_ASSIGN_OR_RETURN(const DiskRanges classified,
                            co_await ClassifyRanges(session, disk, ranges));
  DiskRanges lost_ranges;
  for (RangeReader reader(session, disk, classified, &lost_ranges); !reader.IsAtEnd();) {
    const StatusOr<RangeReader::Chunk> chunk = co_await reader.ReadChunk();
    PETAL_CO_RETURN_IF_ERROR(chunk.status());
  }
  co_return lost_ranges;
}

Task<Status> RangeWriter::WaitForQueue(uint64_t max_request_count) {
  while (queue_->request_count > max_request_count || queue_->byte_count > kMaxQueuedBytes ||
         (queue_->request_count > 0 && disk_.IsThrottled())) {
    Future<Status> completion(session_.GetLoop());
    queue_->on_completion = completion.GetSetter();
    PETAL_CO_RETURN_IF_ERROR(co_await session_.WaitForResult(std::move(completion)));
  }
  co_return absl::OkStatus();
}

Task<Status> RangeWriter::WriteChunk(RangeReader::Chunk chunk) {
  const auto data = std::make_shared<std::string>(std::move(chunk.data));
  ++queue_->request_count;
  queue_->byte_count += data->size();
  StatusCallback on_done = [queue = queue_, data](const Status& status) {
    --queue->request_count;
    queue->byte_count -= data->size();
    queue->status.Update(status);
    if (queue->on_completion) queue->on_completion(absl::OkStatus());
  };
  if (chunk.range.has_data) {
    disk_.Write(chunk.range.offset, AsBytes(*data), std::move(on_done));
  } else {
    disk_.WriteZeroes(chunk.range.offset, chunk.range.length, std::move(on_done));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForQueue(kMaxQueuedRequestCount));
  co_return std::exchange(queue_->status, absl::OkStatus());
}

Task<Status> RangeWriter::FinishWrites() {
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForQueue(0));
  co_return std::exchange(queue_->status, absl::OkStatus());
}

Task<Status> RangeWriter::DiscardErrors() {
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForQueue(0));
  co_return queue_->status = absl::OkStatus();
}

}  // namespace petal
