#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/id_map.h"
#include "base/indexed_map.h"
#include "base/units.h"
#include "metadata/absent_replicas.h"
#include "metadata/placement.h"
#include "metadata/state.pb.h"
#include "protocol/feature_level.h"
#include "protocol/request_records.h"
#include "protocol/segment_config.h"

namespace petal {

// The format of commands and snapshots follows the feature level, so that an older metadata server
// exits instead of misreading them.
constexpr uint32_t GetStateFormatVersion(FeatureLevel level) { return level + 1; }

// In a config that is not yet activated, a join_epoch that becomes the epoch of the activation.
inline constexpr Epoch kNewJoinEpoch = std::numeric_limits<Epoch>::max();

// No store has a lower incarnation.
inline constexpr Epoch kFirstIncarnation = 1;

struct SegmentRecord {
  SegmentConfig config;
  // The epoch of a proposal under which replicas may be sealed; 0 if there is none.
  Epoch proposal = 0;
  // The owner of config.generation is known to have stopped reading.
  bool is_lease_free = false;
  // The writes of config.generation are known to be acknowledged at least up to this sequence.
  uint64_t watermark = 0;
  // See pb::SegmentWatermark::is_final.
  bool is_watermark_final = false;
  // The owner of config.generation, once the disk has left that generation. From feature level 2.
  uint64_t former_owner_instance = 0;

  Version GetWatermark() const { return {config.generation, watermark}; }
  bool IsWatermarkRaisedBy(Version version, bool is_final = false) const {
    return version.generation == config.generation &&
           std::pair(version.sequence, is_final) > std::pair(watermark, is_watermark_final);
  }
};

struct DiskState {
  pb::DiskRecord record;
  std::vector<SegmentRecord> segments;

  // The count that every segment is to have.
  uint32_t GetCopyCount() const { return DecodeCopyCount(record.copy_count()); }
  // Returns null if there is no such snapshot.
  const pb::SnapshotRecord* FindSnapshot(const std::string& name) const;
  const pb::SnapshotRecord* FindSnapshot(Layer layer) const;
  bool HasPendingSnapshot() const {
    return !record.snapshots().empty() && record.snapshots().rbegin()->is_pending();
  }
  pb::GroupCutPhase GetGroupCutPhase() const {
    return HasPendingSnapshot() ? record.snapshots().rbegin()->group_cut_phase()
                                : pb::GROUP_CUT_NONE;
  }
  // Every segment has entered the disk's generation.
  bool IsHandedOver() const;
  // No earlier owner can still read or write.
  bool IsFenced() const;
  // The gateways that own it or have it or one of its snapshots attached, or read it for a clone.
  std::set<std::string> ListGateways() const;
};

inline bool IsStoreDraining(const pb::StoreRecord& record) {
  return record.drain_state() == pb::StoreRecord::DRAINING_ON_REQUEST ||
         record.drain_state() == pb::StoreRecord::DRAINING_AS_FAILING;
}

struct StoreState {
  pb::StoreRecord record;
  // The segments whose config names it.
  absl::btree_set<SegmentId> segments;
  // No segment has left `segments` after this epoch.
  Epoch removal_epoch = 0;
  // No config of `segments`, and no record of their disks, has changed after this epoch.
  Epoch change_epoch = 0;
};

// The fields of a StoreRecord that are read for every replica. All stores' copies fit in the CPU's
// cache, unlike their records.
struct StoreBoot {
  ServerId server = 0;
  // In GlobalState::addresses.
  uint32_t address_index = 0;
  Epoch incarnation = 0;
  Epoch trusted_since = 0;
  Epoch move_epoch = 0;
  Epoch intact_since = 0;
};

using PlacementEdit = absl::FunctionRef<void(PlacementInput&)>;

// Learns of changes while a command is applied, and must only record them.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  virtual void OnSegmentActivated(SegmentId id, const SegmentConfig& old_config) = 0;
  // `old_gateways` is the earlier result of ListGateways.
  virtual void OnDiskChanged(const DiskState& disk, const std::set<std::string>& old_gateways) = 0;
  virtual void OnDiskDeleting(const DiskState& disk) = 0;
  // `edit` has been applied to GlobalState::placement.
  virtual void OnPlacementEdited(PlacementEdit edit) = 0;
  // The homes of the segment or the copy count of its disk have changed.
  virtual void OnHomesChanged(SegmentId id) = 0;
  // It was added, restarted, expelled, readmitted or removed, or its server drains.
  virtual void OnStoreChanged(StoreId store) = 0;
  virtual void OnCredentialsRevoked() = 0;
};

// Petal's global state: membership, the disk directory, attachments and placement maps. Only
// commands change it, through the methods below, which keep the indexes and tell the observer.
struct GlobalState {
  Epoch epoch = 0;
  FeatureLevel feature_level = kFeatureLevelV03;
  // Distinguishes installations that share a cluster ID. Random; 0 below feature level 2.
  uint64_t installation_id = 0;
  ServerId last_server_id = 0;
  StoreId last_store_id = 0;
  DiskId last_disk_id = 0;
  // Copied by store boots that have ended.
  uint64_t earlier_repair_bytes = 0;
  // Segment activations that followed a proposal, and the others.
  uint64_t sealed_change_count = 0;
  uint64_t planned_change_count = 0;
  std::map<ServerId, pb::ServerRecord> servers;
  IdMap<StoreId, StoreState> stores;
  IndexedMap<std::string, pb::GatewayRecord> gateways;
  IdMap<DiskId, DiskState> disks;
  // Without usage, load or liveness; see LeaderContext::placement.
  PlacementInput placement;
  // The UUIDs of forgotten stores, and whether each may register again as a new one.
  std::map<std::string, bool> former_stores;
  // Of the latest administration requests that succeeded.
  std::deque<uint64_t> idempotency_keys;
  // For those of `idempotency_keys` that were added from feature level 4.
  RequestRecords request_records;
  std::deque<pb::Event> events;
  // The first epoch of each of the latest terms, ascending.
  std::deque<pb::EpochStamp> terms;
  // In the order of revocation.
  std::vector<uint64_t> revoked_serials;
  // The key of view signatures. Gateways must never learn it.
  std::string view_key;
  // No gateway uses a longer read lease. 0 below feature level 2.
  Duration max_read_lease = Duration::zero();
  AbsentReplicas absent_replicas;
  // The first of the latest commands that came from unproven leaders; 0 if the last one did not.
  Epoch unproven_epoch = 0;
  // See IsWitnessStore.
  StoreId last_witness_store_id = 0;
  // Of the latest metadata recoveries since one that has accepted data loss.
  std::vector<pb::SurveyedHistory> surveyed_histories;

  // Indexes.
  std::map<std::string, ServerId> server_ids;
  IndexedMap<std::string, StoreId> store_ids;  // By UUID.
  IdMap<StoreId, StoreBoot> store_boots;
  // Every address that a store has had since the state was restored.
  std::vector<std::string> addresses;
  absl::flat_hash_map<std::string, uint32_t> address_indexes;
  std::map<ServerId, std::set<StoreId>> server_stores;
  std::map<std::string, DiskId> disk_ids;
  // The clones of each snapshot that has any.
  std::map<std::pair<DiskId, Layer>, std::set<DiskId>> clone_ids;
  IndexedMap<std::string, std::set<DiskId>> gateway_disks;

  // Not part of the state.
  StateObserver* observer = nullptr;
  int64_t command_time_ms = 0;

  // These return null if there is no such entry.
  const DiskState* FindDisk(DiskId id) const;
  const DiskState* FindDisk(const std::string& name) const;
  // A clone lacks its parent only after a recovery of the global state.
  const DiskState* FindParent(const DiskState& disk) const {
    return FindDisk(disk.record.parent().disk());
  }
  const SegmentRecord* FindSegment(SegmentId id) const;
  const StoreState* FindStore(StoreId id) const;
  const pb::ServerRecord* FindServer(const std::string& name) const;
  // The gateway whose registered process is the owner of the segment's present generation.
  const pb::GatewayRecord* FindSegmentOwner(SegmentId id) const;

  // The stores that are to hold the segment, for the copy count of its disk.
  Homes GetHomes(SegmentId id) const { return placement.disks.at(id.disk).GetHomes(id.index); }
  // Returns whether the config is just the homes, all current, and nothing is to change it.
  bool IsSettled(SegmentId id) const;
  SegmentView BuildView(SegmentId id) const;
  const std::string& GetAddress(StoreId store) const {
    return addresses[store_boots.at(store).address_index];
  }
  const pb::ServerRecord& GetServerOf(StoreId store) const;
  const std::set<DiskId>& GetGatewayDisks(const std::string& gateway) const;
  const std::set<DiskId>& GetClones(DiskId disk, Layer snapshot_layer) const;
  bool HoldsData(StoreId store) const;
  // Returns whether `store` is recorded to hold acknowledged writes that the segment lacks.
  bool HasConflict(StoreId store, SegmentId id) const;
  bool HasSeenKey(uint64_t idempotency_key) const;
  // Returns false if `stamp` is provably not a point of this state's history.
  bool IsOnHistory(const pb::EpochStamp& stamp) const;
  // Returns whether the `position` of a ChangeWitness would have stopped one of those recoveries.
  bool IsRecoveryRefutedBy(const pb::HistoryPosition& position) const;

  void EditPlacement(PlacementEdit edit);
  // For an edit that may change the homes of `edited_disks`.
  void EditHomes(const std::set<DiskId>& edited_disks, PlacementEdit edit);
  void PutServer(const pb::ServerRecord& record);
  void RemoveServer(ServerId id);
  void PutStore(const pb::StoreRecord& record);
  // The store must hold no data.
  void RemoveStore(StoreId id, bool may_return);
  // The copy count is that of disk.record.
  void AddDisk(DiskState disk, DiskPlacement ring);
  // Replaces the record of an existing disk. Removing a pending snapshot removes its whole group.
  void PutDisk(pb::DiskRecord record);
  void RemoveDisk(DiskId id);
  // Derives the clone_gateways of that snapshot, if it exists. PutDisk calls it.
  void UpdateCloneGateways(DiskId disk, Layer snapshot_layer);
  void ActivateSegment(SegmentId id, SegmentConfig config);
  void RememberRequest(pb::RequestRecord record);
  // Advances the epoch for a command of the term `term_id`.
  void BeginEpoch(uint64_t term_id);
  void AddEvent(std::string text);
};

}  // namespace petal
