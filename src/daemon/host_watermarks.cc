#include "daemon/host_watermarks.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "runtime/files.h"

namespace petal {

// The memory holds a sequence of records, each a header and its entries. The order of the stores
// keeps it valid wherever the process is killed.
struct HostWatermarks::Header {
  static size_t GetRecordSize(uint32_t entry_count) {
    return sizeof(Header) + entry_count * sizeof(StoredWatermark);
  }
  std::span<StoredWatermark> GetEntries() {
    return {reinterpret_cast<StoredWatermark*>(this + 1), segment_count};
  }

  // 0 if the record is free.
  std::atomic<uint64_t> instance;
  std::atomic<DiskId> disk;
  // 0 after the last record.
  std::atomic<uint32_t> segment_count;
};

HostWatermarks::Record HostWatermarks::GetRecord(size_t offset) const {
  return {std::make_shared<HostMemory>(memory_),
          reinterpret_cast<Header*>(memory_.GetBytes().data() + offset)};
}

void HostWatermarks::ScanRecords() {
  for (Record record; (record = GetRecord(end_offset_))->segment_count != 0;) {
    end_offset_ += Header::GetRecordSize(record->segment_count);
    (record->instance == 0 ? free_records_.emplace_back()
                           : records_[{record->instance, record->disk}]) = record;
  }
}

HostWatermarks::Record HostWatermarks::AllocateRecord(uint32_t segment_count) {
  // The user of a removed array may still store to it.
  const auto unused = std::ranges::find_if(free_records_, [&](const Record& record) {
    return record->segment_count == segment_count && record.use_count() == 1;
  });
  if (unused != free_records_.end()) {
    Record record = std::move(*unused);
    free_records_.erase(unused);
    for (StoredWatermark& entry : record->GetEntries()) entry.Store({});
    return record;
  }
  const size_t new_end_offset = end_offset_ + Header::GetRecordSize(segment_count);
  if (new_end_offset + sizeof(Header) > memory_.GetBytes().size()) return nullptr;
  Record record = GetRecord(std::exchange(end_offset_, new_end_offset));
  record->segment_count = segment_count;
  return record;
}

std::vector<pb::EarlierWatermarks> HostWatermarks::LoadArrays() {
  std::unique_lock lock(mutex_);
  ScanRecords();
  const auto records = records_;
  lock.unlock();
  std::vector<pb::EarlierWatermarks> reports;
  for (const auto& [key, record] : records) {
    pb::EarlierWatermarks report;
    report.set_instance(key.first);
    EncodeWatermarks(key.second, record->GetEntries(), /*is_final=*/true,
                     *report.mutable_watermarks());
    if (report.watermarks().empty()) {
      RemoveArray(key.first, key.second);
    } else {
      reports.push_back(std::move(report));
    }
  }
  return reports;
}

// The file holds the XXH3-64 of the records, and the records.
Status HostWatermarks::SaveFinalArrays(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  if (records_.empty()) return absl::OkStatus();
  const std::string_view records = AsStringView(memory_.GetBytes().first(end_offset_));
  const uint64_t checksum = XXH3_64bits(records.data(), records.size());
  return WriteFile(path, std::string(AsStringView(GetStructBytes(checksum))).append(records));
}

void HostWatermarks::RestoreFinalArrays(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  const std::string content = ReadFile(path).value_or("");
  if (end_offset_ == 0 && content.size() >= sizeof(uint64_t) + sizeof(Header) &&
      content.size() + sizeof(Header) <= memory_.GetBytes().size()) {
    const ByteSpan records = AsBytes(content).subspan(sizeof(uint64_t));
    if (LoadStruct<uint64_t>(AsBytes(content)) == XXH3_64bits(records.data(), records.size())) {
      // The first header comes last, so the memory stays empty if the process is killed before.
      std::ranges::copy(records.subspan(sizeof(Header)),
                        memory_.GetBytes().data() + sizeof(Header));
      std::atomic_signal_fence(std::memory_order_seq_cst);
      std::ranges::copy(records.first(sizeof(Header)), memory_.GetBytes().data());
    }
  }
  std::error_code error;
  std::filesystem::remove(path, error);
}

StatusOr<WatermarkArray> HostWatermarks::CreateArray(uint64_t instance, DiskId disk,
                                                     uint32_t segment_count) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  if (!records_.contains({instance, disk})) {
    const Record record = AllocateRecord(segment_count);
    if (record == nullptr) return absl::ResourceExhaustedError("the host memory is full");
    record->disk = disk;
    record->instance = instance;
    records_[{instance, disk}] = record;
  }
  const Record& record = records_.at({instance, disk});
  if (record->segment_count != segment_count) {
    record->instance = 0;
    return absl::FailedPreconditionError("the disk's slot count has changed");
  }
  return WatermarkArray(record, record->GetEntries().data());
}

void HostWatermarks::RemoveArray(uint64_t instance, DiskId disk) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  if (auto entry = records_.extract({instance, disk})) {
    entry.mapped()->instance = 0;
    free_records_.push_back(std::move(entry.mapped()));
  }
}

}  // namespace petal
