#include "metadata/absent_replicas.h"

#include "protocol/conversions.h"

namespace petal {

const pb::AbsentReplica* AbsentReplicas::FindEntry(StoreId store, SegmentId segment) const {
  const auto entry = entries_.find({store, segment});
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::vector<SegmentId> AbsentReplicas::ListSegments(StoreId store) const {
  std::vector<SegmentId> segments;
  for (auto entry = entries_.lower_bound({store, SegmentId()});
       entry != entries_.end() && entry->first.first == store; ++entry) {
    segments.push_back(entry->first.second);
  }
  return segments;
}

std::vector<StoreId> AbsentReplicas::ListStores(SegmentId segment) const {
  std::vector<StoreId> stores;
  for (auto entry = segment_index_.lower_bound({segment, 0});
       entry != segment_index_.end() && entry->first == segment; ++entry) {
    stores.push_back(entry->second);
  }
  return stores;
}

std::vector<AbsentReplicas::Key> AbsentReplicas::ListKeys(DiskId disk) const {
  std::vector<Key> keys;
  for (auto entry = segment_index_.lower_bound({{disk, 0}, 0});
       entry != segment_index_.end() && entry->first.disk == disk; ++entry) {
    keys.emplace_back(entry->second, entry->first);
  }
  return keys;
}

void AbsentReplicas::PutEntry(const pb::AbsentReplica& entry) {
  const Key key(entry.store(), Decode(entry.segment()));
  entries_[key] = entry;
  segment_index_.emplace(key.second, key.first);
  conflicts_.erase(key);
  if (entry.state() == pb::AbsentReplica::CONFLICTING) conflicts_.insert(key);
}

void AbsentReplicas::RemoveEntry(StoreId store, SegmentId segment) {
  entries_.erase({store, segment});
  segment_index_.erase({segment, store});
  conflicts_.erase({store, segment});
}

void AbsentReplicas::RecordActivation(SegmentId segment, const SegmentConfig& old_config,
                                      const SegmentConfig& config) {
  if (config.reset_generation != old_config.reset_generation) {
    for (const ReplicaEntry& entry : old_config.replicas) RemoveEntry(entry.store, segment);
    return;
  }
  const bool ends_generation = old_config.has_owner && config.generation != old_config.generation;
  const auto add_entry = [&](StoreId store) {
    PutEntry(MakeAbsentReplica(store, segment, std::max(config.base, old_config.GetStartVersion()),
                               pb::AbsentReplica::UNCHECKED));
  };
  for (const ReplicaEntry& replica : config.replicas) {
    const pb::AbsentReplica* entry = FindEntry(replica.store, segment);
    if (entry != nullptr) {
      const bool is_unchecked = entry->state() == pb::AbsentReplica::UNCHECKED;
      // It may have received new writes, which need a new entry.
      const ReplicaEntry* old_replica = old_config.FindReplica(replica.store);
      const bool leaves_again = entry->state() == pb::AbsentReplica::GIVEN_UP &&
                                old_replica != nullptr && old_replica->IsInWriteSet() &&
                                !replica.IsInWriteSet();
      const bool has_rejoined = is_unchecked ? replica.IsInWriteSet() : replica.IsCurrent();
      if (!has_rejoined && !leaves_again) continue;
      RemoveEntry(replica.store, segment);
    }
    if (ends_generation && !replica.IsInWriteSet()) add_entry(replica.store);
  }
  // The change that ends a generation may also finish a re-mirroring.
  for (const ReplicaEntry& replica : old_config.replicas) {
    if (ends_generation && config.FindReplica(replica.store) == nullptr &&
        FindEntry(replica.store, segment) == nullptr) {
      add_entry(replica.store);
    }
  }
}

void AbsentReplicas::GiveUpConflicts(DiskId disk) {
  const auto is_of_disk = [&](const Key& key) { return key.second.disk == disk; };
  for (const Key& key : conflicts_) {
    if (is_of_disk(key)) entries_.at(key).set_state(pb::AbsentReplica::GIVEN_UP);
  }
  std::erase_if(conflicts_, is_of_disk);
}

std::vector<pb::AbsentReplica> AbsentReplicas::GetFormerEntries(const std::string& uuid) const {
  const auto entries = former_entries_.find(uuid);
  return entries == former_entries_.end() ? std::vector<pb::AbsentReplica>() : entries->second;
}

void AbsentReplicas::SetFormerEntries(const std::string& uuid,
                                      std::vector<pb::AbsentReplica> entries) {
  former_entries_.erase(uuid);
  if (!entries.empty()) former_entries_[uuid] = std::move(entries);
}

void AbsentReplicas::RestoreFormerEntries(const std::string& uuid, StoreId store) {
  for (pb::AbsentReplica& entry : GetFormerEntries(uuid)) {
    entry.set_store(store);
    PutEntry(entry);
  }
  former_entries_.erase(uuid);
}

void AbsentReplicas::RemoveFormerEntries(const std::function<bool(SegmentId)>& is_obsolete) {
  for (auto& [uuid, entries] : former_entries_) {
    std::erase_if(entries, [&](const pb::AbsentReplica& entry) {
      return is_obsolete(Decode(entry.segment()));
    });
  }
  std::erase_if(former_entries_, [](const auto& entries) { return entries.second.empty(); });
}

pb::AbsentReplica MakeAbsentReplica(StoreId store, SegmentId segment, Version generation_end,
                                    pb::AbsentReplica::State state) {
  pb::AbsentReplica entry;
  entry.set_store(store);
  *entry.mutable_segment() = Encode(segment);
  *entry.mutable_generation_end() = Encode(generation_end);
  entry.set_state(state);
  return entry;
}

}  // namespace petal
