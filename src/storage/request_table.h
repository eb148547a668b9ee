#pragma once

#include <set>

#include "protocol/recovery.pb.h"
#include "protocol/request_records.h"
#include "runtime/task.h"
#include "storage/blob_table.h"

namespace petal {

// One store's copy of GlobalState::request_records, for a recovery of the global state. It is never
// loaded, because the first update of each boot is complete.
class RequestTable {
 public:
  RequestTable(EventLoop& loop, BlockStore& store) : table_(loop, store, BlobTable::kRequests) {}

  // Marks the values that `update` changes.
  void MarkChanges(const pb::MapUpdate& update);
  // `records` are those of all updates. Returns whether every change is written.
  bool WriteChanges(const RequestRecords& records);
  // Adds the stored records to `inventory`.
  Task<> ListRecords(pb::StoreInventory& inventory);

 private:
  BlobTable table_;
  std::set<uint32_t> changed_keys_;
};

}  // namespace petal
