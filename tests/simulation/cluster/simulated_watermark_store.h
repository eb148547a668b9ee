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
  std::vector<Version> RemoveArray(uint64_t instance, DiskId disk) override {
    const auto array = arrays_.find({instance, disk});
    if (array == arrays_.end() || array->second.entries.use_count() != 1) return {};
    const Array removed = arrays_.extract(array).mapped();
    return ListDurableVersions({removed.entries.get(), removed.size});
  }
  std::vector<ArrayInfo> ListArrays() override {
    std::vector<ArrayInfo> arrays;
    arrays.reserve(arrays_.size());
    for (const auto& [key, array] : arrays_) arrays.push_back({key.first, key.second, array.size});
    return arrays;
  }
  void RemoveAllArrays() { arrays_.clear(); }
  StoredWatermark& GetFirstEntry() { return arrays_.begin()->second.entries[0]; }

  std::vector<pb::EarlierWatermarks> LoadArrays() const {
    std::vector<pb::EarlierWatermarks> reports;
    for (const auto& [key, array] : arrays_) {
      if (IsRetained(key.second)) continue;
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
    uint32_t size = 0;
  };

  std::map<std::pair<uint64_t, DiskId>, Array> arrays_;
};

}  // namespace petal
