#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "storage/blob_table.h"
#include "storage/request_table.h"
#include "storage/store_set.h"

namespace petal {

// Stores `chunk` in `table`. A backup that does not fit is refused at its first chunk, which keeps
// the earlier one. `is_full` means that the device is past the limit of background repair.
Status PutBackupChunk(const StoreUsage& usage, bool is_full, BlobTable& table,
                      const pb::BackupChunk& chunk);

// Keeps on each store what a recovery of the global state needs: the records of the disks that have
// a replica there, deletions, revocations, requests, past terms, the servers of all stores, and any
// backup that the leader sends. See docs/metadata-recovery.md.
class RecoveryRecords {
 public:
  // `on_fenced` must end the session with the leader.
  RecoveryRecords(Node& node, StoreSet& stores, std::function<void()> on_fenced);

  // For a store that has joined the set later.
  void AddStore(LocalStore& store);

  // Call it right after StoreSet::ApplyUpdate, so that a disk's record is durable before its data.
  void ApplyUpdate(const pb::MapUpdate& update);
  // Stores the revocations that the node has learned without an update.
  void SaveRevocations();
  // Drops the records of disks that have left a store, and repeats failed writes.
  void Sweep();
  void HandleRequest(const pb::RecoveryRequest& request, const pb::Hello& peer,
                     Responder responder);

 private:
  struct StoreRecords {
    LocalStore& store;
    BlobTable disk_table;
    BlobTable backup_table;
    BlobTable removal_table;
    RequestTable request_table;
    // The serialized records, grouped by their key in `disk_table`.
    std::map<uint32_t, std::map<DiskId, std::string>> disks;
    std::set<uint32_t> changed_keys;
    // The content of `removal_table`, which is not written before it has been loaded.
    std::deque<DiskId> deleted_disks;
    std::set<uint64_t> revoked_serials;
    // By first epoch.
    std::map<Epoch, pb::EndedTerm> earlier_terms;
    pb::StoreDirectory store_directory;
    bool are_removals_loaded = false;
    bool have_removals_changed = false;
  };

  Task<> LoadRemovals(StoreRecords& records);
  static void UpdateHints(StoreRecords& records, const pb::MapUpdate& update);
  static void UpdateHistory(StoreRecords& records, const pb::MapUpdate& update);
  static void WriteRemovals(StoreRecords& records);
  static void DropAbsentDisks(StoreRecords& records);
  // Returns whether every change is written. A store at its limit of pending bytes gets the
  // remaining changes before any further write of a client.
  bool WriteChanges(StoreRecords& records);
  bool TryWriteChanges(StoreRecords& records);
  Task<> AnswerRequest(StoreRecords& records, pb::RecoveryRequest request, Responder responder);
  void FenceStore(LocalStore& store, Epoch epoch);
  Task<Status> ListInventory(StoreRecords& records, pb::StoreInventory& inventory);

  Node& node_;
  StoreSet& stores_;
  std::function<void()> on_fenced_;
  RequestRecords requests_;
  std::deque<StoreRecords> store_records_;
  TaskScope tasks_;
};

}  // namespace petal
