#include "metadata/rules/segment_rules.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

using SegmentRulesTest = SegmentFixture;

TEST_F(SegmentRulesTest, SealIsNeededAfterAFailureARestartOrAChangeOfOwner) {
  EXPECT_FALSE(NeedsSeal(GetFacts()));
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  stores_[2].liveness = Liveness::kUnknown;
  EXPECT_FALSE(NeedsSeal(GetFacts()));
  stores_[2].liveness = Liveness::kDown;
  EXPECT_TRUE(NeedsSeal(GetFacts()));
  stores_[2] = {.server = 2, .incarnation = 2, .liveness = Liveness::kUp};
  EXPECT_TRUE(NeedsSeal(GetFacts()));
  stores_[2].incarnation = 1;
  facts_.generation = 2;
  EXPECT_TRUE(NeedsSeal(GetFacts()));
}

TEST_F(SegmentRulesTest, AvoidedStoreIsBypassedOnlyIfAnotherCanServe) {
  stores_[1].is_avoided = true;
  EXPECT_TRUE(NeedsSeal(GetFacts()));
  BypassSecondStore();
  EXPECT_FALSE(NeedsSeal(GetFacts()));
}

TEST_F(SegmentRulesTest, SpareStaysUntilTheReturningStoreHasSyncedUnderItsJoinEpoch) {
  BypassSecondStore();
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  stores_[2].liveness = Liveness::kUp;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:syncing 3:spare");
  config_.replicas[1] = {2, ReplicaState::kSyncing, 1, 12};
  stores_[2].synced_join_epoch = 11;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  stores_[2].synced_join_epoch = 12;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:current");
}

TEST_F(SegmentRulesTest, KnownBugRestartedSpareKeepsTheSpaceThatTheNewHomeWaitsFor) {
  BypassSecondStore();
  AddStore(4);
  facts_.homes = {1, 4};
  stores_[2].is_leaving = true;
  stores_[4].is_out_of_space = true;
  config_.is_covered = false;
  config_.replicas[2] = {3, ReplicaState::kOffline};
  config_.replicas.push_back({4, ReplicaState::kSyncing, 1, 12});
  const std::string replicas = FormatReplicas(PlanChange(GetFacts(), actions_));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replicas, "1:current 2:offline 3:syncing 4:syncing"), "none");
}

TEST_F(SegmentRulesTest, SpareOfAnExpelledReplicaCopiesWhileTheNewHomeLacksSpace) {
  BypassSecondStore();
  stores_[3].is_out_of_space = true;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt) << "new writes need the spare";
  AddStore(4);
  facts_.homes = {1, 4};
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)),
            "1:current 2:offline 3:spare 4:syncing");
  stores_[4].has_space_for_replacement = false;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt) << "store 4 only waits for its turn";
  stores_[4].has_space_for_copy = false;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:offline 3:syncing");
  stores_[2].is_leaving = false;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt) << "store 2 may return";
}

TEST_F(SegmentRulesTest, SpareThatBecomesAHomeCoversUntilTheExpulsionOrTheReturn) {
  BypassSecondStore();
  facts_.homes = {1, 3};
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:offline 3:syncing");
  stores_[2].is_leaving = false;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  stores_[2].liveness = Liveness::kUp;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:syncing 3:spare");
  config_.replicas[1].state = ReplicaState::kCurrent;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:current 3:syncing");
}

TEST_F(SegmentRulesTest, MigrationDropsTheSourceWhenItPromotesTheTarget) {
  facts_.homes = {1, 3};
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:current 3:syncing");
  config_.replicas.push_back({3, ReplicaState::kSyncing, 1, 11});
  stores_[3].synced_join_epoch = 11;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 3:current");
}

TEST_F(SegmentRulesTest, SpareCopiesEverythingAfterALongAbsenceUnlessItCovers) {
  BypassSecondStore();
  stores_[2].is_long_down = true;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  config_.is_covered = false;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:offline 3:syncing");
}

TEST_F(SegmentRulesTest, MoveStartsOnlyIfTheWholeSegmentFits) {
  facts_.homes = {1, 3};
  stores_[3].has_space_for_replacement = false;
  EXPECT_EQ(PlanChange(GetFacts(), actions_), std::nullopt);
  EXPECT_TRUE(actions_.waits_for_space);
  EXPECT_TRUE(actions_.reserved_homes.empty());
  stores_[3].has_space_for_replacement = true;
  EXPECT_EQ(FormatReplicas(PlanChange(GetFacts(), actions_)), "1:current 2:current 3:syncing");
  EXPECT_EQ(actions_.reserved_homes, RuleActions::StoreList{3});
}

TEST_F(SegmentRulesTest, AcceptedDataLossKeepsASurplusReplicaThatMayHoldALastCopy) {
  config_.replicas.push_back({3, ReplicaState::kCurrent, 1});
  facts_.accepts_data_loss = true;
  stores_[1].undamaged_incarnation.reset();
  AdjustReplicas(GetFacts(), config_, actions_);
  EXPECT_EQ(FormatReplicas(config_), "1:current 2:current 3:current");
  stores_[1].undamaged_incarnation = 1;
  AdjustReplicas(GetFacts(), config_, actions_);
  EXPECT_EQ(FormatReplicas(config_), "1:current 2:current");
}

}  // namespace
}  // namespace petal
