#pragma once

#include <atomic>
#include <memory>
#include <mutex>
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
      sequence_.store(version.sequence);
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
  struct ArrayInfo {
    uint64_t instance = 0;
    DiskId disk = 0;
    uint32_t segment_count = 0;
  };

  // Bounds the host memory and the message that the retained arrays take.
  static constexpr size_t kMaxRetainedSegmentCount = 32768;

  // Returns whether `disk` is the key of an array that RetireArray has created.
  static bool IsRetained(DiskId disk) { return (disk & kRetainedFlag) != 0; }

  virtual ~WatermarkStore() = default;

  // The entries of a new array are zero. An existing one is unchanged, since another thread or the
  // previous process of `instance` may still use it.
  virtual StatusOr<WatermarkArray> CreateArray(uint64_t instance, DiskId disk,
                                               uint32_t segment_count) = 0;
  // Returns ListDurableVersions of the array. Removes nothing while this process holds a result of
  // CreateArray for `instance` and `disk`.
  virtual std::vector<Version> RemoveArray(uint64_t instance, DiskId disk) = 0;
  // Ascending by instance and disk.
  virtual std::vector<ArrayInfo> ListArrays() = 0;

  // Removes an array that the global state of `installation_id` has recorded. That state can be
  // lost, so this retains the highest durable versions for a metadata recovery, unless
  // `installation_id` is 0. Beyond kMaxRetainedSegmentCount, it drops the lowest other disk IDs.
  void RetireArray(uint64_t instance, DiskId disk, uint64_t installation_id);
  // Adds the retained versions of the disks of one gateway thread to `response`.
  void AddRetainedWatermarks(uint32_t shard_index, uint32_t shard_count, pb::Response& response);

 private:
  // Set in the disk ID of a retained array, whose instance is the ID of an installation.
  static constexpr DiskId kRetainedFlag = DiskId{1} << 31;

  void EvictRetainedArrays(const ArrayInfo& added);

  std::mutex retention_mutex_;
};

// Returns the last write of each entry, which is its base if its generation has none.
std::vector<Version> ListDurableVersions(std::span<const StoredWatermark> stored);

// Adds the entries of `stored` that name a generation to `messages`.
void EncodeWatermarks(DiskId disk, std::span<const StoredWatermark> stored, bool is_final,
                      google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages);

// Sends `reports` to the leader. Succeeds once it has recorded all of them.
Task<Status> ReportEarlierWatermarks(Channel& leader,
                                     const std::vector<pb::EarlierWatermarks>& reports);

}  // namespace petal
