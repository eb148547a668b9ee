#include "metadata/leader/reconfiguration/damage_reports.h"

#include <algorithm>
#include <set>

#include "metadata/commands/conflict_commands.h"
#include "protocol/conversions.h"

namespace petal {

void DamageReports::RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat) {
  const StoreId store = heartbeat.id();
  incarnations_[store] = state_.store_boots.at(store).incarnation;
  conflicts_.erase(store);
  for (const pb::SegmentWatermark& conflict : heartbeat.conflicts()) {
    conflicts_[store][Decode(conflict.segment())] = conflict;
  }
  reports_.erase(store);
  for (const pb::ServerHeartbeat::Damage& damage : heartbeat.damaged()) {
    const SegmentId id = Decode(damage.segment());
    reports_[store][id] = {id, damage.block_count(), damage.is_lost(),
                           damage.is_lost() || damage.is_unreadable()};
  }
}

const DamageReports::Damage* DamageReports::FindReport(SegmentId id, StoreId store) const {
  const auto segments = reports_.find(store);
  if (segments == reports_.end()) return nullptr;
  const auto report = segments->second.find(id);
  return report == segments->second.end() ? nullptr : &report->second;
}

bool DamageReports::HasConflict(SegmentId id, StoreId store) const {
  if (state_.HasConflict(store, id)) return true;
  const auto segments = conflicts_.find(store);
  if (segments == conflicts_.end() || !segments->second.contains(id)) return false;
  const StoreState* state = state_.FindStore(store);
  return state != nullptr && !state->record.is_replaced() &&
         IsNewConflict(state_, store, segments->second.at(id));
}

bool DamageReports::MayHoldLastCopy(SegmentId id, const SegmentConfig& config, StoreId store,
                                    bool gives_up_unreadable) const {
  if (state_.FindStore(store) == nullptr) return false;
  if (HasConflict(id, store)) return true;
  return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() && entry.store != store &&
           FindUndamagedIncarnation(id, entry.store, gives_up_unreadable) != entry.incarnation;
  });
}

std::optional<Epoch> DamageReports::FindUndamagedIncarnation(SegmentId id, StoreId store,
                                                             bool gives_up_unreadable) const {
  const auto incarnation = incarnations_.find(store);
  const Damage* report = FindReport(id, store);
  const bool needs_block =
      report != nullptr && !(gives_up_unreadable ? report->is_unreadable : report->is_lost);
  if (incarnation == incarnations_.end() || needs_block) return std::nullopt;
  return incarnation->second;
}

std::optional<DamageReports::Damage> DamageReports::FindDamage(SegmentId id) const {
  const SegmentRecord* segment = reports_.empty() ? nullptr : state_.FindSegment(id);
  if (segment == nullptr) return std::nullopt;
  std::optional<Damage> damage;
  for (const ReplicaEntry& entry : segment->config.replicas) {
    if (!entry.IsCurrent()) continue;
    const Damage* report = FindReport(id, entry.store);
    if (report == nullptr || report->block_count == 0) return std::nullopt;
    if (!damage) damage = *report;
    damage->block_count = std::min(damage->block_count, report->block_count);
    damage->is_lost = damage->is_lost && report->is_lost;
    damage->is_unreadable = damage->is_unreadable && report->is_unreadable;
  }
  return damage;
}

bool DamageReports::HasUnprovenBlocks(SegmentId id) const {
  const std::optional<Damage> damage = FindDamage(id);
  const auto may_hold_blocks = [](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kSyncing || !entry.IsInWriteSet();
  };
  return damage && damage->is_unreadable && !damage->is_lost &&
         std::ranges::any_of(state_.FindSegment(id)->config.replicas, may_hold_blocks);
}

std::vector<DamageReports::Damage> DamageReports::ListDamagedSegments() const {
  std::set<SegmentId> reported;
  for (const auto& [store, segments] : reports_) {
    for (const auto& [id, report] : segments) reported.insert(id);
  }
  std::vector<Damage> damaged;
  for (const SegmentId id : reported) {
    if (const std::optional<Damage> damage = FindDamage(id)) damaged.push_back(*damage);
  }
  return damaged;
}

}  // namespace petal
