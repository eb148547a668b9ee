#include "metadata/rules/config_transition.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "metadata/rules/replica_set.h"
#include "protocol/copy_count.h"

namespace petal {
namespace {

Status RefuseEntry(const ReplicaEntry& entry, std::string_view reason) {
  return absl::InternalError(
      fmt::format("the {} replica on store {} {}", GetStateName(entry), entry.store, reason));
}

Status ValidateStates(const SegmentConfig& config) {
  if (std::ranges::none_of(config.replicas, &ReplicaEntry::IsCurrent)) {
    return absl::InternalError("the config has no current replica");
  }
  for (const ReplicaEntry& entry : config.replicas) {
    if (config.FindReplica(entry.store) != &entry) return RefuseEntry(entry, "is listed twice");
    if (config.copy_count != kMinCopyCount &&
        (entry.state == ReplicaState::kSpare || entry.IsMerging())) {
      return RefuseEntry(entry, "is in a three-copy config");
    }
  }
  return absl::OkStatus();
}

// Without a seal, the owner may complete writes under either config. Only a member of both write
// sets is certain to hold them all.
Status ValidatePlannedChange(const SegmentConfig& old_config, const SegmentConfig& config) {
  if (config.generation != old_config.generation || config.has_owner != old_config.has_owner) {
    return absl::InternalError("the owner changes without a seal");
  }
  for (const ReplicaEntry& entry : config.replicas) {
    const ReplicaEntry* old_entry = old_config.FindReplica(entry.store);
    const bool was_member = old_entry != nullptr && old_entry->IsInWriteSet() &&
                            old_entry->incarnation == entry.incarnation;
    if (was_member || !entry.IsInWriteSet()) continue;
    if (entry.IsCurrent()) return RefuseEntry(entry, "was not in the write set, and is not sealed");
    if (entry.join_epoch != kNewJoinEpoch)
      return RefuseEntry(entry, "joins with an old join_epoch");
  }
  return absl::OkStatus();
}

// A member that is not current holds no copy yet, and a returned replica was dropped before.
Status ValidateDrops(const SegmentFacts& facts, const SegmentConfig& config) {
  const SegmentConfig& old_config = facts.segment.config;
  const bool accepts_data_loss = config.reset_generation != old_config.reset_generation;
  const auto is_dropped_copy = [&](const ReplicaEntry& entry) {
    return config.FindReplica(entry.store) == nullptr && !entry.IsReturned() &&
           (entry.IsCurrent() || !entry.IsInWriteSet());
  };
  const auto* dropped = std::ranges::find_if(old_config.replicas, is_dropped_copy);
  if (dropped == old_config.replicas.end() || accepts_data_loss) return absl::OkStatus();
  const size_t running_count = CountRunningCopies(facts, config);
  if (running_count >= facts.copy_count) return absl::OkStatus();
  return RefuseEntry(*dropped, fmt::format("is dropped while {} of {} replicas are current",
                                           running_count, facts.copy_count));
}

}  // namespace

Status ValidateConfigTransition(const SegmentFacts& facts, const SegmentConfig& config) {
  const SegmentRecord& segment = facts.segment;
  if (config.generation < segment.config.generation) {
    return absl::InternalError(fmt::format("the generation decreases from {} to {}",
                                           segment.config.generation, config.generation));
  }
  PETAL_RETURN_IF_ERROR(ValidateStates(config));
  if (segment.proposal == 0) PETAL_RETURN_IF_ERROR(ValidatePlannedChange(segment.config, config));
  return ValidateDrops(facts, config);
}

}  // namespace petal
