#include "storage/request_table.h"

namespace petal {
namespace {

// A value then takes about two blocks.
constexpr uint32_t kValueCount = 16;

// It depends only on `record`, so that an interrupted rewrite of the table loses no record.
uint32_t GetTableKey(const pb::RequestRecord& record) {
  return (record.idempotency_key() >> 1) % kValueCount;
}

}  // namespace

void RequestTable::MarkChanges(const pb::MapUpdate& update) {
  if (update.is_complete()) changed_keys_.merge(table_.ListKeys());
  for (const pb::RequestRecord& record : update.requests())
    changed_keys_.insert(GetTableKey(record));
}

bool RequestTable::WriteChanges(const RequestRecords& records) {
  std::erase_if(changed_keys_, [&](uint32_t key) {
    pb::StoreInventory value;
    for (const pb::RequestRecord& record : records) {
      if (GetTableKey(record) == key) *value.add_requests() = record;
    }
    return table_.PutValue(key, value.SerializeAsString()).ok();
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
