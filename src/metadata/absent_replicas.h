#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/map.pb.h"
#include "protocol/segment_config.h"

namespace petal {

// The part of the global state that exposes a rollback without a witness. For each replica that
// was offline at the end of a generation, it has the version at which that generation ended. An
// entry outlives the replica's membership in the config, until its store has compared its data.
class AbsentReplicas {
 public:
  using Key = std::pair<StoreId, SegmentId>;

  // Returns null if there is no entry.
  const pb::AbsentReplica* FindEntry(StoreId store, SegmentId segment) const;
  const std::map<Key, pb::AbsentReplica>& GetEntries() const { return entries_; }
  std::vector<SegmentId> ListSegments(StoreId store) const;
  std::vector<StoreId> ListStores(SegmentId segment) const;
  std::vector<Key> ListKeys(DiskId disk) const;
  // The entries in the state CONFLICTING.
  const std::set<Key>& GetConflicts() const { return conflicts_; }

  void PutEntry(const pb::AbsentReplica& entry);
  void RemoveEntry(StoreId store, SegmentId segment);
  void RecordActivation(SegmentId segment, const SegmentConfig& old_config,
                        const SegmentConfig& config);
  void GiveUpConflicts(DiskId disk);

  // The entries of a store that has left the cluster, but may register again under a new ID.
  std::vector<pb::AbsentReplica> GetFormerEntries(const std::string& uuid) const;
  void SetFormerEntries(const std::string& uuid, std::vector<pb::AbsentReplica> entries);
  // Turns them into entries of `store`.
  void RestoreFormerEntries(const std::string& uuid, StoreId store);
  void RemoveFormerEntries(const std::function<bool(SegmentId)>& is_obsolete);

 private:
  std::map<Key, pb::AbsentReplica> entries_;
  std::set<Key> conflicts_;
  // The keys of `entries_`, ordered by segment.
  std::set<std::pair<SegmentId, StoreId>> segment_index_;
  // By UUID; none is empty.
  std::map<std::string, std::vector<pb::AbsentReplica>> former_entries_;
};

pb::AbsentReplica MakeAbsentReplica(StoreId store, SegmentId segment, Version generation_end,
                                    pb::AbsentReplica::State state);

}  // namespace petal
