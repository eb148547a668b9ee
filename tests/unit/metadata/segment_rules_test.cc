#include "metadata/rules/segment_rules.h"

#include <gtest/gtest.h>

#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

using SegmentRulesTest = SegmentFixture;

TEST_F(SegmentRulesTest, SealIsNeededAfterAFailureARestartOrAChangeOfOwner) {
  EXPECT_FALSE(NeedsSeal(facts_));
  EXPECT_EQ(PlanChange(facts_), std::nullopt);
  stores_[2].liveness = Liveness::kUnknown;
  EXPECT_FALSE(NeedsSeal(facts_));
  stores_[2].liveness = Liveness::kDown;
  EXPECT_TRUE(NeedsSeal(facts_));
  stores_[2] = {.server = 2, .incarnation = 2, .liveness = Liveness::kUp};
  EXPECT_TRUE(NeedsSeal(facts_));
  stores_[2].incarnation = 1;
  facts_.generation = 2;
  EXPECT_TRUE(NeedsSeal(facts_));
}

TEST_F(SegmentRulesTest, AvoidedStoreIsBypassedOnlyIfAnotherCanServe) {
  stores_[1].is_avoided = true;
  EXPECT_TRUE(NeedsSeal(facts_));
  BypassSecondStore();
  EXPECT_FALSE(NeedsSeal(facts_));
}

TEST_F(SegmentRulesTest, SpareStaysUntilTheReturningStoreHasSyncedUnderItsJoinEpoch) {
  BypassSecondStore();
  EXPECT_EQ(PlanChange(facts_), std::nullopt);
  stores_[2].liveness = Liveness::kUp;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:syncing 3:spare");
  config_.replicas[1] = {2, ReplicaState::kSyncing, 1, 12};
  stores_[2].synced_join_epoch = 11;
  EXPECT_EQ(PlanChange(facts_), std::nullopt);
  stores_[2].synced_join_epoch = 12;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:current");
}

TEST_F(SegmentRulesTest, SpareOfAnExpelledReplicaCopiesWhileTheNewHomeLacksSpace) {
  BypassSecondStore();
  facts_.is_out_of_space = [](StoreId store) { return store == 3; };
  EXPECT_EQ(PlanChange(facts_), std::nullopt) << "new writes need the spare";
  stores_[4] = {.server = 4, .incarnation = 1, .liveness = Liveness::kUp};
  facts_.homes = {1, 4};
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:offline 3:spare 4:syncing");
  facts_.reserve_replacement = [](StoreId) { return false; };
  EXPECT_EQ(PlanChange(facts_), std::nullopt) << "store 4 only waits for its turn";
  facts_.has_space_for_copy = [](StoreId) { return false; };
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:offline 3:syncing");
  facts_.is_leaving = [](StoreId) { return false; };
  EXPECT_EQ(PlanChange(facts_), std::nullopt) << "store 2 may return";
}

TEST_F(SegmentRulesTest, SpareThatBecomesAHomeCoversUntilTheExpulsionOrTheReturn) {
  BypassSecondStore();
  facts_.homes = {1, 3};
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:offline 3:syncing");
  facts_.is_leaving = [](StoreId) { return false; };
  EXPECT_EQ(PlanChange(facts_), std::nullopt);
  stores_[2].liveness = Liveness::kUp;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:syncing 3:spare");
  config_.replicas[1].state = ReplicaState::kCurrent;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:current 3:syncing");
}

TEST_F(SegmentRulesTest, MigrationDropsTheSourceWhenItPromotesTheTarget) {
  facts_.homes = {1, 3};
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:current 3:syncing");
  config_.replicas.push_back({3, ReplicaState::kSyncing, 1, 11});
  stores_[3].synced_join_epoch = 11;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 3:current");
}

TEST_F(SegmentRulesTest, SpareCopiesEverythingAfterALongAbsenceUnlessItCovers) {
  BypassSecondStore();
  stores_[2].is_long_down = true;
  EXPECT_EQ(PlanChange(facts_), std::nullopt);
  config_.is_covered = false;
  EXPECT_EQ(FormatReplicas(PlanChange(facts_)), "1:current 2:offline 3:syncing");
}

TEST(MoveAdmissionTest, MoveStartsOnlyIfTheWholeSegmentFits) {
  SegmentFacts facts{.homes = {1, 3}};
  facts.segment.config.replicas = {{.store = 1}, {.store = 2}};
  facts.get_store = [](StoreId store) {
    return StoreFacts{.server = store, .liveness = Liveness::kUp};
  };
  int free_segment_count = 0;
  facts.has_space_for_copy = [&](StoreId) { return free_segment_count > 0; };
  facts.reserve_replacement = [&](StoreId) { return free_segment_count-- > 0; };
  EXPECT_FALSE(PlanChange(facts).has_value());
  free_segment_count = 1;
  EXPECT_EQ(PlanChange(facts).value_or(SegmentConfig()).replicas.size(), 3);
  EXPECT_FALSE(PlanChange(facts).has_value()) << "the first move has reserved the space";
}

TEST_F(SegmentRulesTest, AcceptedDataLossKeepsASurplusReplicaThatMayHoldALastCopy) {
  config_.replicas.push_back({3, ReplicaState::kCurrent, 1});
  facts_.accepts_data_loss = true;
  facts_.may_hold_last_copy = [](const SegmentConfig&, StoreId) { return true; };
  AdjustReplicas(facts_, config_);
  EXPECT_EQ(FormatReplicas(config_), "1:current 2:current 3:current");
  facts_.may_hold_last_copy = [](const SegmentConfig&, StoreId) { return false; };
  AdjustReplicas(facts_, config_);
  EXPECT_EQ(FormatReplicas(config_), "1:current 2:current");
}

}  // namespace
}  // namespace petal
