#include "metadata/rules/three_copy_rules.h"

#include "metadata/rules/bypass_rules.h"
#include "metadata/rules/config_transition.h"
#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

// The homes are stores 1, 2 and 4. Store 3 is the possible substitute.
class ThreeCopyRulesTest : public SegmentFixture {
 protected:
  ThreeCopyRulesTest() {
    for (const StoreId id : {4, 5}) AddStore(id);
    facts_.homes.push_back(4);
    facts_.copy_count = config_.copy_count = 3;
    config_.replicas.push_back({4, ReplicaState::kCurrent, 1});
  }

  // Activates `config` if there is one, and returns its replicas.
  std::string ActivateConfig(const std::optional<SegmentConfig>& config) {
    if (config) {
      EXPECT_EQ(ValidateTransition(*config), absl::OkStatus());
      config_ = *config;
      ++config_.epoch;
      for (ReplicaEntry& entry : config_.replicas) {
        if (entry.join_epoch == kNewJoinEpoch) entry.join_epoch = config_.epoch;
      }
    }
    return FormatReplicas(config);
  }
  Status ValidateTransition(const SegmentConfig& config) {
    return ValidateConfigTransition(GetFacts(), config);
  }
  std::string ApplyPlannedChange() { return ActivateConfig(PlanChange(GetFacts(), actions_)); }
  std::string FailStore(StoreId store) {
    stores_[store].liveness = Liveness::kDown;
    return ActivateConfig(PlanBypass(GetFacts(), actions_));
  }
  std::string FinishSync(StoreId store) {
    stores_[store].synced_join_epoch = config_.FindReplica(store)->join_epoch;
    return ApplyPlannedChange();
  }
};

TEST_F(ThreeCopyRulesTest, SubstituteStaysFromTheSecondFailureUntilThreeReplicasAreCurrent) {
  EXPECT_EQ(FailStore(1), "1:offline 2:current 4:current");
  EXPECT_EQ(FailStore(4), "1:offline 2:current 4:offline 3:syncing");
  stores_[1].liveness = stores_[4].liveness = Liveness::kUp;
  EXPECT_EQ(ApplyPlannedChange(), "1:syncing 2:current 4:syncing 3:syncing");
  EXPECT_EQ(FinishSync(1), "1:current 2:current 4:syncing 3:syncing");
  EXPECT_EQ(FinishSync(4), "1:current 2:current 4:current");
}

TEST_F(ThreeCopyRulesTest, FlappingHomeRejoinsEarlyOnlyBesideOneCurrentReplica) {
  FailStore(1);
  stores_[1].liveness = Liveness::kUp;
  stores_[1].is_delayed = true;
  EXPECT_EQ(ApplyPlannedChange(), "none");
  EXPECT_EQ(FailStore(2), "1:syncing 2:offline 4:current");
}

TEST_F(ThreeCopyRulesTest, FailedSourceOfAMoveStaysAndRejoins) {
  facts_.homes = {1, 2, 5};
  EXPECT_EQ(ApplyPlannedChange(), "1:current 2:current 4:current 5:syncing");
  EXPECT_EQ(FailStore(4), "1:current 2:current 4:offline 5:syncing");
  stores_[4].liveness = Liveness::kUp;
  EXPECT_EQ(ApplyPlannedChange(), "1:current 2:current 4:syncing 5:syncing");
  EXPECT_EQ(FinishSync(5), "1:current 2:current 5:current");
}

TEST_F(ThreeCopyRulesTest, ConversionToTwoCopiesWaitsForBothHomes) {
  FailStore(1);
  facts_.homes = {1, 2};
  facts_.copy_count = 2;
  EXPECT_EQ(ApplyPlannedChange(), "1:offline 2:current 4:current");
  EXPECT_EQ(config_.copy_count, 2);
  EXPECT_EQ(FailStore(4), "1:offline 2:current 4:offline 3:spare");
}

TEST_F(ThreeCopyRulesTest, ConversionToTwoCopiesWaitsForASilentHome) {
  stores_[1].liveness = Liveness::kUnknown;
  facts_.homes = {1, 2};
  facts_.copy_count = 2;
  EXPECT_EQ(ApplyPlannedChange(), "1:current 2:current 4:current");
  stores_[1].liveness = Liveness::kUp;
  EXPECT_EQ(ApplyPlannedChange(), "1:current 2:current");
}

TEST_F(ThreeCopyRulesTest, SourceOfAMoveStaysBesideASilentHome) {
  facts_.homes = {1, 2, 5};
  ApplyPlannedChange();
  stores_[1].liveness = Liveness::kUnknown;
  EXPECT_EQ(FinishSync(5), "1:current 2:current 4:current 5:current");
}

TEST_F(ThreeCopyRulesTest, RingWithTwoServersKeepsTheThirdCopy) {
  facts_.homes = {1, 2};
  EXPECT_EQ(ApplyPlannedChange(), "none");
}

TEST_F(ThreeCopyRulesTest, RingWithTwoServersRegainsTheThirdCopy) {
  facts_.homes = {1, 2};
  config_.copy_count = 2;
  config_.replicas.pop_back();
  EXPECT_EQ(ApplyPlannedChange(), "1:current 2:current 3:syncing");
  EXPECT_EQ(FinishSync(3), "1:current 2:current 3:current");
  EXPECT_EQ(config_.copy_count, 3);
  EXPECT_EQ(ApplyPlannedChange(), "none");
}

TEST_F(ThreeCopyRulesTest, ValidationCountsRunningServersAgainstTheSettingOfTheDisk) {
  const SegmentConfig reduced = config_;
  config_.replicas.push_back({5, ReplicaState::kCurrent, 1});
  const auto get_error = [&](auto edit) {
    const StoreFacts original = stores_[1];
    edit(stores_[1]);
    std::string error = GetMessage(ValidateTransition(reduced));
    stores_[1] = original;
    return error;
  };
  const std::string reason = " replica on store 5 is dropped while 2 of 3 replicas are current";
  EXPECT_EQ(get_error([](StoreFacts&) {}), "");
  EXPECT_EQ(get_error([](StoreFacts& store) { store.liveness = Liveness::kUnknown; }),
            "the current" + reason);
  EXPECT_EQ(get_error([](StoreFacts& store) { store.server = 2; }), "the current" + reason);
  config_.replicas.back().state = ReplicaState::kOffline;
  EXPECT_EQ(get_error([](StoreFacts& store) { ++store.incarnation; }), "the offline" + reason);

  SegmentConfig two_copies = reduced;
  two_copies.copy_count = 2;
  two_copies.replicas.pop_back();
  EXPECT_FALSE(ValidateTransition(two_copies).ok());
}

TEST_F(ThreeCopyRulesTest, ValidationRefusesUnsafeTransitions) {
  const auto get_error = [&](auto edit) {
    SegmentConfig config = config_;
    edit(config);
    return GetMessage(ValidateTransition(config));
  };
  const auto get_addition_error = [&](ReplicaEntry entry) {
    return get_error([&](SegmentConfig& config) { config.replicas.push_back(entry); });
  };
  EXPECT_EQ(get_error([](SegmentConfig& config) { config.replicas.pop_back(); }),
            "the current replica on store 4 is dropped while 2 of 3 replicas are current");
  EXPECT_EQ(get_error([](SegmentConfig& config) { config.replicas.clear(); }),
            "the config has no current replica");
  EXPECT_EQ(get_error([](SegmentConfig& config) { ++config.generation; }),
            "the owner changes without a seal");
  EXPECT_EQ(get_error([](SegmentConfig& config) { --config.generation; }),
            "the generation decreases from 1 to 0");
  EXPECT_EQ(get_addition_error({3, ReplicaState::kCurrent, 1}),
            "the current replica on store 3 was not in the write set, and is not sealed");
  EXPECT_EQ(get_addition_error({3, ReplicaState::kSyncing, 1, 7}),
            "the syncing replica on store 3 joins with an old join_epoch");
  EXPECT_EQ(get_addition_error({3, ReplicaState::kSpare, 1, kNewJoinEpoch}),
            "the spare replica on store 3 is in a three-copy config");
  EXPECT_EQ(get_addition_error({4, ReplicaState::kOffline}),
            "the offline replica on store 4 is listed twice");
}

}  // namespace
}  // namespace petal
