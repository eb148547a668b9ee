#include "paxos/log_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace petal::paxos {
namespace {

constexpr int kMaxPageEntries = 1024;
constexpr size_t kMaxBacklog = 8192;

}  // namespace

Status LogStore::Recover(const StorageImage& image) {
  if (!state_.ParseFromString(image.member_state)) {
    return absl::DataLossError(
        fmt::format("the Paxos member state cannot be parsed; {}", kCorruptionRemedy));
  }
  durable_history_ = state_.history();
  for (const auto& [slot, bytes] : image.entries) {
    Entry& entry = entries_[slot];
    if (!entry.ParseFromString(bytes) || entry.slot() != slot) {
      return absl::DataLossError(
          fmt::format("the Paxos entry of slot {} cannot be parsed; {}", slot, kCorruptionRemedy));
    }
  }
  return absl::OkStatus();
}

MemberState& LogStore::EditState() {
  is_dirty_ = true;
  return state_;
}

const Entry* LogStore::FindEntry(uint64_t slot) const {
  const auto found = entries_.find(slot);
  return found == entries_.end() ? nullptr : &found->second;
}

uint64_t LogStore::CopyEntries(uint64_t first_slot, uint64_t last_slot, size_t page_bytes,
                               EntryList& output) const {
  size_t byte_count = 0;
  for (auto it = entries_.lower_bound(first_slot); it != entries_.end() && it->first <= last_slot;
       ++it) {
    const size_t entry_bytes = it->second.ByteSizeLong();
    const bool is_full = byte_count + entry_bytes > page_bytes || output.size() >= kMaxPageEntries;
    if (is_full && !output.empty()) return it->first;
    byte_count += entry_bytes;
    *output.Add() = it->second;
  }
  return 0;
}

void LogStore::PutEntry(Entry entry) {
  const uint64_t slot = entry.slot();
  // Competing candidates overwrite each other's barriers, which have no effect.
  const auto may_lose_effect = [&](const auto& stored) {
    const Value& value = stored.second.value();
    return value.origin() != entry.value().origin() &&
           (!value.commands().empty() || value.has_configuration());
  };
  const auto replaced = entries_.find(slot);
  if (replaced != entries_.end() && replaced->second.value().origin() != entry.value().origin() &&
      std::any_of(replaced, entries_.end(), may_lose_effect)) {
    RecordLossOfVotes();
  }
  is_dirty_ = true;
  batch_.entries[slot] = entry.SerializeAsString();
  entries_[slot] = std::move(entry);
}

void LogStore::RecordLossOfVotes() {
  if (state_.has_doubt() && !state_.doubt().lacks_earlier_votes()) {
    EditState().mutable_doubt()->set_lacks_earlier_votes(true);
  }
}

void LogStore::RecordNewIdentity() {
  RecordLossOfVotes();
  if (state_.has_doubt() && !state_.doubt().has_new_identity()) {
    EditState().mutable_doubt()->set_has_new_identity(true);
  }
}

void LogStore::Compact(uint64_t slot) {
  is_dirty_ = true;
  batch_.compacted_slot = std::max(batch_.compacted_slot, slot);
  entries_.erase(entries_.begin(), entries_.upper_bound(slot));
}

void LogStore::Sync(Callback on_durable) {
  if (!is_dirty_ && !on_durable) return;
  if (is_committing_ && !is_dirty_) {
    commit_waiters_.push_back(std::move(on_durable));
    return;
  }
  if (on_durable) next_waiters_.push_back(std::move(on_durable));
  is_sync_requested_ = true;
  ScheduleCommit();
}

bool LogStore::IsBacklogged() const {
  return batch_.entries.size() + next_waiters_.size() + commit_waiters_.size() > kMaxBacklog;
}

void LogStore::ScheduleCommit() {
  if (is_sync_requested_ && !is_committing_) {
    commit_timer_.StartIfIdle(Duration::zero(), [this] { StartCommit(); });
  }
}

void LogStore::StartCommit() {
  is_sync_requested_ = false;
  commit_waiters_ = std::exchange(next_waiters_, {});
  if (!std::exchange(is_dirty_, false)) return FinishCommit(durable_history_);
  is_committing_ = true;
  batch_.member_state = state_.SerializeAsString();
  storage_.Commit(std::exchange(batch_, {}),
                  [this, lifetime = std::weak_ptr(lifetime_), history = state_.history()] {
                    if (!lifetime.expired()) FinishCommit(history);
                  });
}

void LogStore::FinishCommit(const VoteHistory& history) {
  is_committing_ = false;
  commit_ticks_ = 0;
  durable_history_ = history;
  for (Callback& waiter : std::exchange(commit_waiters_, {})) waiter();
  commit_listener_();
  ScheduleCommit();
}

}  // namespace petal::paxos
