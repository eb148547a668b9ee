#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "protocol/channel.h"
#include "protocol/identifiers.h"
#include "runtime/task.h"

namespace petal {

// The last acknowledged version of a segment. Wherever its writer is killed, it is
// exact or has generation 0.
class StoredWatermark {
 public:
  Version Load() const { return {static_cast<Generation>(generation_.load()), sequence_.load()}; }
  // The last write of the generations before that of Load().
  Version LoadBase() const {
    return {static_cast<Generation>(base_generation_.load()), base_sequence_.load()};
  }
  void Store(Version version, Version base = {}) {
    if (generation_.load(std::memory_order_relaxed) != version.generation) {
      generation_.store(0);
      sequence_.store(0);
      base_generation_.store(base.generation);
      base_sequence_.store(base.sequence);
      generation_.store(version.generation);
    }
    sequence_.store(version.sequence, std::memory_order_release);
  }

 private:
  std::atomic<uint64_t> generation_;
  std::atomic<uint64_t> sequence_;
  std::atomic<uint64_t> base_generation_;
  std::atomic<uint64_t> base_sequence_;
};

// One entry for each segment of a disk.
using WatermarkArray = std::shared_ptr<StoredWatermark[]>;

// Memory that outlives a gateway's process, so that its successor can still reveal a replica that
// was rolled back. The threads of a gateway share it.
class WatermarkStore {
 public:
  virtual ~WatermarkStore() = default;

  // The entries of a new array are zero. An existing one is unchanged, since the previous process
  // of `instance` may still use it.
  virtual StatusOr<WatermarkArray> CreateArray(uint64_t instance, DiskId disk,
                                               uint32_t segment_count) = 0;
  virtual void RemoveArray(uint64_t instance, DiskId disk) = 0;
};

// Adds the entries of `stored` that name a generation to `messages`.
void EncodeWatermarks(DiskId disk, std::span<const StoredWatermark> stored, bool is_final,
                      google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages);

// Sends `reports`, none of which is empty, to the leader. Removes those that it has recorded, also
// from `store`.
Task<Status> ReportEarlierWatermarks(Channel& leader, WatermarkStore& store,
                                     std::vector<pb::EarlierWatermarks>& reports);

}  // namespace petal
