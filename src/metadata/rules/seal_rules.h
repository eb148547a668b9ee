#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "metadata/rules/segment_rules.h"
#include "protocol/replica_progress.h"

namespace petal {

// The pure rules by which the leader chooses a segment's next config from its sealed replicas.

struct ReplicaReport {
  StoreId store = 0;
  Epoch incarnation = 0;
  ReplicaProgress progress;
  // The highest watermark that an owner has shown to the replica.
  Version highest_watermark;
  // On the leader's clock, no lease that it granted lasts beyond this time.
  Time lease_end;
  // Not 0 if it lacks older writes, but has prepared to serve while it merges them from this spare.
  StoreId deferred_merge_source = 0;
  // Its catch-up stopped at a write that is damaged on the source.
  bool is_source_damaged = false;
  // It has the newest version of each block among the sealed replicas, or why not.
  bool has_salvaged = false;
  std::string salvage_failure;
  // Its last write above the known watermark that has a damaged block; Version() if none is known.
  Version damaged_version;
};

struct SealEvidence {
  std::vector<ReplicaReport> reports;
  // Those that were removed from `reports` because of a damaged write.
  std::vector<ReplicaReport> excluded_reports;
  // Set if the owner has been sealed too.
  std::optional<Version> owner_watermark;
  // Set if a deposed owner has answered. It has acknowledged no later write, and repeats none.
  std::optional<Version> former_owner_watermark;
};

// What a replica must hold to be current.
struct Requirement {
  // No acknowledged write is above this version, and none can be acknowledged any more.
  Version version;
  // It rests on the owner, or on a member that has not restarted.
  bool is_continuous = false;
  // No read lease of the segment's owner lasts beyond this time.
  Time lease_end = Time::max();
};

struct CatchUpStep {
  enum class Kind {
    kReplay,         // Of the source's last writes.
    kMerge,          // From a source that holds only the writes since the replica left.
    kDeferredMerge,  // Prepares a merge that runs under the next config.
    kSync,           // From a source that lacks only writes of the replica's run.
    kSalvage,        // Of the newest version of each block, from all sealed replicas.
  };

  StoreId store = 0;
  StoreId source = 0;
  Version target;
  Kind kind = Kind::kReplay;
  // See pb::CatchUp::earlier_sources. Each store has its last version.
  std::vector<std::pair<StoreId, Version>> earlier_sources;
  // See pb::CatchUp::run_start.
  std::optional<Version> run_start;
};

// Null if `store` has not reported.
const ReplicaReport* FindReport(const SealEvidence& evidence, StoreId store);

// Returns the most advanced complete replica at `version` or above; null if there is none.
const ReplicaReport* FindSourceReplica(const SealEvidence& evidence, Version version);

// Returns false during a full copy.
bool HasAllOlderData(const ReplicaProgress& progress);

// Returns whether the owner can have completed no write without this replica.
bool IsInEveryWriteSet(const ReplicaEntry& entry, const ReplicaReport& report);

// Returns whether a complete replica meets the requirement.
bool HasSourceReplica(const SealEvidence& evidence, const Requirement& requirement);

// Returns whether the same owner continues with a replica that never stopped. It then sends the
// unacknowledged writes again itself, so no catch-up is needed.
bool CanContinue(const SegmentFacts& facts, const SealEvidence& evidence,
                 const Requirement& requirement);

// Returns the steps that give every replica the last writes that only some have received.
std::vector<CatchUpStep> PlanReplays(const SegmentFacts& facts, const SealEvidence& evidence);

// Removes the report of each source of `replays` that has only a damaged copy of a write that was
// never acknowledged. As the source replica, it would replace the block's last intact version.
void ExcludeDamagedSources(const std::vector<CatchUpStep>& replays, const Requirement& requirement,
                           SealEvidence& evidence);

// Returns nothing if no replica meets the requirement and is complete or has deferred its merge.
std::optional<SegmentConfig> BuildSealedConfig(const SegmentFacts& facts,
                                               const SealEvidence& evidence,
                                               const Requirement& requirement,
                                               RuleActions& actions);

// Returns the step that a recovery still needs. Nothing if at most one replica can have data.
std::optional<CatchUpStep> PlanSalvage(const SealEvidence& evidence);

// Continues from the replica that has all the reachable data, whatever it lacks; from nothing if
// none is reachable. Returns nothing unless the step of PlanSalvage has succeeded.
std::optional<SegmentConfig> BuildRecoveredConfig(const SegmentFacts& facts,
                                                  const SealEvidence& evidence,
                                                  RuleActions& actions);

}  // namespace petal
