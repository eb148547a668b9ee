// A new owner keeps an unacknowledged write that only the survivor has received.

#include <optional>
#include <vector>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parameter is the copy count.
class AdoptedWriteTest : public MirrorScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  // A full copy of segment 0 reaches this block last.
  static constexpr uint64_t kOffset = kDiskSize - 3 * kStripeSize - kBlockSize;
  static constexpr DiskRequest kRead{RequestKind::kRead, kOffset};

  AdoptedWriteTest()
      : MirrorScenario({.storage_count = GetParam() + 2,
                        .cluster = {.default_copy_count = GetParam()},
                        .storage = {.repair_batch_records = 1}},
                       /*slot_count=*/4) {}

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
    for (const StorageNode& node : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), left_->GetName(), 20ms);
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

  std::vector<StorageNode*> absent_;
  std::optional<Status> attach_status_;
  TaskScope tasks_;
};

INSTANTIATE_TEST_SUITE_P(Copies, AdoptedWriteTest, testing::Values(2, 3));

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
  StorageNode* member = FindReplica(GetParam() == 2 ? "spare" : "syncing");
  ASSERT_NE(member, nullptr);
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
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    network_.BlockTunnels(node.GetName());
    if (&node != left_) network_.BlockLink(node.GetName(), left_->GetName());
  }
  ASSERT_OK(ReadAfterTakeover());
}

}  // namespace
}  // namespace petal
