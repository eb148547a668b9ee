#include "daemon/host_watermarks.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/bytes.h"
#include "runtime/files.h"

namespace petal {
namespace {

// A killed process detaches the memory only after it has released its locks.
constexpr Duration kDetachTimeout = 1s;

}  // namespace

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
  // So may another process, such as a predecessor that continues if the handover fails.
  if (unused != free_records_.end() && !memory_.IsShared()) {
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

void HostWatermarks::FreeRecord(RecordKey key) {
  Record record = std::move(records_.extract(key).mapped());
  record->instance = 0;
  free_records_.push_back(std::move(record));
}

Status HostWatermarks::CheckInstancesHaveEnded(const std::vector<uint64_t>& exited_instances) {
  const auto has_exited = [&](const auto& entry) {
    const auto& [instance, disk] = entry.first;
    return IsRetained(disk) || std::ranges::count(exited_instances, instance) != 0;
  };
  const Time deadline = std::chrono::steady_clock::now() + kDetachTimeout;
  // A process that is still running may change the records, so records_ must not keep them yet.
  HostWatermarks reader(memory_);
  reader.ScanRecords();
  if (!exited_instances.empty() && std::ranges::all_of(reader.records_, has_exited))
    return absl::OkStatus();
  while (memory_.IsShared()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return absl::AlreadyExistsError(
          "another gateway with this node configuration path is running; stop it, or use another "
          "path");
    }
    std::this_thread::sleep_for(2ms);
  }
  return absl::OkStatus();
}

std::vector<pb::EarlierWatermarks> HostWatermarks::LoadArrays() {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  std::vector<pb::EarlierWatermarks> reports;
  for (const auto& [key, record] : std::map(records_)) {
    if (IsRetained(key.second)) continue;
    pb::EarlierWatermarks report;
    report.set_instance(key.first);
    EncodeWatermarks(key.second, record->GetEntries(), /*is_final=*/true,
                     *report.mutable_watermarks());
    if (report.watermarks().empty()) {
      FreeRecord(key);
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
  if (records_.empty()) {
    std::error_code error;
    std::filesystem::remove(path, error);
    return absl::OkStatus();
  }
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
}

StatusOr<WatermarkArray> HostWatermarks::CreateArray(uint64_t instance, DiskId disk,
                                                     uint32_t segment_count) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  const RecordKey key = {instance, disk};
  // A metadata recovery has given the identifier to another disk.
  if (records_.contains(key) && records_.at(key)->segment_count != segment_count) FreeRecord(key);
  if (!records_.contains(key)) {
    const Record record = AllocateRecord(segment_count);
    if (record == nullptr) return absl::ResourceExhaustedError("the host memory is full");
    record->disk = disk;
    record->instance = instance;
    records_[key] = record;
  }
  const Record& record = records_.at(key);
  return WatermarkArray(record, record->GetEntries().data());
}

std::vector<Version> HostWatermarks::RemoveArray(uint64_t instance, DiskId disk) {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  const auto entry = records_.find({instance, disk});
  if (entry == records_.end() || entry->second.use_count() != 1) return {};
  std::vector<Version> versions = ListDurableVersions(entry->second->GetEntries());
  FreeRecord(entry->first);
  return versions;
}

std::vector<WatermarkStore::ArrayInfo> HostWatermarks::ListArrays() {
  const std::lock_guard lock(mutex_);
  ScanRecords();
  std::vector<ArrayInfo> arrays;
  arrays.reserve(records_.size());
  for (const auto& [key, record] : records_)
    arrays.push_back({key.first, key.second, record->segment_count});
  return arrays;
}

}  // namespace petal
