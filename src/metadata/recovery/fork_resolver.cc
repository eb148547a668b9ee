#include "metadata/recovery/fork_resolver.h"

#include <algorithm>
#include <optional>

#include "base/coverage.h"
#include "metadata/recovery/term_history.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

using InventoryReplica = pb::StoreInventory::Replica;

// What one store holds of one disk.
struct DiskCopy {
  SurveyedStore* store = nullptr;
  const TermHistory* history = nullptr;
  pb::DiskRecord record;
  // By segment index.
  std::map<uint32_t, const InventoryReplica*> replicas;
};

// The fields that only an operator changes.
std::string SerializeDirectoryEntry(const pb::DiskRecord& record) {
  pb::DiskRecord entry;
  entry.set_name(record.name());
  entry.set_size_bytes(record.size_bytes());
  entry.set_slot_count(record.slot_count());
  entry.set_head_layer(record.head_layer());
  entry.set_recovery_generation(record.recovery_generation());
  *entry.mutable_attachments() = record.attachments();
  *entry.mutable_attachment_records() = record.attachment_records();
  *entry.mutable_snapshots() = record.snapshots();
  return entry.SerializeAsString();
}

// Returns the highest generation that is known to have begun by `common_epoch`.
Generation FindCommonGeneration(const pb::DiskRecord& left, const pb::DiskRecord& right,
                                Epoch common_epoch) {
  const auto list_owners = [](const pb::DiskRecord& record) {
    return std::set{std::pair(record.generation(), record.owner_instance()),
                    std::pair(record.previous_generation(), record.previous_instance())};
  };
  Generation common = 0;
  for (const pb::DiskRecord* record : {&left, &right}) {
    if (record->epoch() <= common_epoch) common = std::max(common, record->generation());
  }
  for (const auto& [generation, instance] : list_owners(left)) {
    if (instance != 0 && list_owners(right).contains({generation, instance})) {
      common = std::max(common, generation);
    }
  }
  return common;
}

// Returns whether no single history can contain both `copy` and `other`, a record of the same disk.
bool ContradictsRecord(const DiskCopy& copy, const pb::DiskRecord& other) {
  if (copy.record.id() == 0 || other.id() == 0) return false;
  const bool is_copy_older = copy.record.epoch() <= other.epoch();
  const pb::DiskRecord& older = is_copy_older ? copy.record : other;
  const pb::DiskRecord& newer = is_copy_older ? other : copy.record;
  if (newer.slot_count() != older.slot_count() || newer.head_layer() < older.head_layer() ||
      newer.generation() < older.generation()) {
    return true;
  }
  if (newer.generation() == older.generation()) {
    return newer.owner_instance() != older.owner_instance();
  }
  // The store's updates have passed the start of a generation of which it has no trace.
  return is_copy_older && copy.store->hints.feature_level() >= kFeatureLevelV04 &&
         copy.store->description.last_update().epoch() >= other.epoch() &&
         std::ranges::all_of(copy.replicas, [&](const auto& entry) {
           return entry.second->progress().last().generation() == older.generation();
         });
}

class ForkResolver {
 public:
  ForkResolver(const GlobalState& state, SurveyedStores& members)
      : state_(state), members_(members) {}

  Status ResolveDisks() {
    std::map<DiskId, std::vector<DiskCopy>> disks;
    for (auto& [uuid, store] : members_) {
      for (auto& [id, copy] : ListCopies(store)) disks[id].push_back(std::move(copy));
    }
    for (const auto& [id, copies] : disks) CompareRecords(id, copies);
    for (const auto& [id, copies] : disks) PETAL_RETURN_IF_ERROR(ResolveDisk(copies));
    for (auto& [uuid, store] : members_) {
      // Each history may have assigned the identifier to another disk.
      auto& deleted = *store.inventory.mutable_deleted_disks();
      const DiskCopy deleter{.store = &store, .history = &histories_.at(uuid)};
      const auto is_disputed = [&](DiskId id) {
        const auto disk = disks.find(id);
        return disk != disks.end() && std::ranges::any_of(disk->second, [&](const DiskCopy& copy) {
                 return AreForked(deleter, copy);
               });
      };
      deleted.erase(std::remove_if(deleted.begin(), deleted.end(), is_disputed), deleted.end());
    }
    if (!superseded_.empty()) RemoveSupersededReplicas();
    return absl::OkStatus();
  }

 private:
  std::map<DiskId, DiskCopy> ListCopies(SurveyedStore& store) {
    const TermHistory& history =
        histories_.try_emplace(store.description.uuid(), store, state_).first->second;
    store.contradicts_state = history.ContradictsHistory(state_history_);
    std::map<DiskId, DiskCopy> copies;
    for (const InventoryReplica& replica : store.inventory.replicas()) {
      DiskCopy& copy = copies[replica.segment().disk()];
      copy.store = &store;
      copy.history = &history;
      copy.replicas[replica.segment().index()] = &replica;
    }
    for (const std::string& bytes : store.inventory.disks().records()) {
      pb::DiskRecord record;
      if (!record.ParseFromString(bytes)) continue;
      const auto copy = copies.find(record.id());
      if (copy != copies.end()) copy->second.record = std::move(record);
    }
    return copies;
  }

  // Finds the forks that lie before the terms which the stores have recorded.
  void CompareRecords(DiskId id, const std::vector<DiskCopy>& copies) {
    pb::DiskRecord state_record;
    if (const DiskState* disk = state_.FindDisk(id)) {
      state_record = disk->record;
      state_record.set_slot_count(static_cast<uint32_t>(disk->segments.size()));
    }
    for (const DiskCopy& copy : copies) {
      if (ContradictsRecord(copy, state_record) &&
          copy.history->GetCommonEpoch(state_history_) == 0) {
        copy.store->contradicts_state = true;
      }
      for (const DiskCopy& other : copies) {
        if (ContradictsRecord(copy, other.record)) {
          contradicting_stores_.emplace(copy.store, other.store);
          contradicting_stores_.emplace(other.store, copy.store);
        }
      }
    }
  }

  bool AreForked(const DiskCopy& left, const DiskCopy& right) const {
    if (left.history->ContradictsHistory(*right.history)) return true;
    return (left.store->contradicts_state != right.store->contradicts_state ||
            contradicting_stores_.contains({left.store, right.store})) &&
           left.history->GetCommonEpoch(*right.history) == 0;
  }

  // Returns the last write before the generation of `replica`, if the state has recorded it.
  std::optional<Version> FindBase(const DiskCopy& copy, const InventoryReplica& replica) const {
    const SegmentRecord* segment = state_.FindSegment(Decode(replica.segment()));
    if (segment == nullptr || copy.store->contradicts_state ||
        segment->config.generation != replica.progress().last().generation()) {
      return std::nullopt;
    }
    return segment->config.base;
  }

  // Returns the earliest version that is known to have the content of `replica`.
  Version GetContentVersion(const DiskCopy& copy, const InventoryReplica& replica) const {
    const Version last = Decode(replica.progress().last());
    if (last.sequence != 0) return last;
    return std::min(replica.has_content_version() ? Decode(replica.content_version()) : last,
                    FindBase(copy, replica).value_or(last));
  }

  // Returns whether the replica of segment `index` in `winner` has every write of that in `loser`.
  bool ContainsWrites(const DiskCopy& winner, const DiskCopy& loser, uint32_t index,
                      Generation common_generation) const {
    const Version version = GetContentVersion(loser, *loser.replicas.at(index));
    if (version.generation > common_generation) return false;
    const InventoryReplica& replica = *winner.replicas.at(index);
    const Version content = GetContentVersion(winner, replica);
    if (content.generation <= common_generation || version.sequence == 0) return version <= content;
    const std::optional<Version> base = FindBase(winner, replica);
    return base && base->generation <= common_generation && version <= *base;
  }

  // Returns false if each of the two has changes that the other may lack.
  bool ResolvePair(const DiskCopy& left, const DiskCopy& right,
                   const std::vector<DiskCopy>& copies) {
    const Epoch common_epoch = left.history->GetCommonEpoch(*right.history);
    if (std::min(left.record.epoch(), right.record.epoch()) > common_epoch &&
        SerializeDirectoryEntry(left.record) != SerializeDirectoryEntry(right.record)) {
      return false;
    }
    const Generation generation = FindCommonGeneration(left.record, right.record, common_epoch);
    for (const auto& entry : left.replicas) {
      const uint32_t index = entry.first;
      if (!right.replicas.contains(index)) continue;
      const bool is_left_sufficient = ContainsWrites(left, right, index, generation);
      const bool is_right_sufficient = ContainsWrites(right, left, index, generation);
      if (is_left_sufficient && is_right_sufficient) continue;
      if (!is_left_sufficient && !is_right_sufficient) return false;
      const DiskCopy& loser = is_left_sufficient ? right : left;
      const InventoryReplica* replica = loser.replicas.at(index);
      // Its version already shows that it is stale.
      if (replica->progress().last().generation() <= generation) continue;
      const auto can_replace = [&](const DiskCopy& copy) {
        return copy.replicas.contains(index) && !copy.replicas.at(index)->progress().has_gap() &&
               AreForked(copy, loser) && ContainsWrites(copy, loser, index, generation);
      };
      if (std::ranges::none_of(copies, can_replace)) return false;
      superseded_.insert(replica);
    }
    return true;
  }

  Status ResolveDisk(const std::vector<DiskCopy>& copies) {
    for (auto left = copies.begin(); left != copies.end(); ++left) {
      for (auto right = copies.begin(); right != left; ++right) {
        if (!AreForked(*left, *right)) continue;
        MarkCovered("recovery.forked_history");
        if (!ResolvePair(*left, *right, copies)) return MakeConflictError(*left, *right);
      }
    }
    return absl::OkStatus();
  }

  Status MakeConflictError(const DiskCopy& left, const DiskCopy& right) const {
    const auto describe_opponents = [&](const DiskCopy& copy) {
      std::vector<std::string> names;
      for (auto& [uuid, store] : members_) {
        if (AreForked({.store = &store, .history = &histories_.at(uuid)}, copy)) {
          names.push_back(store.GetName());
        }
      }
      return JoinDescriptions(std::move(names));
    };
    return absl::FailedPreconditionError(fmt::format(
        "metadata servers have run from old images, and disk {:?} may have changed in two "
        "histories, one on ({}) and one on ({}); stop the servers of the history to give up, "
        "whose devices keep their data, and pass --accept-data-loss",
        left.record.name(), describe_opponents(right), describe_opponents(left)));
  }

  void RemoveSupersededReplicas() {
    for (auto& [uuid, store] : members_) {
      auto& replicas = *store.inventory.mutable_replicas();
      for (int index = replicas.size() - 1; index >= 0; --index) {
        if (superseded_.erase(&replicas[index]) == 0) continue;
        replicas.DeleteSubrange(index, 1);
        store.has_superseded_replica = true;
      }
    }
  }

  const GlobalState& state_;
  const TermHistory state_history_{state_};
  SurveyedStores& members_;
  // By UUID.
  std::map<std::string, TermHistory> histories_;
  std::set<std::pair<const SurveyedStore*, const SurveyedStore*>> contradicting_stores_;
  std::set<const InventoryReplica*> superseded_;
};

}  // namespace

Status ResolveForks(const GlobalState& state, SurveyedStores& members) {
  return ForkResolver(state, members).ResolveDisks();
}

}  // namespace petal
