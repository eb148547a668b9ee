// A new owner keeps an unacknowledged write that only the survivor has received.

#include <gtest/gtest-spi.h>

#include <optional>
#include <tuple>
#include <vector>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class AdoptionScenario : public MirrorScenario {
 protected:
  // A full copy of segment 0 reaches this block last.
  static constexpr uint64_t kOffset = kDiskSize - 3 * kStripeSize - kBlockSize;
  static constexpr DiskRequest kRead{RequestKind::kRead, kOffset};

  AdoptionScenario(size_t storage_count, uint32_t copy_count, FeatureLevel level, int slot_count)
      : MirrorScenario({.storage_count = storage_count,
                        .cluster = {.default_copy_count = copy_count, .max_feature_level = level},
                        .storage = {.repair_batch_records = 1}},
                       slot_count) {}

  // The other nodes keep the feature level low.
  void UpgradeStorageServers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (node.GetMaxFeatureLevel() != kMaxFeatureLevel) UpgradeServer(node);
    }
  }

  static void UpgradeServer(StorageNode& node) {
    node.Kill();
    node.SetMaxFeatureLevel(kMaxFeatureLevel);
    node.Start();
  }

  void TearDown() override {
    MirrorScenario::TearDown();
    EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().feature_level(),
              cluster_.GetConfig().cluster.max_feature_level);
  }

  // The write reaches only `left_`, and then the owner fails.
  void WriteToSurvivor() {
    const pb::SegmentInfo segment = DescribeSegment();
    for (const pb::ReplicaInfo& replica : segment.replicas()) {
      if (replica.server() != left_->GetName()) absent_.push_back(FindStorage(replica.server()));
    }
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != left_) network_.BlockLink(GetGateway(0).GetName(), node.GetName());
    }
    ASSERT_OK(WriteToOneReplica(*left_, *right_, {RequestKind::kWrite, kOffset}));
    CrashOwner();
    DelayLinksTo(*left_);
  }

  void DelayLinksTo(const StorageNode& source) {
    for (const StorageNode& node : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), source.GetName(), 20ms);
  }

  void BlockServersFromSurvivor() {
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      network_.BlockTunnels(node.GetName());
      if (&node != left_) network_.BlockLink(node.GetName(), left_->GetName());
    }
  }

  // The leader keeps its connection to the survivor.
  void BlockServersAndRelaysFromSurvivor() {
    BlockServersFromSurvivor();
    for (const MetadataNode& node : cluster_.GetMetadataNodes())
      network_.RefuseConnections(left_->GetName(), node.GetName());
  }

  // The absent replicas are bypassed only by the takeover.
  void StartTakeover() {
    ASSERT_NO_FATAL_FAILURE(WriteToSurvivor());
    for (StorageNode* node : absent_) node->Pause();
    tasks_.Spawn(AttachByForce());
  }

  Task<> AttachByForce() {
    const pb::AdminRequest request =
        MakeAdminRequest("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true");
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    attach_status_ = result.status();
  }

  Status ReadAfterTakeover() {
    simulation_.RunUntil([&] { return attach_status_.has_value(); }, 30s);
    PETAL_RETURN_IF_ERROR(attach_status_.value_or(absl::DeadlineExceededError("no attachment")));
    return ReadBlock();
  }

  Status ReadBlock() { return cluster_.RunRequest(GetGateway(1), "disk", kRead); }

  void DamageSurvivorAndReadBlock() {
    CorruptBlock(*left_, /*write=*/2, kOffset);
    for (StorageNode* node : absent_) node->Start();
    simulation_.RunFor(70s);
    ASSERT_OK(ReadBlock());
  }

  // Damages the data of `write` on `source` as soon as that leaves the generation `old`.
  void DamageAtTakeoverAndReadBlock(const StorageNode& source, RequestId write, Generation old) {
    ASSERT_TRUE(
        simulation_.RunUntil([&] { return GetProgress(source).last.generation > old; }, 60s));
    CorruptBlock(source, write, kOffset);
    simulation_.RunFor(70s);
    ASSERT_OK(ReadAfterTakeover());
  }

  std::vector<StorageNode*> absent_;
  std::optional<Status> attach_status_;
  TaskScope tasks_;
};

// The parameters are the copy count and the feature level.
class AdoptedWriteTest : public AdoptionScenario,
                         public testing::WithParamInterface<std::tuple<uint32_t, FeatureLevel>> {
 protected:
  AdoptedWriteTest()
      : AdoptionScenario(std::get<0>(GetParam()) + 2, std::get<0>(GetParam()),
                         std::get<1>(GetParam()), /*slot_count=*/4) {
    UpgradeStorageServers();
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, AdoptedWriteTest,
                         testing::Values(std::tuple(2, kMaxFeatureLevel),
                                         std::tuple(3, kMaxFeatureLevel),
                                         std::tuple(2, kMinFeatureLevel),
                                         std::tuple(3, kFeatureLevelV06)));

TEST_P(AdoptedWriteTest, MemberThatTheOldOwnerHasNotContactedCopiesIt) {
  ASSERT_NO_FATAL_FAILURE(WriteToSurvivor());
  for (StorageNode* node : absent_) ASSERT_OK(TakeOffline(*node));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadBlock());
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, TakeoverAddsAMemberForIt) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  ASSERT_OK(ReadAfterTakeover());
  EXPECT_TRUE(HasReached("metadata.tail_member"));
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, GenerationWithoutAnOwnerHasASecondCopy) {
  ASSERT_NO_FATAL_FAILURE(WriteToSurvivor());
  for (StorageNode* node : absent_) node->Kill();
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1'"));
  ASSERT_OK(ReadBlock());
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, RestartedOwnerServesItWithASecondCopy) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_NO_FATAL_FAILURE(WriteToSurvivor());
  for (StorageNode* node : absent_) node->Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest(kRead, 100ms));
  CorruptBlock(*left_, /*write=*/2, kOffset);
  for (StorageNode* node : absent_) node->Start();
  simulation_.RunFor(70s);
  ASSERT_OK(RunRequest(kRead));
}

TEST_P(AdoptedWriteTest, DamageBeforeTheCopyWaitsForTheOlderBlock) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  ASSERT_OK(cluster_.WaitForMark("metadata.tail_member"));
  CorruptBlock(*left_, /*write=*/2, kOffset);
  simulation_.RunFor(10s);
  for (StorageNode* node : absent_) node->Start();
  ASSERT_OK(ReadAfterTakeover());
}

TEST_P(AdoptedWriteTest, FailedMemberIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  ASSERT_OK(cluster_.WaitForMark("repair.tail_copy"));
  const auto member = std::ranges::find_if(cluster_.GetStorageNodes(), [](const StorageNode& node) {
    return GetProgress(node).HoldsOnlyRun();
  });
  ASSERT_NE(member, cluster_.GetStorageNodes().end());
  member->Kill();
  ASSERT_OK(ReadAfterTakeover());
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, NewLeaderCopiesIt) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  ASSERT_OK(cluster_.WaitForMark("repair.tail_copy"));
  MetadataNode* leader = cluster_.FindLeader();
  leader->Kill();
  leader->Start();
  ASSERT_OK(ReadAfterTakeover());
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, DiskServesIfNoMemberReachesTheSurvivor) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  BlockServersFromSurvivor();
  ASSERT_OK(ReadAfterTakeover());
}

TEST_P(AdoptedWriteTest, DamageWhileNoServerCanCopyItLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  BlockServersAndRelaysFromSurvivor();
  simulation_.RunFor(60s);
  CorruptBlock(*left_, /*write=*/2, kOffset);
  network_.Heal();
  for (StorageNode* node : absent_) node->Start();
  simulation_.RunFor(70s);
  ASSERT_OK(ReadAfterTakeover());
}

TEST_P(AdoptedWriteTest, KnownBugReadWaitsWhileNoServerCanCopyIt) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  BlockServersAndRelaysFromSurvivor();
  simulation_.RunFor(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadBlock(), absl::OkStatus()), "no answer within");
  EXPECT_TRUE(HasReached("metadata.tail_waits"));
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().health(), "unavailable");
  network_.Heal();
  ASSERT_OK(ReadBlock());
  DamageSurvivorAndReadBlock();
}

TEST_P(AdoptedWriteTest, OfflineReplicaReplaysItIfNoMemberCanCopyIt) {
  ASSERT_NO_FATAL_FAILURE(WriteToSurvivor());
  for (StorageNode* node : absent_) ASSERT_OK(TakeOffline(*node));
  BlockServersAndRelaysFromSurvivor();
  tasks_.Spawn(AttachByForce());
  ASSERT_OK(cluster_.WaitForMark("metadata.tail_waits"));
  network_.UnblockLink(right_->GetName(), left_->GetName());
  right_->Start();
  simulation_.RunFor(30s);
  ASSERT_OK(ReadBlock());
  network_.Heal();
  DamageSurvivorAndReadBlock();
}

// Every storage server runs 0.6.0.
class AdoptionDuringUpgradeTest : public AdoptionScenario {
 protected:
  AdoptionDuringUpgradeTest() : AdoptionScenario(3, 2, kFeatureLevelV06, /*slot_count=*/2) {}
};

TEST_F(AdoptionDuringUpgradeTest, TakeoverDoesNotWaitForTheirCopy) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  // Unlike those of 0.6.0, simulated servers accept the copy.
  BlockServersAndRelaysFromSurvivor();
  ASSERT_OK(ReadAfterTakeover());
}

TEST_F(AdoptionDuringUpgradeTest, OneUpgradedServerCopiesIt) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) UpgradeServer(node);
  }
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  BlockServersAndRelaysFromSurvivor();
  ASSERT_OK(cluster_.WaitForMark("metadata.tail_waits"));
  network_.Heal();
  ASSERT_OK(ReadAfterTakeover());
  DamageSurvivorAndReadBlock();
}

TEST_F(AdoptionDuringUpgradeTest, KnownBugDamageLosesAWriteThatNoOlderServerCopies) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  BlockServersAndRelaysFromSurvivor();
  ASSERT_OK(ReadAfterTakeover());
  CorruptBlock(*left_, /*write=*/2, kOffset);
  network_.Heal();
  for (StorageNode* node : absent_) node->Start();
  simulation_.RunFor(70s);
  const Status status = ReadBlock();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DATA_LOSS");
}

// The parameter is the feature level.
class AdoptionWithTwoServersTest : public AdoptionScenario,
                                   public testing::WithParamInterface<FeatureLevel> {
 protected:
  AdoptionWithTwoServersTest() : AdoptionScenario(2, 2, GetParam(), /*slot_count=*/2) {
    UpgradeStorageServers();
  }
};

INSTANTIATE_TEST_SUITE_P(Levels, AdoptionWithTwoServersTest,
                         testing::Values(kFeatureLevelV06, kMaxFeatureLevel));

TEST_P(AdoptionWithTwoServersTest, LastServerContinuesAndItsPeerCopiesTheWriteLater) {
  ASSERT_NO_FATAL_FAILURE(StartTakeover());
  ASSERT_OK(ReadAfterTakeover());
  ASSERT_OK(ReadEachCopy(1));
}

TEST_P(AdoptionWithTwoServersTest, PeerThatReturnsDuringTheTakeoverCopiesIt) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RunRequest({RequestKind::kWrite, kOffset}));
  CrashOwner();
  DelayLinksTo(*left_);
  const Generation generation = GetProgress(*left_).last.generation;
  tasks_.Spawn(AttachByForce());
  simulation_.RunFor(1s);
  right_->Start();
  DamageAtTakeoverAndReadBlock(*left_, /*write=*/3, generation);
}

TEST_P(AdoptionWithTwoServersTest, PeerWithAnOldImageCopiesIt) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RunRequest({RequestKind::kWrite, kOffset}));
  CrashOwner();
  DelayLinksTo(*left_);
  const Generation generation = GetProgress(*left_).last.generation;
  right_->Pause();
  tasks_.Spawn(AttachByForce());
  simulation_.RunFor(1s);
  right_->Kill();
  right_->RestoreImage(image);
  right_->Start();
  DamageAtTakeoverAndReadBlock(*left_, /*write=*/4, generation);
}

// `right_` has missed a write of every block, which `spare_` has.
class AdoptionAfterMergeTest : public AdoptionScenario {
 protected:
  AdoptionAfterMergeTest() : AdoptionScenario(3, 2, kMaxFeatureLevel, /*slot_count=*/2) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(AdoptionScenario::SetUp());
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteDisk());
    spare_ = FindReplica("spare");
    generation_ = GetProgress(*left_).last.generation;
    DelayLinksTo(*spare_);
  }

  StorageNode* spare_ = nullptr;
  Generation generation_ = 0;
};

TEST_F(AdoptionAfterMergeTest, MergingReplicaThatLostItsSpareGetsAMember) {
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "merging"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kOffset}));
  ASSERT_EQ(GetState(*right_), "merging");
  CrashOwner();
  spare_->Kill();
  tasks_.Spawn(AttachByForce());
  simulation_.RunFor(1s);
  left_->Start();
  DamageAtTakeoverAndReadBlock(*right_, /*write=*/4, generation_);
}

TEST_F(AdoptionAfterMergeTest, ReplicaWithAnInterruptedMergeSyncsFirst) {
  ASSERT_OK(RunRequest({RequestKind::kWrite, kOffset}));
  CrashOwner();
  left_->Kill();
  tasks_.Spawn(AttachByForce());
  simulation_.RunFor(1s);
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  simulation_.RunFor(500ms);
  spare_->Kill();
  left_->Start();
  simulation_.RunUntil([&] { return !left_->GetStores().empty(); }, 10s);
  DamageAtTakeoverAndReadBlock(*left_, /*write=*/3, generation_);
  EXPECT_TRUE(HasReached("repair.sync_under_seal"));
}

}  // namespace
}  // namespace petal
