#pragma once

#include <filesystem>

#include "client/watermark_store.h"

namespace petal {

// Keeps each array in a mapped file named INSTANCE-DISK. Nothing is flushed: an older value is
// still a lower bound. The caller must hold the gateway's InstanceLock.
class WatermarkFiles final : public WatermarkStore {
 public:
  explicit WatermarkFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Creates the directory, and returns its arrays that name a write. It removes the others. Only
  // those of `exited_instance_ids`, which ran in this boot, have lost no update, unless they were
  // restored from a backup.
  StatusOr<std::vector<pb::EarlierWatermarks>> LoadArrays(
      const std::vector<uint64_t>& exited_instance_ids);

  StatusOr<WatermarkArray> CreateArray(uint64_t instance, DiskId disk,
                                       uint32_t segment_count) override;
  void RemoveArray(uint64_t instance, DiskId disk) override;

 private:
  std::filesystem::path GetPath(uint64_t instance, DiskId disk) const;

  const std::filesystem::path directory_;
};

}  // namespace petal
