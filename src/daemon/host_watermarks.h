#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <utility>

#include "base/units.h"
#include "client/watermark_store.h"
#include "daemon/host_memory.h"

namespace petal {

// Keeps the arrays in host memory, so those of an exited process are exact. It first reads that
// memory when a method is called.
class HostWatermarks final : public WatermarkStore {
 public:
  // Enough for 100,000 disks of 32 slots. Only the used part takes memory.
  static constexpr size_t kMemorySize = 64 * kMiB;
  static constexpr char kMemoryLayout[] = "gateway 1";

  explicit HostWatermarks(HostMemory memory) : memory_(std::move(memory)) {}

  // Fails if a process that has the memory attached may still acknowledge writes. That is ruled out
  // if `exited_instances` is not empty and has the instance of every array.
  Status CheckInstancesHaveEnded(const std::vector<uint64_t>& exited_instances);

  // Returns the arrays of earlier processes that name a generation, and removes their others.
  // Omits the retained arrays.
  std::vector<pb::EarlierWatermarks> LoadArrays();

  // Keeps the arrays over a reboot. Their instances must have ended, so that any copy of the file
  // is exact. Removes the file if there is no array.
  Status SaveFinalArrays(const std::filesystem::path& path);
  // Fills an empty memory from that file, if it exists and is intact.
  void RestoreFinalArrays(const std::filesystem::path& path);

  StatusOr<WatermarkArray> CreateArray(uint64_t instance, DiskId disk,
                                       uint32_t segment_count) override;
  std::vector<Version> RemoveArray(uint64_t instance, DiskId disk) override;
  std::vector<ArrayInfo> ListArrays() override;

 private:
  struct Header;
  // Each array shares the ownership of its record.
  using Record = std::shared_ptr<Header>;
  // An instance and a disk.
  using RecordKey = std::pair<uint64_t, DiskId>;

  // These need mutex_.
  void ScanRecords();
  Record GetRecord(size_t offset) const;
  // Returns null if the memory is full.
  Record AllocateRecord(uint32_t segment_count);
  void FreeRecord(RecordKey key);

  const HostMemory memory_;
  std::mutex mutex_;
  // The end of the last record.
  size_t end_offset_ = 0;
  std::map<RecordKey, Record> records_;
  std::vector<Record> free_records_;
};

}  // namespace petal
