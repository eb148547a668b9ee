#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <vector>

#include "paxos/messages.pb.h"
#include "paxos/storage.h"

namespace petal::paxos {

using EntryList = google::protobuf::RepeatedPtrField<Entry>;

// The member state and the log entries in memory. Changes take effect at once, and are committed
// to the storage in batches.
class LogStore {
 public:
  static constexpr uint64_t kLastSlot = std::numeric_limits<uint64_t>::max();

  LogStore(EventLoop& loop, Storage& storage) : storage_(storage), commit_timer_(loop) {}

  Status Recover(const StorageImage& image);

  const MemberState& GetState() const { return state_; }
  // The change becomes durable with the next Sync.
  MemberState& EditState();
  // Only this may be told to peers, since a crash cannot revert it.
  const VoteHistory& GetDurableHistory() const { return durable_history_; }

  // Returns null if the slot is empty or compacted.
  const Entry* FindEntry(uint64_t slot) const;
  // Appends the entries in [first_slot, last_slot] to `output` until it holds `page_bytes`.
  // Returns the slot of the first entry left out, or 0.
  uint64_t CopyEntries(uint64_t first_slot, uint64_t last_slot, size_t page_bytes,
                       EntryList& output) const;
  void PutEntry(Entry entry);
  // Sets Doubt::lacks_earlier_votes, unless the log is proven.
  void RecordLossOfVotes();
  // Also sets Doubt::has_new_identity.
  void RecordNewIdentity();
  // Deletes the entries up to `slot`, which a durable snapshot must cover.
  void Compact(uint64_t slot);

  // Runs `on_durable`, if any, from the event loop once every change so far is durable.
  void Sync(Callback on_durable = nullptr);
  // `listener` runs after the callbacks of each Sync.
  void SetCommitListener(Callback listener) { commit_listener_ = std::move(listener); }
  // Whether the storage has fallen so far behind that the member must take no more work.
  bool IsBacklogged() const;
  void HandleTick() { commit_ticks_ += is_committing_ ? 1 : 0; }
  // The age of the commit in progress; 0 if there is none.
  uint64_t GetCommitTicks() const { return commit_ticks_; }

 private:
  void ScheduleCommit();
  void StartCommit();
  void FinishCommit(const VoteHistory& history);

  Storage& storage_;
  MemberState state_;
  VoteHistory durable_history_;
  std::map<uint64_t, Entry> entries_;

  StorageBatch batch_;
  bool is_dirty_ = false;
  bool is_committing_ = false;
  uint64_t commit_ticks_ = 0;
  std::vector<Callback> next_waiters_;
  std::vector<Callback> commit_waiters_;
  Callback commit_listener_;
  bool is_sync_requested_ = false;
  Timer commit_timer_;
  // Expires with this object, which the storage may outlive.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace petal::paxos
