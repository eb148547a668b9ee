#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "metadata/leader/reconfiguration/catch_up_stage.h"
#include "metadata/leader/reconfiguration/seal_stage.h"

namespace petal {

// Runs the stages of a change that needs a seal: propose, seal, catch up, wait for the lease,
// activate.
class Sealer {
 public:
  Sealer(const LeaderParts& parts, OwnerRelay& relay, AcceptedLosses& losses, RuleRunner& rules)
      : parts_(parts),
        relay_(relay),
        rules_(rules),
        catch_up_stage_(context_, caller_, rules, losses) {
    tasks_.Spawn(PollExpelledStores());
  }

  // Activates a config that follows the facts. A change that cannot be sealed demotes nobody. With
  // `is_owner_silent`, replicas that are down may still serve the owner.
  Task<ChangeOutcome> ChangeSegment(SegmentId id, bool is_owner_silent);

 private:
  // The configs of AddTailMember since a segment's last change of generation.
  struct TailMembers {
    int count = 0;
    Time last_addition_time;
    // An attempt has ended without a copy of the tail, so the next ones seal every replica.
    bool has_waited = false;
  };

  Task<std::optional<SegmentConfig>> ChooseConfig(SealAttempt& attempt);
  // Seals replicas, and the owner if necessary, until they show how far acknowledged writes reach.
  Task<std::optional<Requirement>> CollectWitnesses(SealAttempt& attempt);
  // Returns the config of PlanTailMember or PlanTailListing, after which the change of generation
  // starts again.
  std::optional<SegmentConfig> AddTailMember(const SealAttempt& attempt,
                                             const std::optional<Requirement>& requirement);
  Task<bool> CommitConfig(const SealAttempt& attempt, SegmentConfig config);
  // Returns whether the server of `store` is known to run 0.7.0 or later.
  bool SupportsTailCopy(StoreId store) const;
  // Returns whether the leader reaches such a store that is not on `server`, also through the
  // owner.
  bool ReachesOtherServer(const SegmentFacts& facts, ServerId server) const;
  std::optional<SegmentConfig> BuildConfig(const SealAttempt& attempt,
                                           const std::optional<Requirement>& requirement) const;
  // New writes would have one copy, although a store that is not known yet may be able to take
  // them.
  bool MayFindSpareLater(const SegmentConfig& config) const;
  // Returns whether a store that this leader has no verdict on may be up.
  bool HasUnknownStore() const;
  // Returns whether an isolated member that `bypass` removes may still take the owner's writes.
  bool MayOwnerReachMember(const SealAttempt& attempt, const SegmentConfig& bypass);
  // During an upgrade, keeps the verdicts of MayOwnerReachMember ready while one failure would
  // leave one server.
  Task<> PollExpelledStores();
  // Keeps what a failed attempt has revealed, for the attempts that no longer reach its witnesses.
  void RecordWatermark(const SealAttempt& attempt);
  // Backs up the state, since only its `watermark` shows a metadata recovery that the replicas of
  // segment `id` are old images.
  Task<> BackUpWatermark(SegmentId id, Version watermark);
  // Returns false if the change has become obsolete in the meantime.
  Task<bool> WaitForLease(SealAttempt& attempt, Time lease_end);

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  OwnerRelay& relay_;
  RuleRunner& rules_;
  ReplicaCaller caller_{parts_, relay_, rules_};
  SealStage seal_stage_{parts_, caller_, rules_};
  CatchUpStage catch_up_stage_;
  std::map<SegmentId, TailMembers> tail_members_;
  // The arguments of BackUpWatermark, unless it has failed.
  std::set<std::pair<SegmentId, Version>> backed_up_watermarks_;
  TaskScope tasks_;
};

}  // namespace petal
