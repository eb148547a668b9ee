#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/io_messages.h"

namespace petal {

// Bounds the buffers of the reads of one gateway connection. A read beyond the limit waits here
// without a buffer, so the server can keep reading the connection, and the reads of a slow store
// block neither writes nor the reads of other stores.
class ReadQueue {
 public:
  // In both methods, `unsent_bytes` is the size of the replies that the connection holds.
  bool MustQueue(StoreId store, size_t unsent_bytes) const;
  // Removes and returns the next read that may begin.
  std::optional<IoRequest> TakeNextRead(size_t unsent_bytes);

  void Enqueue(const IoRequest& read);
  // Removes and returns the queued reads of `store`, regardless of the limit.
  std::deque<IoRequest> TakeAllReads(StoreId store);
  size_t GetQueuedCount() const { return queued_count_; }

  // For the reads that have begun.
  void AddActiveBytes(StoreId store, size_t byte_count);
  void RemoveActiveBytes(StoreId store, size_t byte_count);
  size_t GetActiveBytes() const { return active_bytes_; }

 private:
  struct StoreReads {
    size_t active_bytes = 0;
    std::deque<IoRequest> queue;
  };

  bool IsAtLimit(const StoreReads& reads, size_t unsent_bytes) const;

  std::map<StoreId, StoreReads> stores_;
  size_t active_bytes_ = 0;
  size_t queued_count_ = 0;
};

}  // namespace petal
