#include "metadata/rules/seal_rules.h"

#include <gtest/gtest.h>

#include "metadata/rules/merge_rules.h"
#include "metadata/rules/two_copy_rules.h"
#include "metadata/rules/witness_rules.h"
#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

class SealRulesTest : public SegmentFixture {
 protected:
  // Adds the report of a complete replica whose last write is `sequence` of generation 1.
  ReplicaReport& AddReport(StoreId store, uint64_t sequence) {
    return evidence_.reports.emplace_back(
        ReplicaReport{store, stores_[store].incarnation, {.last = {1, sequence}}});
  }

  // Adds the report of spare 3, which holds the writes in (first_sequence, last_sequence].
  void AddSpareReport(uint64_t first_sequence, uint64_t last_sequence) {
    AddReport(3, last_sequence).progress = {.last = {1, last_sequence},
                                            .run_start = {1, first_sequence},
                                            .join_epoch = 10,
                                            .gap = Gap{.content = Gap::Content::kOnlyRun}};
  }

  std::optional<SegmentConfig> BuildConfig() {
    const std::optional<Requirement> requirement = FindRequirement(GetFacts(), evidence_);
    return requirement ? BuildSealedConfig(GetFacts(), evidence_, *requirement, actions_)
                       : std::nullopt;
  }

  SealEvidence evidence_;
};

TEST_F(SealRulesTest, SurvivorContinuesWithACoveringSpare) {
  stores_[2].liveness = Liveness::kDown;
  AddReport(1, 5);
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:current 2:offline 3:spare");
  EXPECT_TRUE(BuildConfig().value_or(SegmentConfig()).is_covered);
}

TEST_F(SealRulesTest, FlappingHomeRejoinsIfNoOtherStoreCanTakeTheSecondCopies) {
  config_.replicas[1].state = ReplicaState::kOffline;
  config_.replicas.push_back({3, ReplicaState::kCurrent, 1});
  stores_[2].is_delayed = true;
  stores_[1].liveness = Liveness::kDown;
  AddReport(3, 5);
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:offline 2:syncing 3:current");
}

TEST_F(SealRulesTest, ChainOfAnotherReplicaFollowsADirectMerge) {
  BypassSecondStore();
  config_.replicas.push_back({4, ReplicaState::kOffline, 1});
  config_.replicas.push_back({5, ReplicaState::kOffline});
  AddReport(2, 6);
  AddSpareReport(6, 9);
  AddReport(4, 3);
  AddReport(5, 6).progress = {
      .last = {1, 6}, .run_start = {1, 3}, .gap = Gap{.content = Gap::Content::kOnlyRun}};
  std::vector<std::pair<StoreId, StoreId>> merges;
  for (const CatchUpStep& step : PlanMerges(GetFacts(), evidence_, {.version = {1, 9}})) {
    merges.emplace_back(step.store, step.source);
  }
  EXPECT_EQ(merges, (std::vector<std::pair<StoreId, StoreId>>{{2, 3}, {4, 5}}));
}

TEST_F(SealRulesTest, SpareThatLacksTheLastWriteOfAGenerationStopsCovering) {
  BypassSecondStore();
  facts_.generation = 2;
  facts_.segment.is_lease_free = true;
  AddReport(1, 6);
  AddSpareReport(2, 6);
  EXPECT_TRUE(BuildConfig().value_or(SegmentConfig()).is_covered);
  evidence_.reports.back().progress.last.sequence = 5;
  EXPECT_FALSE(BuildConfig().value_or(config_).is_covered);
}

TEST_F(SealRulesTest, NewMemberGetsTheSealedVersion) {
  stores_[2].liveness = Liveness::kDown;
  AddReport(1, 5);
  EXPECT_EQ(BuildConfig().value_or(config_).replicas.back().sealed_version, (Version{1, 5}));
}

TEST_F(SealRulesTest, UncontactedSpareRequiresItsSealedVersionUnlessItWasRolledBack) {
  BypassSecondStore();
  config_.replicas[2].sealed_version = {1, 5};
  stores_[1].liveness = Liveness::kDown;
  stores_[2].liveness = Liveness::kUp;
  AddReport(3, 0).progress = {};
  ReplicaReport& bypassed = AddReport(2, 4);
  EXPECT_EQ(BuildConfig(), std::nullopt);
  bypassed.progress.last = {1, 5};
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:offline 2:current 3:spare");
  stores_[3].trusted_since = 2;
  EXPECT_EQ(BuildConfig(), std::nullopt);
}

TEST_F(SealRulesTest, OfflineReplicaServesOnlyAtTheSealedOwnersWatermark) {
  BypassSecondStore();
  stores_[1].liveness = Liveness::kDown;
  AddReport(2, 5);
  EXPECT_EQ(BuildConfig(), std::nullopt);
  evidence_.owner_watermark = {1, 6};
  EXPECT_EQ(BuildConfig(), std::nullopt);
  evidence_.owner_watermark = {1, 5};
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:offline 2:current 3:spare");
}

TEST_F(SealRulesTest, RolledBackStoreIsNoWitness) {
  stores_[1].incarnation = stores_[1].trusted_since = 2;
  AddReport(1, 3);
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence_).has_value());
  AddReport(2, 5);
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:syncing 2:current");
}

TEST_F(SealRulesTest, ReplicaBehindAReportedWatermarkIsNoWitness) {
  AddReport(1, 3).highest_watermark = {1, 4};
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence_).has_value());
}

TEST_F(SealRulesTest, SpareThatTheOwnerNeverContactedIsNoWitness) {
  BypassSecondStore();
  AddReport(3, 0);
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence_).has_value());
}

TEST_F(SealRulesTest, ReplicasMayDifferInPendingWritesOnlyWhileTheOwnerContinues) {
  AddReport(1, 5);
  AddReport(2, 7);
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:current 2:current");
  facts_.generation = 2;
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:syncing 2:current");
  EXPECT_EQ(BuildConfig().value_or(SegmentConfig()).base, (Version{1, 7}));
}

TEST_F(SealRulesTest, ReplayCopiesOnlyUnacknowledgedWrites) {
  AddReport(1, 5);
  ReplicaProgress& ahead = AddReport(2, 7).progress;
  ahead.acknowledged = {1, 5};
  const std::vector<CatchUpStep> steps = PlanReplays(GetFacts(), evidence_);
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(std::tie(steps[0].store, steps[0].source, steps[0].target),
            std::tuple(1U, 2U, Version{1, 7}));
  ahead.acknowledged = {1, 6};
  EXPECT_TRUE(PlanReplays(GetFacts(), evidence_).empty());
}

TEST_F(SealRulesTest, MergeNeedsASpareWhoseRunStartsWithinTheReplicasData) {
  BypassSecondStore();
  AddReport(2, 5);
  AddSpareReport(5, 9);
  EXPECT_EQ(BuildConfig(), std::nullopt);
  EXPECT_EQ(PlanMerges(GetFacts(), evidence_, {{1, 9}}).size(), 1);
  EXPECT_TRUE(PlanMerges(GetFacts(), evidence_, {{1, 10}}).empty());
  evidence_.reports.pop_back();
  AddSpareReport(6, 9);
  EXPECT_TRUE(PlanMerges(GetFacts(), evidence_, {{1, 9}}).empty());
}

TEST_F(SealRulesTest, DeferredMergeNeedsABypassedCompleteReplicaAndTheSameOwner) {
  BypassSecondStore();
  AddReport(2, 5);
  AddSpareReport(5, 9);
  EXPECT_TRUE(PlanDeferredMerge(GetFacts(), evidence_, {{1, 9}}));
  facts_.generation = 2;
  EXPECT_FALSE(PlanDeferredMerge(GetFacts(), evidence_, {{1, 9}}));
  facts_.generation = 1;
  config_.replicas[0].state = ReplicaState::kMerging;
  EXPECT_FALSE(PlanDeferredMerge(GetFacts(), evidence_, {{1, 9}}));
}

TEST_F(SealRulesTest, DeferredMergeNeedsTwoServersThatAreNotAvoided) {
  BypassSecondStore();
  AddReport(2, 5);
  AddSpareReport(5, 9);
  for (const StoreId store : {2, 3}) {
    stores_[store].is_avoided = true;
    EXPECT_FALSE(PlanDeferredMerge(GetFacts(), evidence_, {{1, 9}})) << store;
    stores_[store].is_avoided = false;
  }
  stores_[3].server = 2;
  EXPECT_FALSE(PlanDeferredMerge(GetFacts(), evidence_, {{1, 9}}));
}

TEST_F(SealRulesTest, MergingReplicaKeepsItsSpareAndAdmitsNoHome) {
  BypassSecondStore();
  AddReport(2, 8).progress.gap = Gap{.base = {1, 5}};
  evidence_.reports.back().deferred_merge_source = 3;
  AddSpareReport(5, 9);
  evidence_.owner_watermark = {1, 8};
  stores_[3].is_avoided = true;
  EXPECT_EQ(FormatReplicas(BuildConfig()), "1:offline 2:merging 3:spare");
}

TEST_F(SealRulesTest, MergingReplicaSyncsFromTheBypassedOneAndNeverEndsItsRun) {
  BypassSecondStore();
  config_.replicas[0].state = ReplicaState::kOffline;
  config_.replicas[1] = {2, ReplicaState::kMerging, 1, 9};
  AddReport(1, 7);
  AddReport(2, 8).progress = {.last = {1, 8}, .run_start = {1, 7}, .gap = Gap{.base = {1, 5}}};
  AddSpareReport(5, 9);
  const std::vector<CatchUpStep> steps = PlanMerges(GetFacts(), evidence_, {{1, 8}});
  ASSERT_EQ(steps.size(), 2);
  EXPECT_EQ(std::tie(steps[0].store, steps[0].source, steps[0].kind),
            std::tuple(2U, 1U, CatchUpStep::Kind::kSync));
  EXPECT_EQ(std::tie(steps[1].store, steps[1].source), std::tuple(1U, 3U));
  evidence_.reports[1].progress.last = {1, 9};
  const CatchUpStep first_step = PlanMerges(GetFacts(), evidence_, {{1, 9}}).at(0);
  EXPECT_EQ(std::tie(first_step.store, first_step.source), std::tuple(2U, 3U));
}

TEST_F(SealRulesTest, RecoveryPrefersCompleteOldDataToASparesRecentWrites) {
  BypassSecondStore();
  facts_.generation = 2;
  AddReport(2, 5);
  AddSpareReport(6, 9);
  EXPECT_EQ(BuildRecoveredConfig(GetFacts(), evidence_, actions_), std::nullopt);
  EXPECT_EQ(PlanSalvage(evidence_).value_or(CatchUpStep()).store, 2);
  evidence_.reports.front().has_salvaged = true;
  const SegmentConfig config =
      BuildRecoveredConfig(GetFacts(), evidence_, actions_).value_or(SegmentConfig());
  EXPECT_EQ(FormatReplicas(config), "2:current 1:syncing 3:offline");
  EXPECT_EQ(config.reset_generation, 2);
}

}  // namespace
}  // namespace petal
