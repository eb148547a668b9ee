#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "gateway/vhost_user/inflight_table.h"
#include "gateway/vhost_user/protocol.h"
#include "gateway/vhost_user/shared_memory.h"

namespace petal::vhost_user {

// The shared memory that holds the InflightTables of one device.
//
// It starts with one table of InflightDescription::queue_size entries for each queue. QEMU 10.0.13
// lets a queue exceed that size, so one table of kMaxQueueSize entries for each queue follows.
// A file that 0.5.0 created lacks that second array.
class InflightRegion {
 public:
  // Also sets the size and file offset of `description`.
  static StatusOr<FileDescriptor> CreateFile(InflightDescription& description);
  static StatusOr<InflightRegion> MapFile(const FileDescriptor& file,
                                          const InflightDescription& description);

  // `queue_size` is at most kMaxQueueSize. The region must outlive the result.
  StatusOr<InflightTable> GetTable(uint32_t queue_index, uint32_t queue_size) const;

  const InflightDescription& GetDescription() const { return description_; }
  const SharedMemory& GetMemory() const { return *memory_; }

 private:
  InflightRegion(const InflightDescription& description, std::unique_ptr<SharedMemory> memory)
      : description_(description), memory_(std::move(memory)) {}

  InflightDescription description_;
  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace petal::vhost_user
