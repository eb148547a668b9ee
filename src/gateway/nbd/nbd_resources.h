#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "gateway/nbd/client_memory.h"
#include "gateway/nbd/connection_fence.h"
#include "gateway/nbd/large_write_queue.h"
#include "gateway/nbd/nbd_limits.h"
#include "gateway/nbd/nbd_protocol.h"
#include "runtime/buffer_pool.h"
#include "runtime/object_pool.h"

namespace petal {

// An NBD request, from its header until its final reply.
struct NbdRequest {
  nbd::RequestHeader header;
  nbd::Error error = nbd::Error::kNone;
  // The bytes of its range that no operation covers yet, or of a refused write's unread payload.
  uint32_t unassigned_length = 0;
  // The bytes of a read that have been written to the stream.
  uint32_t replied_length = 0;
  uint32_t operation_count = 0;
  bool is_replied = false;
};

class NbdTransmission;

// One call to the Disk, for all or part of a request.
struct NbdOperation {
  MutableByteSpan GetData() const { return {buffer.get(), length}; }

  NbdRequest* request = nullptr;
  uint64_t offset = 0;
  uint32_t length = 0;
  nbd::Error error = nbd::Error::kNone;
  size_t charged_bytes = 0;
  // Null while the object is unused.
  const NbdTransmission* owner = nullptr;
  // Not 0 while the disk executes it.
  DiskRequestId disk_request = 0;
  // Set while it counts toward NbdExecution.
  const NbdTransmission* executor = nullptr;
  BufferPool::Buffer buffer;
  std::unique_ptr<LargeWriteQueue::Ticket> ticket;
};

// Operations that have been submitted to a Disk, and are not complete.
struct NbdExecution {
  size_t operation_count = 0;
  size_t bytes = 0;
};

// What the connections of one disk hold.
struct NbdDiskUsage {
  size_t operation_count = 0;
  size_t bytes = 0;
  size_t large_write_bytes = 0;
  ConnectionFence::Group fences;
  ClientMemory::Group memory_accounts;
  NbdExecution execution;

  // The connections that wait for a share of `execution`, in FIFO order.
  struct Waiter {
    NbdTransmission* transmission = nullptr;
    size_t bytes = 0;
  };
  std::vector<Waiter> waiters;
};

// What the connections of one server share.
struct NbdResources {
  NbdResources(EventLoop& server_loop, const NbdLimits& server_limits)
      : loop(server_loop),
        limits(server_limits),
        large_writes(loop, limits.large_write_stall_timeout) {}

  EventLoop& loop;
  const NbdLimits limits;
  size_t total_bytes = 0;
  NbdExecution execution;
  size_t busy_disk_count = 0;
  LargeWriteQueue large_writes;
  ClientMemory client_memory{loop, limits};
  BufferPool buffers{32 * kMiB};
  ObjectPool<NbdRequest> requests;
  ObjectPool<NbdOperation> operations;
};

}  // namespace petal
