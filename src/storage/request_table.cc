#include "storage/request_table.h"

#include <algorithm>

#include "base/units.h"
#include "protocol/feature_level.h"

namespace petal {
namespace {

// Twice what kMaxRequestCount ordinary records need.
constexpr uint64_t kMaxValueCount = 64;
constexpr uint64_t kDeviceBytesPerValue = 4 * kMiB;
// A value and its length then take one block.
constexpr size_t kMaxValueSize = kBlockSize - 8;

// Returns a serialized StoreInventory with all records of `inventory`. To fit kMaxValueSize, the
// oldest records of snapshot groups lose their changes, which makes a recovery treat them as
// undone.
std::string EncodeValue(pb::StoreInventory inventory) {
  // This empty field keeps the block allocated.
  inventory.mutable_disks();
  for (pb::RequestRecord& record : *inventory.mutable_requests()) {
    if (record.changes_size() < 2) continue;
    if (inventory.ByteSizeLong() <= kMaxValueSize) break;
    record.clear_changes();
    record.set_needs_backup(true);
  }
  return inventory.SerializeAsString();
}

}  // namespace

// It depends only on `record`, so that an interrupted rewrite of the table loses no record.
uint32_t RequestTable::GetTableKey(const pb::RequestRecord& record) const {
  return (record.idempotency_key() >> 1) % value_count_;
}

bool RequestTable::MarkChanges(const pb::MapUpdate& update) {
  if (update.feature_level() < kFeatureLevelV07) return false;
  const bool allocates_table = update.is_complete() || value_count_ == 0;
  if (allocates_table) {
    value_count_ = std::clamp<uint64_t>(store_.GetUsage().capacity_bytes / kDeviceBytesPerValue, 1,
                                        kMaxValueCount);
    value_count_ = std::max<uint64_t>(value_count_, table_.ListKeys().size());
    for (uint32_t key = 0; key < value_count_; ++key) changed_keys_.insert(key);
  }
  for (const pb::RequestRecord& record : update.requests())
    changed_keys_.insert(GetTableKey(record));
  return allocates_table;
}

bool RequestTable::WriteChanges(const RequestRecords& records) {
  std::erase_if(changed_keys_, [&](uint32_t key) {
    pb::StoreInventory inventory;
    for (const pb::RequestRecord& record : records) {
      if (GetTableKey(record) == key) *inventory.add_requests() = record;
    }
    return table_.PutValue(key, EncodeValue(std::move(inventory))).ok();
  });
  return changed_keys_.empty();
}

Task<> RequestTable::ListRecords(pb::StoreInventory& inventory) {
  for (const uint32_t key : table_.ListKeys()) {
    const auto value = co_await table_.ReadValue(key);
    // Other stores have a copy of a damaged value.
    if (value.ok()) inventory.MergeFromString(*value);
  }
}

}  // namespace petal
