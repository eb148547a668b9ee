#pragma once

#include <set>
#include <string>

#include "blockstore/block_store.h"
#include "runtime/future.h"

namespace petal {

// Byte strings of up to 4 MiB under integer keys, in a reserved replica of a block store. Changes
// become durable in order with the store's other mutations.
class BlobTable {
 public:
  // Stored on devices.
  enum Index : uint32_t {
    kDisks = 0,
    kBackup = 1,
    kRemovals = 2,
    kAnnouncementTargets = 3,
    kRequests = 4
  };

  static constexpr uint32_t kKeyCount = kSegmentBlockLimit / BlockStore::kMaxTransferBlocks;

  BlobTable(EventLoop& loop, BlockStore& store, Index table_index)
      : loop_(loop), store_(store), segment_{kReservedDiskId, table_index} {}

  // Replaces the value atomically. An empty value deletes the key.
  Status PutValue(uint32_t key, std::string_view value);
  // Yields an empty value for an absent key.
  Future<StatusOr<std::string>> ReadValue(uint32_t key);
  std::set<uint32_t> ListKeys() const;
  void DeleteAllValues() { store_.DeleteReplica(segment_); }

 private:
  EventLoop& loop_;
  BlockStore& store_;
  SegmentId segment_;
};

}  // namespace petal
