#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/status.h"

namespace petal::vhost_user {

// Records which requests of one virtqueue are in flight, in memory that the front end keeps and
// passes to the next back end. Requests complete out of order, so the rings do not show that.
// The layout is the specification's QueueRegionSplit. Its content is untrusted.
class InflightTable {
 public:
  // Of one queue's table. A multiple of 16.
  static size_t GetByteCount(uint32_t queue_size);

  // `data` is aligned to 8 bytes, and has GetByteCount(queue_size) of them.
  InflightTable(uint8_t* data, uint16_t queue_size);

  // False until the first start of the queue after a device reset or a migration.
  bool IsInitialized() const;
  void Initialize(uint16_t used_index);

  // Returns the heads that are in flight, oldest first. `used_index` is that of the used ring.
  StatusOr<std::vector<uint16_t>> Recover(uint16_t used_index);

  // `head` is below the queue size. The last two calls enclose the increment of the used index.
  void AddRequest(uint16_t head);
  void BeginCompletion(uint16_t head);
  void EndCompletion(uint16_t head, uint16_t used_index);

  // For a successor process, which knows the requests in flight and does not call Recover.
  uint64_t GetNextCounter() const { return next_counter_; }
  void SetNextCounter(uint64_t counter) { next_counter_ = counter; }

 private:
  struct Header;
  struct Entry;

  // Volatile keeps the stores in program order, on which recovery after a crash depends.
  volatile Header* header_;
  volatile Entry* entries_;
  uint16_t queue_size_;
  uint64_t next_counter_ = 0;
};

}  // namespace petal::vhost_user
