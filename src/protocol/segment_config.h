#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/copy_count.h"
#include "protocol/identifiers.h"

namespace petal {

// Messages and snapshots store the values 0 to 3; see ReplicaEntry::EncodeState.
enum class ReplicaState : uint8_t {
  // In the write set.
  kCurrent = 0,  // Holds every acknowledged write, and serves reads.
  kSyncing = 1,  // Takes new writes while it copies older data.
  kSpare = 2,    // Takes new writes in place of an absent replica, and copies nothing.
  kMerging = 4,  // The only current replica, which has yet to copy older writes from the spare.
  // Outside it.
  kOffline = 3,   // Bypassed; keeps its data for a delta sync.
  kReplaced = 5,  // As kOffline, and a witness together with the member that took over from it.
  kReturned = 6,  // Dropped during its store's absence, and listed again for its data.
};

struct ReplicaEntry {
  StoreId store = 0;
  ReplicaState state = ReplicaState::kCurrent;
  // The start of the store to which `state` applies. After a restart the replica serves nothing.
  Epoch incarnation = 0;
  // For a member that is not kCurrent: the epoch from which it has taken every write. Otherwise 0.
  Epoch join_epoch = 0;
  // For a spare or a substitute: the store was outside the config, so what it holds from before it
  // joined belongs to a replica that was dropped.
  bool is_new_replica = false;
  // For a member that joined in a sealed change: no write above this version can be acknowledged
  // without it. Otherwise Version().
  Version sealed_version;
  // For kReplaced: the join_epoch of the members that the planned bypass added. Otherwise 0.
  Epoch successor_epoch = 0;

  // Messages and snapshots express the states above kOffline through the other fields. These
  // convert an entry to that form and back.
  ReplicaEntry EncodeState() const;
  ReplicaEntry DecodeState() const;

  // It serves reads.
  bool IsCurrent() const { return state == ReplicaState::kCurrent || IsMerging(); }
  bool IsMerging() const { return state == ReplicaState::kMerging; }
  // Every write needs the acknowledgement of the whole write set.
  bool IsInWriteSet() const { return state < ReplicaState::kOffline || IsMerging(); }
  bool IsReplaced() const { return state == ReplicaState::kReplaced; }
  bool IsReturned() const { return state == ReplicaState::kReturned; }
  // Every write set has held this replica or `member`.
  bool IsReplacedBy(const ReplicaEntry& member) const {
    return IsReplaced() && member.IsInWriteSet() && member.join_epoch == successor_epoch;
  }
  friend bool operator==(const ReplicaEntry&, const ReplicaEntry&) = default;
};

// Users see every replica outside the write set as "offline".
inline const char* GetStateName(const ReplicaEntry& entry) {
  constexpr const char* kNames[] = {"current", "syncing", "spare", "offline", "merging"};
  return kNames[static_cast<int>(entry.IsInWriteSet() ? entry.state : ReplicaState::kOffline)];
}

// One segment's part of a placement map. It is immutable: a change makes a value with a new epoch.
struct SegmentConfig {
  Epoch epoch = 0;
  // The disk generation for which the segment has been handed over.
  Generation generation = 0;
  // Replicas that have not reached this generation hold a history that the operator gave up.
  Generation reset_generation = 0;
  // The last write of earlier generations; the same content as version (generation, 0).
  Version base;
  // False if no gateway can write in this generation.
  bool has_owner = false;
  // The spare has been in the write set since the absent replica left.
  bool is_covered = false;
  // The write set has one server, because the others lack the space for a spare. The owner then
  // refuses writes, but no trims.
  bool lacks_spare_space = false;
  // The count whose rules the segment follows. It differs from the disk's during a conversion.
  uint32_t copy_count = kMinCopyCount;
  absl::InlinedVector<ReplicaEntry, 2> replicas;
  // The last write of each generation in which a replica's run may have ended, ascending. The entry
  // of `generation` itself has sequence 0. Entries may be missing.
  std::vector<Version> generation_ends;

  Version GetStartVersion() const { return {generation, 0}; }

  // Returns the last write of `earlier` that the next generation kept; nothing if it is unknown.
  std::optional<Version> FindGenerationEnd(Generation earlier) const {
    if (earlier >= generation || earlier < reset_generation) return std::nullopt;
    if (earlier == base.generation) return base;
    const auto end = std::ranges::find(generation_ends, earlier, &Version::generation);
    return end == generation_ends.end() ? std::nullopt : std::optional(*end);
  }

  // Returns whether provably no change of generation up to this config has abandoned `version`.
  bool IsOnHistory(Version version) const {
    if (version.generation == generation || version == Version()) return true;
    if (version.generation > generation || version.generation < reset_generation) return false;
    return version.sequence <= FindGenerationEnd(version.generation).value_or(Version()).sequence;
  }

  const ReplicaEntry* FindReplica(StoreId store) const {
    const auto* entry = std::find_if(replicas.begin(), replicas.end(),
                                     [&](const ReplicaEntry& each) { return each.store == store; });
    return entry == replicas.end() ? nullptr : entry;
  }

  // Added replicas are appended, so the first `copy_count` are the segment's copies, even while one
  // is absent. The others are spares and the targets of copies, which take reserved space.
  std::span<const ReplicaEntry> GetExtraReplicas() const {
    return std::span(replicas).subspan(std::min<size_t>(copy_count, replicas.size()));
  }
  bool IsExtraReplica(StoreId store) const {
    return std::ranges::count(GetExtraReplicas(), store, &ReplicaEntry::store) != 0;
  }

  bool HasMergingReplica() const { return std::ranges::any_of(replicas, &ReplicaEntry::IsMerging); }

  bool HasOtherCurrentReplica(StoreId store) const {
    return std::any_of(replicas.begin(), replicas.end(), [&](const ReplicaEntry& entry) {
      return entry.IsCurrent() && entry.store != store;
    });
  }

  friend bool operator==(const SegmentConfig&, const SegmentConfig&) = default;
};

// A SegmentConfig with all that a node needs to use it. Nodes pass views on to each other, so a
// change spreads even if the metadata servers fail right after making it.
struct SegmentView {
  SegmentId id;
  SegmentConfig config;
  // One for each of config.replicas.
  std::vector<std::string> addresses;
  // The store in ring slot id.index, which the segment shares with the previous segment.
  StoreId left_store = 0;
  // The gateway that may write.
  std::string owner;
  // Lets a storage server accept the view from a gateway.
  std::string signature;

  // `entry` must be an element of config.replicas.
  const std::string& GetAddress(const ReplicaEntry& entry) const {
    return addresses[&entry - config.replicas.data()];
  }
};

}  // namespace petal
