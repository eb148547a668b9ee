#include "metadata/rules/bypass_rules.h"

#include <gtest/gtest.h>

#include "metadata/rules/witness_rules.h"
#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

class BypassRulesTest : public SegmentFixture {
 protected:
  void MarkStraggler(StoreId store) {
    stores_[store].is_avoided = stores_[store].is_straggler = true;
  }
  std::string FormatBypass() { return FormatReplicas(PlanBypass(GetFacts(), actions_)); }
};

TEST_F(BypassRulesTest, SurvivorNeedNotBeKnownToBeUp) {
  EXPECT_EQ(FormatBypass(), "none");
  stores_[1].liveness = Liveness::kUnknown;
  stores_[1].is_avoided = true;
  stores_[2].liveness = Liveness::kDown;
  EXPECT_EQ(FormatBypass(), "1:current 2:offline 3:spare");
  stores_[1].liveness = Liveness::kDown;
  EXPECT_EQ(FormatBypass(), "none");
}

TEST_F(BypassRulesTest, ProposalTakeoverRestartAndMergeKeepTheSeal) {
  stores_[2].liveness = Liveness::kDown;
  facts_.segment.proposal = 11;
  EXPECT_EQ(FormatBypass(), "none");
  facts_.segment.proposal = 0;
  facts_.generation = 2;
  EXPECT_EQ(FormatBypass(), "none");
  facts_.generation = 1;
  stores_[1].incarnation = 2;
  EXPECT_EQ(FormatBypass(), "none");
  config_.replicas[0] = {1, ReplicaState::kMerging, 2, 9};
  EXPECT_EQ(FormatBypass(), "none");
}

TEST_F(BypassRulesTest, StragglerStaysWithoutASpare) {
  MarkStraggler(2);
  EXPECT_EQ(FormatBypass(), "1:current 2:offline 3:spare");
  facts_.candidates.clear();
  EXPECT_EQ(FormatBypass(), "none");
  EXPECT_FALSE(NeedsSeal(GetFacts()));
}

TEST_F(BypassRulesTest, CoveringSpareLeavesOnlyUnderASeal) {
  BypassSecondStore();
  stores_[2].liveness = Liveness::kUp;
  MarkStraggler(3);
  EXPECT_EQ(FormatBypass(), "none");
  EXPECT_FALSE(NeedsSeal(GetFacts()));
  stores_[3].liveness = Liveness::kDown;
  EXPECT_EQ(FormatBypass(), "none");
  EXPECT_TRUE(NeedsSeal(GetFacts()));
}

TEST_F(BypassRulesTest, StragglerSurvivesAStoreThatMustLeave) {
  MarkStraggler(1);
  MarkStraggler(2);
  EXPECT_EQ(FormatBypass(), "none");
  stores_[2].is_straggler = false;
  EXPECT_EQ(FormatBypass(), "1:current 2:offline 3:spare");
}

TEST_F(BypassRulesTest, BypassedReplicaIsAWitnessOnlyWithItsReplacement) {
  BypassSecondStore();
  config_.replicas[1].state = ReplicaState::kReplaced;
  config_.replicas[1].successor_epoch = 10;
  SealEvidence evidence;
  evidence.reports.push_back({.store = 2, .incarnation = 1, .progress = {.last = {1, 5}}});
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence).has_value());
  evidence.reports.push_back({.store = 3, .incarnation = 1, .lease_end = Time(1s)});
  const Requirement requirement = FindRequirement(GetFacts(), evidence).value_or(Requirement());
  EXPECT_EQ(requirement.version, (Version{1, 5}));
  EXPECT_EQ(requirement.lease_end, Time(1s));
  for (const StoreId rolled_back : {2, 3}) {
    stores_[rolled_back].trusted_since = 2;
    EXPECT_FALSE(FindRequirement(GetFacts(), evidence).has_value());
    stores_[rolled_back].trusted_since = 0;
  }
  config_.replicas[2].join_epoch = 11;
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence).has_value());
}

TEST_F(BypassRulesTest, ReplicaThatIsKeptForItsBlocksIsNoWitnessAfterARollback) {
  stores_[4] = {.server = 4, .incarnation = 1, .liveness = Liveness::kUp};
  facts_.homes = {1, 4};
  stores_[1].undamaged_incarnation.reset();
  config_.replicas.push_back(
      {.store = 3, .state = ReplicaState::kReplaced, .incarnation = 1, .successor_epoch = 10});
  config_.replicas.push_back({4, ReplicaState::kSyncing, 1, 10});
  SealEvidence evidence;
  evidence.reports.push_back({.store = 3, .incarnation = 1, .progress = {.last = {1, 5}}});
  evidence.reports.push_back({.store = 4, .incarnation = 1});
  ASSERT_TRUE(FindRequirement(GetFacts(), evidence).has_value());
  stores_[3].incarnation = stores_[3].trusted_since = 11;
  config_ = PlanChange(GetFacts(), actions_).value_or(SegmentConfig());
  ASSERT_EQ(FormatReplicas(config_), "1:current 2:current 3:offline 4:syncing");
  EXPECT_FALSE(FindRequirement(GetFacts(), evidence).has_value());
}

}  // namespace
}  // namespace petal
