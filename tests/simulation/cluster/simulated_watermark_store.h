#pragma once

#include <map>

#include "client/watermark_store.h"

namespace petal {

// The watermarks in the memory of a gateway's machine.
class SimulatedWatermarkStore final : public WatermarkStore {
 public:
  StatusOr<WatermarkArray> CreateArray(uint64_t instance, DiskId disk,
                                       uint32_t segment_count) override {
    Array& array = arrays_[{instance, disk}];
    if (array.entries == nullptr)
      array = {std::make_unique<StoredWatermark[]>(segment_count), segment_count};
    return array.entries;
  }
  void RemoveArray(uint64_t instance, DiskId disk) override { arrays_.erase({instance, disk}); }
  void RemoveAllArrays() { arrays_.clear(); }
  StoredWatermark& GetFirstEntry() { return arrays_.begin()->second.entries[0]; }

  std::vector<pb::EarlierWatermarks> LoadArrays() const {
    std::vector<pb::EarlierWatermarks> reports;
    for (const auto& [key, array] : arrays_) {
      pb::EarlierWatermarks report;
      report.set_instance(key.first);
      EncodeWatermarks(key.second, {array.entries.get(), array.size}, /*is_final=*/true,
                       *report.mutable_watermarks());
      if (!report.watermarks().empty()) reports.push_back(std::move(report));
    }
    return reports;
  }

 private:
  struct Array {
    WatermarkArray entries;
    size_t size = 0;
  };

  std::map<std::pair<uint64_t, DiskId>, Array> arrays_;
};

}  // namespace petal
