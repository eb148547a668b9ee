#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class TakeoverTest : public MirrorScenarioWithServers<2> {
 protected:
  // Returns once the replicas are sealed, and the leader waits for the lease of gateway-0.
  Status StartTakeoverOfPartitionedOwner() {
    cluster_.PartitionFromMetadata(GetGateway(0));
    cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 0s)
        .IgnoreError();
    return cluster_.WaitForMark("metadata.lease_wait");
  }
};

TEST_F(TakeoverTest, WriteOfAnOwnerThatLostASharedDiskDuringAPauseWaitsForOwnership) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  GetGateway(0).Pause();
  cluster_.PartitionFromMetadata(GetGateway(0));
  ASSERT_OK(WriteDisk(1));
  GetGateway(0).Start();
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock,
                                          [&](const Status& status) { result = status; }));
  simulation_.RunFor(1s);
  network_.Heal();
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_EQ(result, absl::OkStatus());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(TakeoverTest, WriteOfAnOwnerThatLostASharedDiskDuringAPartitionWaitsForOwnership) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  network_.Isolate("gateway-0");
  ASSERT_OK(WriteDisk(1));
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock,
                                          [&](const Status& status) { result = status; }));
  simulation_.RunFor(1s);
  network_.Heal();
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_EQ(result, absl::OkStatus());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(TakeoverTest, SharedDiskLeavesASilentOwnerWithinFiveSeconds) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(ReadDisk(1));
  // The worst case: the owner has just contacted the leader, and renews its lease until the seal.
  ASSERT_OK(RunRequest(kReadFirstBlock));
  cluster_.PartitionFromMetadata(GetGateway(0));
  ClosedLoop load(simulation_, cluster_, "disk", 1, kBlockSize, kBlockSize);
  // A real network and a real Paxos log need the remaining time.
  EXPECT_EQ(cluster_.RunRequest(GetGateway(1), "disk", kReadFirstBlock, 4800ms), absl::OkStatus());
  network_.Heal();
  const Status status = load.Stop();
  EXPECT_TRUE(status.ok() || absl::IsAborted(status)) << status;
}

TEST_F(TakeoverTest, OwnerThatReconnectsShortlyAfterTheOtherGatewayIsNotRevoked) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  cluster_.PartitionFromMetadata(GetGateway(0));
  simulation_.RunFor(5s);
  ASSERT_TRUE(GetGateway(1).SubmitRequest("disk", kReadFirstBlock, [](const Status&) {}));
  simulation_.RunFor(300ms);
  network_.Heal();
  ASSERT_OK(ReadDisk(1));
  EXPECT_FALSE(HasReached("metadata.revoke_owner"));
}

TEST_F(TakeoverTest, RevokedOwnerThatReconnectsEndsItsLeaseAtOnce) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  cluster_.PartitionFromMetadata(GetGateway(0));
  // The owner closes its session with the leader, but still renews its lease.
  simulation_.RunFor(5s);
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(1).SubmitRequest("disk", kReadFirstBlock,
                                          [&](const Status& status) { result = status; }));
  ASSERT_OK(cluster_.WaitForMark("metadata.lease_wait"));
  network_.Heal();
  // The lease lasts at least 2 s more.
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 1500ms));
  EXPECT_EQ(result, absl::OkStatus());
}

TEST_F(TakeoverTest, OwnerThatMissedItsGenerationEndsItsLeaseAtOnce) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(WriteDisk(1));
  // The paused owner cannot release the disk before gateway-0 is cut off.
  GetGateway(1).Pause();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kReadFirstBlock, [](const Status&) {}));
  simulation_.RunFor(100ms);
  cluster_.PartitionFromMetadata(GetGateway(0));
  GetGateway(1).Start();
  simulation_.RunFor(5s);
  ASSERT_TRUE(GetGateway(1).SubmitRequest("disk", kReadFirstBlock, [](const Status&) {}));
  // A new view just before the revocation restarts the lease period on the replicas.
  simulation_.RunFor(1500ms);
  const auto get_epoch = [&] {
    return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).segments(0).epoch();
  };
  const Epoch old_epoch = get_epoch();
  right_->Kill();
  right_->Start();
  simulation_.RunFor(100ms);
  ASSERT_GT(get_epoch(), old_epoch);
  ASSERT_OK(cluster_.WaitForMark("metadata.lease_wait"));
  network_.Heal();
  ASSERT_OK(RunRequest(kReadFirstBlock, 1500ms));
}

TEST_F(TakeoverTest, ReplicaThatLagsContinuesIfTheAuthorityVanishesDuringItsCatchUp) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  CrashOwner();
  network_.Partition({left_->GetName()}, {right_->GetName()});
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 0s)
      .IgnoreError();
  simulation_.RunFor(100ms);
  left_->PowerOff();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(HasReached("metadata.authority_lost"));
}

TEST_F(TakeoverTest, UnacknowledgedWriteOfASyncingReplicaReachesBothCopies) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  simulation_.RunFor(10ms);
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  ASSERT_EQ(GetState(*right_), "syncing");
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("repair.replay_tail"));
}

TEST_F(TakeoverTest, UnacknowledgedWriteOfAnAbsentReplicaIsReverted) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  CrashOwner();
  right_->Kill();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("repair.own_changes"));
}

TEST_F(TakeoverTest, DelayedWriteOfTheDeposedOwnerIsRefused) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  GetGateway(0).Pause();
  cluster_.PartitionFromMetadata(GetGateway(0));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  ASSERT_TRUE(HasReached("repair.replay_tail"));
  const Version version = GetProgress(*right_).last;
  network_.UnblockLink(GetGateway(0).GetName(), right_->GetName());
  GetGateway(0).Start();
  ASSERT_OK(cluster_.WaitForMark("client.stale_epoch"));
  EXPECT_EQ(GetProgress(*right_).last, version);
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(TakeoverTest, ReadsNeverReturnAWriteThatReachedOneReplicaAndIsLost) {
  // Reads alternate between the replicas. The loser of the hedge is still in flight below.
  network_.BlockLink(GetGateway(0).GetName(), left_->GetName());
  for (int count = 0; count < 4; ++count) ASSERT_OK(RunRequest(kReadFirstBlock));
  ASSERT_TRUE(HasReached("client.hedge"));
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  EXPECT_EQ(RunRequest(kReadFirstBlock, 20ms).code(), StatusCode::kDeadlineExceeded);
  CrashOwner();
  right_->PowerOff();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(TakeoverTest, SealedReplicasRefuseWritesDuringTheLeaseWait) {
  ASSERT_OK(StartTakeoverOfPartitionedOwner());
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 1s).code(), StatusCode::kDeadlineExceeded);
  network_.Heal();
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(TakeoverTest, SealedServerRestartsWhileTheMetadataServersAreDown) {
  ASSERT_OK(StartTakeoverOfPartitionedOwner());
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (StorageNode* node : {left_, right_}) {
    node->Kill();
    node->Start();
  }
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(TakeoverTest, RevokedOwnerReissuesItsWritesIfNoOtherGatewayWrote) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  network_.Isolate(GetGateway(0).GetName());
  ASSERT_OK(TakeOffline(*right_));
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.revoke_owner"));
  simulation_.RunFor(5s);
  network_.Heal();
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("client.reissue_writes"));
}

// On drives this small, a write first waits for a recent report of the free space.
class SmallDriveTakeoverTest : public MirrorScenario {
 protected:
  SmallDriveTakeoverTest() : MirrorScenario({.storage_count = 2, .drive_size = 16 * kMiB}) {}
};

TEST_F(SmallDriveTakeoverTest, FirstWriteOfARestartedGatewayIsRefusedOnAFullDevice) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'large' slot_count: 2 size_bytes: 33554432"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  DiskRequest write{RequestKind::kWrite, 0, 256 * kKiB};
  while (cluster_.RunRequest(GetGateway(0), "large", write).ok()) write.offset += write.length;

  CrashOwner();
  GetGateway(0).Start();
  std::optional<Status> result;
  const auto submit_write = [&] {
    return GetGateway(0).SubmitRequest("large", write,
                                       [&](const Status& status) { result = status; });
  };
  ASSERT_TRUE(simulation_.RunUntil(submit_write, 30s));
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_EQ(result.value_or(Status()).code(), StatusCode::kResourceExhausted);
}

TEST_F(SmallDriveTakeoverTest, SpaceCheckCountsAWriteThatStillReadsItsEdges) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'large' slot_count: 2 size_bytes: 33554432"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  const auto get_free_bytes = [&] {
    const StoreUsage usage = left_->GetStores().front()->GetUsage();
    return usage.capacity_bytes * 9 / 10 - usage.used_bytes;
  };
  DiskRequest write{RequestKind::kWrite, 0, 64 * kKiB};
  for (; get_free_bytes() > 1600 * kKiB; write.offset += write.length) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", write));
  }

  // The first write still reads this block when the second one arrives.
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kWrite, 20 * kMiB}));
  for (const StorageNode* node : {left_, right_}) {
    DriveOptions& drive = node->GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 200ms;
  }
  // Below its soft limit, the device has space for only one of these misaligned writes.
  std::map<uint64_t, StatusCode> results;
  for (const uint64_t offset : {20 * kMiB + 512, 24 * kMiB + 512}) {
    ASSERT_TRUE(GetGateway(0).SubmitRequest(
        "large", {RequestKind::kWrite, offset, kMiB},
        [&, offset](const Status& status) { results[offset] = status.code(); }));
    simulation_.RunFor(20ms);
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return results.size() == 2; }, 30s));
  EXPECT_EQ(results.begin()->second, StatusCode::kOk);
  EXPECT_EQ(results.rbegin()->second, StatusCode::kResourceExhausted);
}

TEST_F(SmallDriveTakeoverTest, WriteThatWaitsForSpaceIsAbortedAndNeverSent) {
  for (const StorageNode* node : {left_, right_}) network_.BlockLink("gateway-0", node->GetName());
  simulation_.RunFor(100ms);
  const auto result = std::make_shared<Status>(absl::UnknownError("the write is pending"));
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock,
                                          [result](const Status& status) { *result = status; }));
  ASSERT_OK(ForceTakeover());
  network_.Heal();
  ASSERT_OK(WriteDisk(1));
  EXPECT_EQ(result->code(), StatusCode::kAborted) << *result;
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0' force: true"));
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(GetProgress(*left_).last.sequence, 0) << "the new generation contains a write";
}

}  // namespace
}  // namespace petal
