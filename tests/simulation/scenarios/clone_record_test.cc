// Whiteouts and fills on each path that cuts, replays, syncs or merges a clone's records.

#include <gtest/gtest-spi.h>

#include "protocol/io_messages.h"
#include "simulation/scenarios/clone_scenario.h"
#include "simulation/scenarios/frame_editor.h"

namespace petal {
namespace {

// The parent has data only in the even blocks of its first stripe.
class CloneRecordTest : public CloneTest {
 protected:
  static constexpr DiskRequest kWriteFirstStripe{RequestKind::kWrite, 0, kStripeSize};

  CloneRecordTest() : CloneTest({.storage_count = 6, .storage = {.repair_batch_records = 1}}) {}

  Status PrepareImage() override {
    for (uint64_t block = 1; block < kStripeBlocks; block += 2)
      PETAL_RETURN_IF_ERROR(RunRequest({RequestKind::kWriteZeroes, block * kBlockSize}));
    return RunRequest({RequestKind::kWriteZeroes, kStripeSize, kDiskSize - kStripeSize});
  }

  // Sends a request of `kind` for each odd block of the first stripe.
  Status ChangeHoles(RequestKind kind) {
    for (uint64_t block = 1; block < kStripeBlocks; block += 2)
      PETAL_RETURN_IF_ERROR(Send({kind, block * kBlockSize}));
    return absl::OkStatus();
  }

  void SetDriveLatency(Duration latency) {
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      DriveOptions& drive = node.GetDrives().front()->GetOptions();
      drive.min_latency = drive.max_latency = latency;
    }
  }

  void SetRepairLatency(Duration latency) {
    for (const StorageNode& source : cluster_.GetStorageNodes()) {
      for (const StorageNode& target : cluster_.GetStorageNodes())
        network_.SetLinkLatency(source.GetName(), target.GetName(), latency);
    }
  }

  // Holds the packets of gateway-1 to `skipped` while `send_writes` runs. Then the gateway crashes
  // together with `crashed`, and starts again. From then on, repair is slow.
  void CrashWithWritesOnOneReplica(const StorageNode& skipped, StorageNode& crashed,
                                   const std::function<void()>& send_writes) {
    const std::string& gateway = GetGateway(1).GetName();
    network_.BlockLink(gateway, skipped.GetName());
    send_writes();
    simulation_.RunFor(10ms);
    network_.ResetConnections(gateway);
    GetGateway(1).Kill();
    crashed.Kill();
    network_.Heal();
    SetRepairLatency(50ms);
    GetGateway(1).Start();
  }

  // Leaves homes_[0] merging, with an abandoned write of the first block that only "clone@old"
  // sees, and homes_[1] down.
  void MergeWithAbandonedWrite() {
    ASSERT_OK(Send({RequestKind::kWrite, 2 * kStripeSize, 4 * kStripeSize}));
    // It advances the watermarks.
    ASSERT_OK(Send({RequestKind::kWrite, 3 * kStripeSize - kBlockSize, 2 * kBlockSize}));
    CrashWithWritesOnOneReplica(*homes_[1], *homes_[0],
                                [&] { GetGateway(1).SubmitRequest("clone", kWriteFirstBlock); });
    simulation_.RunFor(1s);
    ASSERT_OK(Send({RequestKind::kWrite, 2 * kStripeSize}));
    ASSERT_OK(CreateAttachedSnapshot("old"));
    ASSERT_OK(ReadExports());
    ASSERT_OK(Send(kWriteFirstStripe));
    homes_[1]->Kill();
    homes_[0]->Start();
    ASSERT_OK(Send(kReadFirstBlock));
    ASSERT_EQ(ListCloneServers("merging"), std::vector{homes_[0]});
    SetRepairLatency(100us);
  }
};

TEST_F(CloneRecordTest, SnapshotDuringAllocatedZeroingHidesTheParent) {
  constexpr uint64_t kSize = 24 * kMiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kSize}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
  ASSERT_OK(CreateClone("disk@large", "large"));
  ASSERT_OK(Send({RequestKind::kWrite, kSize / 2, kSize / 4}, "large"));
  SetDriveLatency(10ms);
  // The request needs no server of the parent.
  for (StorageNode* node : {left_, right_}) node->Kill();
  ASSERT_OK(Send({RequestKind::kWrite, 0, 2 * kStripeSize}, "large"));
  GetGateway(1).SubmitRequest("large", {RequestKind::kWriteAllocatedZeroes, 0, kSize});
  simulation_.RunFor(25ms);
  ASSERT_OK(CreateAttachedSnapshot("during", "large"));
  EXPECT_TRUE(HasReached("client.cut_during_repeated_zeros"));
  GetGateway(1).Kill();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadExports());
}

TEST_F(CloneRecordTest, SnapshotDuringAllocatedZeroingHasNoWhiteoutsInLongHoles) {
  constexpr uint64_t kSize = 24 * kMiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  for (const uint64_t offset : {kSize / 2, kSize - kBlockSize})
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
  ASSERT_OK(CreateClone("disk@large", "large"));
  ASSERT_OK(Send({RequestKind::kWrite, kSize / 2 - kStripeSize, 2 * kStripeSize}, "large"));
  SetDriveLatency(10ms);
  GetGateway(1).SubmitRequest("large", {RequestKind::kWriteAllocatedZeroes, 0, kSize});
  ASSERT_OK(CreateAttachedSnapshot("during", "large"));
  EXPECT_EQ(GetCoverageCounts()["client.whiteout_of_repeated_zeros"], 2);
  ASSERT_OK(ReadExports());
}

// The parameter is whether the parent fails the queries for its extents.
class ShortParentHoleTest : public CloneRecordTest, public testing::WithParamInterface<bool> {};

TEST_P(ShortParentHoleTest, SnapshotDuringAllocatedZeroingHidesTheParent) {
  constexpr uint64_t kSize = 24 * kMiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  for (const uint64_t offset : {kSize - 3 * kBlockSize, kSize - kBlockSize})
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
  ASSERT_OK(CreateClone("disk@large", "large"));
  SetDriveLatency(10ms);
  EditFrames(network_, FrameType::kIoReply, [](const std::string&, std::string& frame) {
    auto reply = LoadStruct<IoReply>(GetFrameBody(frame));
    if (!GetParam() || reply.tag.operation != IoOperation::kListExtents ||
        reply.tag.segment.disk != 1) {
      return;
    }
    reply.result = IoResult::kDataLoss;
    frame.replace(sizeof(FrameHeader), sizeof(reply), AsStringView(GetStructBytes(reply)));
  });
  GetGateway(1).SubmitRequest("large", {RequestKind::kWriteAllocatedZeroes, 0, kSize});
  ASSERT_OK(CreateAttachedSnapshot("during", "large"));
  network_.GetOptions().filter_output = nullptr;
  EXPECT_TRUE(HasReached("client.cut_during_repeated_zeros"));
  // With the extents, one whiteout covers the two blocks and the hole between them.
  const uint64_t whiteout_count = GetCoverageCounts()["client.whiteout_of_repeated_zeros"];
  EXPECT_EQ(std::min<uint64_t>(whiteout_count, 2), GetParam() ? 2 : 1);
  ASSERT_OK(ReadExports());
}

INSTANTIATE_TEST_SUITE_P(QueryFails, ShortParentHoleTest, testing::Bool());

class SlowCloneTest : public CloneTest {
 protected:
  SlowCloneTest()
      : CloneTest(
            {.storage_count = 6, .drive_size = 4 * kGiB, .drive_rate_limit = {0, 20 * kMiB}}) {}
};

TEST_F(SlowCloneTest, KnownBugSnapshotWaitsForTheWhiteoutsOfAZeroing) {
  constexpr uint64_t kSize = 2 * kGiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  // The parent has no hole of a whole stripe.
  for (uint64_t offset = 0; offset < kSize; offset += kStripeSize)
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
  ASSERT_OK(CreateClone("disk@large", "large"));
  // The History would keep a record for each block.
  const auto disks = GetGateway(1).ListDisks();
  (*std::ranges::find(disks, "large", &Disk::GetName))
      ->WriteAllocatedZeroes(0, kSize, [](const Status&) {});
  simulation_.RunFor(200ms);
  const Duration start_time = simulation_.GetElapsedTime();
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'large' snapshot: 'during'"));
  const double snapshot_seconds = ToSeconds(simulation_.GetElapsedTime() - start_time);
  // Beside an empty parent, it takes 0.2 s.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(snapshot_seconds, 0.4), "snapshot_seconds");
}

TEST_F(CloneRecordTest, FillKeepsTheTrimsOfASpare) {
  ASSERT_OK(ChangeHoles(RequestKind::kWrite));
  homes_[0]->Kill();
  ASSERT_OK(ChangeHoles(RequestKind::kWriteZeroes));
  ASSERT_OK(Flatten());
  homes_[1]->Kill();
  homes_[0]->Start();
  ASSERT_OK(ReadExports());
  EXPECT_TRUE(HasReached("repair.merge"));
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneRecordTest, FillKeepsTheTrimsOfASpareBelowASnapshot) {
  ASSERT_OK(ChangeHoles(RequestKind::kWrite));
  homes_[0]->Kill();
  ASSERT_OK(ChangeHoles(RequestKind::kWriteZeroes));
  ASSERT_OK(CreateAttachedSnapshot("trimmed"));
  ASSERT_OK(ChangeHoles(RequestKind::kWrite));
  ASSERT_OK(Flatten());
  homes_[1]->Kill();
  homes_[0]->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneRecordTest, ReplayedFillKeepsTheTrimsOfASpare) {
  ASSERT_OK(ChangeHoles(RequestKind::kWrite));
  homes_[0]->Kill();
  ASSERT_OK(ChangeHoles(RequestKind::kWriteZeroes));
  StorageNode& spare = *ListCloneServers("spare").at(0);
  StartFlatten();
  ASSERT_OK(cluster_.WaitForMark("client.fill_prepared"));
  CrashWithWritesOnOneReplica(spare, *homes_[0], [] {});
  ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'clone' action: CANCEL"));
  simulation_.RunFor(1s);
  ASSERT_OK(Send({RequestKind::kWrite, 2 * kStripeSize}));
  ASSERT_TRUE(HasReached("repair.replay_fill"));
  homes_[1]->Kill();
  homes_[0]->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneRecordTest, FlattenWaitsForAnAbandonedWriteBelowASnapshot) {
  ASSERT_NO_FATAL_FAILURE(MergeWithAbandonedWrite());
  StartFlatten();
  simulation_.RunFor(5s);
  EXPECT_EQ(ShowDisk().parent(), "disk@image");
  // The waiting fill does not keep its blocks.
  ASSERT_OK(Send(kWriteFirstBlock, "clone", 1s));
  ASSERT_OK(Send(kReadFirstBlock, "clone", 1s));
  homes_[1]->Start();
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneRecordTest, ResumedFlattenRepeatsTheFillsThatOnlyTheSurvivorHas) {
  ASSERT_OK(Send(kWriteFirstBlock));
  // The fill's preparation may need homes_[1], so its link is blocked only afterwards.
  network_.SetLinkLatency(GetGateway(1).GetName(), homes_[1]->GetName(), 12ms);
  const SegmentId segment{.disk = 2, .index = 0};
  const BlockStore& survivor = *homes_[0]->GetStores().front();
  StartFlatten();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return survivor.GetUsedBytes(segment) > kBlockSize; }, 30s));
  uint64_t absent_bytes = 0;
  CrashWithWritesOnOneReplica(*homes_[1], *homes_[1], [&] {
    // CrashWithWritesOnOneReplica kills the server 10 ms later.
    simulation_.Schedule(
        10ms - 1ns, [&] { absent_bytes = homes_[1]->GetStores().front()->GetUsedBytes(segment); });
  });
  ASSERT_GT(survivor.GetUsedBytes(segment), kBlockSize);
  // The absent server has none of the fills, and the flatten has not ended.
  ASSERT_EQ(absent_bytes, kBlockSize);
  ASSERT_FALSE(ShowDisk().parent().empty());
  ASSERT_OK(WaitForFlatten());
  uint64_t spare_bytes = 0;
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != homes_[0] && &node != homes_[1])
      spare_bytes += node.GetStores().front()->GetUsedBytes(segment);
  }
  // The parent can be deleted now.
  EXPECT_EQ(spare_bytes, survivor.GetUsedBytes(segment));
  ASSERT_OK(ReadWithoutEachServer());
}

}  // namespace
}  // namespace petal
