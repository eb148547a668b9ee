#include "gateway/vhost_user/inflight_region.h"

#include <fmt/format.h>

#include "gateway/vhost_user/virtio.h"

namespace petal::vhost_user {
namespace {

// Returns the offset of table `queue_index` of the second array.
uint64_t GetLargeTableOffset(const InflightDescription& description, uint32_t queue_index) {
  return description.queue_count * InflightTable::GetByteCount(description.queue_size) +
         queue_index * InflightTable::GetByteCount(kMaxQueueSize);
}

// Returns the size of both arrays, in bytes.
StatusOr<uint64_t> GetRegionSize(const InflightDescription& description) {
  if (description.queue_count == 0 || description.queue_count > kMaxQueueCount ||
      description.queue_size > kMaxQueueSize) {
    return absl::InvalidArgumentError(fmt::format("invalid queue count {} or queue size {}",
                                                  description.queue_count, description.queue_size));
  }
  return GetLargeTableOffset(description, description.queue_count);
}

}  // namespace

StatusOr<FileDescriptor> InflightRegion::CreateFile(InflightDescription& description) {
  PETAL_ASSIGN_OR_RETURN(description.size, GetRegionSize(description));
  description.file_offset = 0;
  return SharedMemory::CreateFile(description.size);
}

StatusOr<InflightRegion> InflightRegion::MapFile(const FileDescriptor& file,
                                                 const InflightDescription& description) {
  PETAL_ASSIGN_OR_RETURN(const uint64_t max_size, GetRegionSize(description));
  if (description.size > max_size || description.file_offset % alignof(uint64_t) != 0) {
    return absl::InvalidArgumentError(
        fmt::format("invalid size {} or offset {} of the inflight region", description.size,
                    description.file_offset));
  }
  PETAL_ASSIGN_OR_RETURN(auto memory,
                         SharedMemory::Map(file, description.file_offset, description.size));
  return InflightRegion(description, std::move(memory));
}

StatusOr<InflightTable> InflightRegion::GetTable(uint32_t queue_index, uint32_t queue_size) const {
  const uint64_t offset = queue_size > description_.queue_size
                              ? GetLargeTableOffset(description_, queue_index)
                              : queue_index * InflightTable::GetByteCount(description_.queue_size);
  if (queue_index >= description_.queue_count ||
      offset + InflightTable::GetByteCount(queue_size) > description_.size) {
    return absl::InvalidArgumentError(
        fmt::format("queue {} with {} entries exceeds the inflight region; reset the VM",
                    queue_index, queue_size));
  }
  return InflightTable(&memory_->GetBytes()[offset], queue_size);
}

}  // namespace petal::vhost_user
