#pragma once

#include <set>

#include "protocol/recovery.pb.h"
#include "protocol/request_records.h"
#include "runtime/task.h"
#include "storage/blob_table.h"

namespace petal {

// One store's copy of GlobalState::request_records, for a recovery of the global state. It is never
// loaded, because the first update of each boot is complete. Its blocks are allocated at once, so
// that a full device can still confirm a deletion. No key is omitted: on a device too small for
// all of them, a value grows beyond its block.
class RequestTable {
 public:
  RequestTable(EventLoop& loop, BlockStore& store)
      : store_(store), table_(loop, store, BlobTable::kRequests) {}

  // Marks the values that `update` changes. Returns whether it allocates the whole table.
  bool MarkChanges(const pb::MapUpdate& update);
  // `records` are those of all updates. Returns whether every change is written.
  bool WriteChanges(const RequestRecords& records);
  // Adds the stored records to `inventory`.
  Task<> ListRecords(pb::StoreInventory& inventory);

 private:
  uint32_t GetTableKey(const pb::RequestRecord& record) const;

  const BlockStore& store_;
  BlobTable table_;
  // 0 below feature level 4.
  uint64_t value_count_ = 0;
  std::set<uint32_t> changed_keys_;
};

}  // namespace petal
