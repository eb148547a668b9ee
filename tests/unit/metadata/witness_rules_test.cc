#include "metadata/rules/witness_rules.h"

#include "unit/metadata/segment_fixture.h"

namespace petal {
namespace {

class WitnessRulesTest : public SegmentFixture {
 protected:
  ReplicaReport& AddRebootedReplica(StoreId store, uint64_t sequence) {
    stores_[store].incarnation = 20;
    return evidence_.reports.emplace_back(ReplicaReport{store, 20, {.last = {1, sequence}}});
  }

  std::optional<uint64_t> FindRequiredSequence() {
    const std::optional<Requirement> requirement = FindRequirement(GetFacts(), evidence_);
    return requirement ? std::optional(requirement->version.sequence) : std::nullopt;
  }

  SealEvidence evidence_;
};

TEST_F(WitnessRulesTest, TwoOfThreeRebootedMembersRequireTheHigherPosition) {
  config_.replicas.push_back({3, ReplicaState::kCurrent, 1});
  AddRebootedReplica(1, 5);
  EXPECT_EQ(FindRequiredSequence(), std::nullopt);
  EXPECT_TRUE(WouldTrustSuffice(GetFacts(), evidence_));
  AddRebootedReplica(3, 6);
  EXPECT_EQ(FindRequiredSequence(), 6);
}

TEST_F(WitnessRulesTest, MembersOnOneServerDoNotConfirmEachOther) {
  stores_[2].server = stores_[1].server;
  AddRebootedReplica(1, 5);
  AddRebootedReplica(2, 5);
  EXPECT_EQ(FindRequiredSequence(), std::nullopt);
}

TEST_F(WitnessRulesTest, OneDetectedImageLeavesAWitnessAndTwoLeaveNone) {
  AddRebootedReplica(1, 5);
  AddRebootedReplica(2, 2);
  stores_[2].trusted_since = 20;
  EXPECT_EQ(FindRequiredSequence(), 5);
  facts_.segment.watermark = 6;
  EXPECT_EQ(FindRequiredSequence(), std::nullopt);
  EXPECT_FALSE(WouldTrustSuffice(GetFacts(), evidence_));
}

// A failed seal has recorded the watermark, and the owner may have continued afterwards.
TEST_F(WitnessRulesTest, RecordedWatermarkDoesNotEndTheWaitForTheOwner) {
  facts_.awaits_owner_witness = true;
  facts_.segment.watermark = 5;
  AddRebootedReplica(1, 5).highest_watermark = {1, 4};
  AddRebootedReplica(2, 2).highest_watermark = {1, 1};
  EXPECT_EQ(FindRequiredSequence(), std::nullopt);
  evidence_.former_owner_watermark = Version{1, 5};
  EXPECT_EQ(FindRequiredSequence(), 5);
  evidence_.former_owner_watermark = Version{1, 6};
  EXPECT_EQ(FindRequiredSequence(), std::nullopt);
}

TEST_F(WitnessRulesTest, DamagedWriteIsKeptIfItIsAcknowledgedOrIntactElsewhere) {
  AddRebootedReplica(1, 5).damaged_version = {1, 5};
  EXPECT_TRUE(HasDamagedTail(GetFacts(), evidence_));
  facts_.segment.watermark = 5;
  EXPECT_FALSE(HasDamagedTail(GetFacts(), evidence_));
  facts_.segment.watermark = 4;
  AddRebootedReplica(2, 5);
  EXPECT_FALSE(HasDamagedTail(GetFacts(), evidence_));
}

}  // namespace
}  // namespace petal
