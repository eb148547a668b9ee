#include "cli/image/image_copy.h"

#include <algorithm>
#include <deque>

namespace petal {
namespace {

constexpr uint64_t kChunkSize = kMiB;
constexpr size_t kMaxPendingRequestCount = 32;

// Reads ranges of a disk concurrently, and writes them to an image in order.
class ExportQueue {
 public:
  ExportQueue(ThreadedDisk& disk, ImageWriter& image) : disk_(disk), image_(image) {}

  Status AddRange(uint64_t offset, uint64_t length) {
    reads_.emplace_back(offset, disk_.Read(offset, length));
    return Drain(kMaxPendingRequestCount);
  }

  Status Drain(size_t max_pending_count) {
    for (; reads_.size() > max_pending_count; reads_.pop_front()) {
      auto& [offset, read] = reads_.front();
      PETAL_ASSIGN_OR_RETURN(const std::string data, disk_.WaitForResult(std::move(read)));
      digest_.ToggleBlocks(offset, data);
      for (const std::string_view run : ListNonzeroRuns(data)) {
        PETAL_RETURN_IF_ERROR(image_.Write(offset + (run.data() - data.data()), run));
        data_bytes_ += run.size();
      }
    }
    return absl::OkStatus();
  }

  uint64_t GetDataBytes() const { return data_bytes_; }
  ContentDigest GetDigest() const { return digest_; }

 private:
  ThreadedDisk& disk_;
  ImageWriter& image_;
  std::deque<std::pair<uint64_t, std::future<StatusOr<std::string>>>> reads_;
  uint64_t data_bytes_ = 0;
  ContentDigest digest_;
};

}  // namespace

StatusOr<CopyResult> CopyImageToDisk(ImageReader& image, ThreadedDisk& disk,
                                     ProgressPrinter& progress) {
  std::deque<std::future<Status>> writes;
  const auto drain_writes = [&](size_t max_pending_count) {
    for (; writes.size() > max_pending_count; writes.pop_front()) {
      PETAL_RETURN_IF_ERROR(disk.WaitForResult(std::move(writes.front())));
    }
    return absl::OkStatus();
  };
  CopyResult result;
  while (true) {
    PETAL_ASSIGN_OR_RETURN(const ImageReader::Chunk chunk, image.ReadChunk(kChunkSize));
    result.size_bytes = chunk.offset;
    if (chunk.data.empty()) break;
    result.digest.ToggleBlocks(chunk.offset, chunk.data);
    for (const std::string_view run : ListNonzeroRuns(chunk.data)) {
      writes.push_back(
          disk.Write(chunk.offset + (run.data() - chunk.data.data()), std::string(run)));
      result.data_bytes += run.size();
      PETAL_RETURN_IF_ERROR(drain_writes(kMaxPendingRequestCount));
    }
    progress.PrintBytes(chunk.offset + chunk.data.size(), image.GetSize().value_or(0));
  }
  PETAL_RETURN_IF_ERROR(drain_writes(0));
  return result;
}

StatusOr<CopyResult> CopyDiskToImage(ThreadedDisk& disk, ImageWriter& image,
                                     ProgressPrinter& progress) {
  const uint64_t size = disk.GetSize();
  ExportQueue queue(disk, image);
  for (uint64_t offset = 0; offset < size;) {
    PETAL_ASSIGN_OR_RETURN(const auto extents,
                           disk.WaitForResult(disk.GetExtents(offset, size - offset)));
    for (const DiskExtent& extent : extents) {
      for (const uint64_t end = offset + extent.length; offset < end;) {
        const uint64_t length =
            extent.is_allocated ? std::min(kChunkSize, end - offset) : end - offset;
        if (extent.is_allocated) PETAL_RETURN_IF_ERROR(queue.AddRange(offset, length));
        offset += length;
        progress.PrintBytes(offset, size);
      }
    }
  }
  PETAL_RETURN_IF_ERROR(queue.Drain(0));
  PETAL_RETURN_IF_ERROR(image.Finish());
  return CopyResult{size, queue.GetDataBytes(), queue.GetDigest()};
}

}  // namespace petal
