#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"
#include "storage/space_quota.h"

namespace petal {
namespace {

// The last write before a power loss is damaged on one server, and its owner is gone.
class LastWriteDamageTest : public MirrorScenarioWithServers<2> {
 protected:
  void WriteAndRestartWithDamage() {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    // Its next process shows that the write was acknowledged.
    GetGateway(0).Kill();
    RestartWithDamage();
  }

  void RestartWithDamage() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    CorruptFirstBlock(*left_, /*write=*/2);
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    left_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
  }
};

TEST_F(LastWriteDamageTest, ReadWaitsForTheLatePeerAndOtherBlocksServe) {
  ASSERT_NO_FATAL_FAILURE(WriteAndRestartWithDamage());
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(LastWriteDamageTest, SoleSurvivorFailsTheReadInsteadOfReturningOlderData) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(WriteAndRestartWithDamage());
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
}

TEST_F(LastWriteDamageTest, DamagedUnacknowledgedWriteKeepsTheLatePeersBlock) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  CrashOwner();
  RestartWithDamage();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(LastWriteDamageTest, DamagedAcknowledgedWriteIsRestoredByTheLatePeer) {
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  CrashOwner();
  RestartWithDamage();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

using CatchUpSourceTest = MirrorScenarioWithServers<4>;

TEST_F(CatchUpSourceTest, TakeoverDoesNotWaitForASourceThatHangs) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  CrashOwner();
  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 50ms);
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 100ms)
      .IgnoreError();
  left_->GetDrives().front()->SetHung(true);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kReadFirstBlock, 6s));
}

class ManyChangesTest : public MirrorScenario {
 protected:
  ManyChangesTest() : MirrorScenario({.storage_count = 2, .drive_size = 256 * kMiB}) {}
};

TEST_F(ManyChangesTest, ChangesThatWaitForALeaseBlockNoFailover) {
  const auto attach = [&](int disk_index, int gateway_index, Duration timeout) {
    return cluster_.CallAdmin(
        "attach_disk",
        fmt::format("name: 'wide{}' gateway: 'gateway-{}' force: true", disk_index, gateway_index),
        timeout);
  };
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'wide{}' slot_count: 1024 size_bytes: {}", index, kGiB)));
  }
  for (int index = 0; index < 4; ++index) ASSERT_OK(attach(index, 1, 10s));
  simulation_.RunFor(100ms);
  GetGateway(1).Pause();
  for (int index = 0; index < 4; ++index) ASSERT_FALSE(attach(index, 0, 50ms).ok());
  left_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1500ms));
}

using SlowDriveWithoutSpareTest = MirrorScenarioWithServers<2>;

TEST_F(SlowDriveWithoutSpareTest, KnownBugWritesWaitForTheSlowDrive) {
  left_->GetDrives().front()->GetOptions().added_write_latency = 400ms;
  for (int count = 0; count < 20; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
  const StatusCode code = RunRequest(kWriteFirstBlock, 300ms).code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "DEADLINE_EXCEEDED");
}

// The third server has no space for a spare.
class FullSpareTest : public MirrorScenario {
 protected:
  static constexpr SegmentId kFiller{.disk = 1000};

  explicit FullSpareTest(size_t storage_count = 3, size_t drive_count = 1)
      : MirrorScenario({.storage_count = storage_count,
                        .min_drive_count = drive_count,
                        .max_drive_count = drive_count,
                        .drive_size = 24 * kMiB}) {}

  static BlockStore& GetStore(const StorageNode& node, size_t drive_index = 0) {
    return const_cast<BlockStore&>(*node.GetStores()[drive_index]);
  }

  // Takes space as a merge does, which no gateway has reserved.
  void FillStore(const StorageNode& node, double percentage, size_t drive_index = 0) {
    BlockStore& store = GetStore(node, drive_index);
    const std::vector<uint8_t> data(kBlockSize, 1);
    while (static_cast<double>(store.GetUsage().used_bytes) * 100 <
           static_cast<double>(store.GetUsage().capacity_bytes) * percentage) {
      const uint64_t sequence = store.GetProgress(kFiller).last.sequence + 1;
      ASSERT_OK(store.Write(kFiller, {.version = {1, sequence}}, sequence, data));
      simulation_.RunFor(10us);
    }
  }

  // Returns once the gateway has the view too, so that no later write counts as in flight.
  void BypassRightServer() {
    ASSERT_OK(TakeOffline(*right_));
    simulation_.RunFor(10ms);
  }

  void DeleteSnapshotAndDisk() {
    ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'first'"));
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
    simulation_.RunFor(2s);
    EXPECT_EQ(GetStore(*left_).GetUsedBytes({.disk = 1}), 0);
    EXPECT_TRUE(GetGateway(0).ListPendingRequests().empty());
  }

  std::optional<Status> result_;
};

TEST_F(FullSpareTest, NoWriteIsAcknowledgedWithOneCopy) {
  StorageNode& third = *std::ranges::find_if(
      cluster_.GetStorageNodes(), [&](const StorageNode& node) { return GetState(node).empty(); });
  ASSERT_NO_FATAL_FAILURE(FillStore(third, 98));
  simulation_.RunFor(1s);
  ASSERT_NO_FATAL_FAILURE(BypassRightServer());
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  EXPECT_EQ(RunRequest(kWriteFirstBlock).code(), StatusCode::kResourceExhausted);
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kBlockSize}));
  ASSERT_OK(ReadDisk());

  GetStore(third).DeleteReplica(kFiller);
  simulation_.RunFor(3s);
  ASSERT_EQ(GetState(third), "spare");
  ASSERT_OK(RunRequest(kWriteFirstBlock));
}

class FullThirdServerTest : public FullSpareTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(FullSpareTest::SetUp());
    third_ = &*std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return GetState(node).empty();
    });
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  }

  void FillThirdServer() {
    ASSERT_NO_FATAL_FAILURE(FillStore(*third_, 98));
    simulation_.RunFor(1s);
  }

  void SubmitWriteAndFillSpare() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    network_.SetLinkLatency("gateway-0", third_->GetName(), 100ms);
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk",
                                            {RequestKind::kWrite, kBlockSize, 2 * kBlockSize},
                                            [this](const Status& status) { result_ = status; }));
    ASSERT_NO_FATAL_FAILURE(FillStore(*third_, 100));
    simulation_.RunFor(10s);
    ASSERT_TRUE(HasReached("storage.out_of_space"));
  }

  StorageNode* third_ = nullptr;
};

TEST_F(FullThirdServerTest, NoWriteIsAcknowledgedWithOneCopyDuringADrain) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + third_->GetName() + "'"));
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  ASSERT_NO_FATAL_FAILURE(BypassRightServer());
  EXPECT_EQ(RunRequest(kWriteFirstBlock).code(), StatusCode::kResourceExhausted);
}

TEST_F(FullThirdServerTest, KnownBugWriteInFlightWaitsForAFullSpare) {
  ASSERT_NO_FATAL_FAILURE(SubmitWriteAndFillSpare());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result_.has_value()), "result_");
}

TEST_F(FullThirdServerTest, WriteThatAFullSpareRefusesWaitsForSpace) {
  ASSERT_NO_FATAL_FAILURE(SubmitWriteAndFillSpare());
  ASSERT_EQ(result_, std::nullopt);
  EXPECT_EQ(RunRequest(kWriteFirstBlock).code(), StatusCode::kResourceExhausted);
  ASSERT_OK(RunRequest(kReadFirstBlock, 1s));
  GetStore(*third_).DeleteReplica(kFiller);
  ASSERT_TRUE(simulation_.RunUntil([&] { return result_ == absl::OkStatus(); }, 5s));
}

TEST_F(FullThirdServerTest, SpareKeepsItsLastSpaceForTrims) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  simulation_.RunFor(3s);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(FillStore(*third_, 99.2));
  simulation_.RunFor(3s);
  EXPECT_EQ(WriteDisk().code(), StatusCode::kResourceExhausted);
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
  EXPECT_EQ(GetProgress(*third_).last, GetProgress(*left_).last);
}

TEST_F(FullThirdServerTest, NewServerReplacesTheFullSpare) {
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  ASSERT_NO_FATAL_FAILURE(BypassRightServer());
  ASSERT_EQ(WriteDisk().code(), StatusCode::kResourceExhausted);
  const StorageNode& added = cluster_.AddStorageNode();
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(GetProgress(added).last, GetProgress(*left_).last);
}

TEST_F(FullThirdServerTest, ReturningServerEndsTheRefusals) {
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  for (int count = 0; count < 6; ++count) {
    ASSERT_NO_FATAL_FAILURE(BypassRightServer());
    ASSERT_EQ(WriteDisk().code(), StatusCode::kResourceExhausted);
    right_->Start();
    simulation_.RunFor(500ms);
    ASSERT_OK(WriteDisk());
  }
}

TEST_F(FullThirdServerTest, SnapshotAndDiskAreDeletedWhileAWriteWaits) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_NO_FATAL_FAILURE(FillStore(*third_, 100));
  simulation_.RunFor(1s);
  right_->PowerOff();
  ASSERT_EQ(RunRequest(kWriteFirstBlock, 10s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_NO_FATAL_FAILURE(DeleteSnapshotAndDisk());
}

TEST_F(FullThirdServerTest, SpareCopiesOnlyIfItsReservationsFit) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_NO_FATAL_FAILURE(FillStore(*third_, 95));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  simulation_.RunFor(70s);
  EXPECT_EQ(GetState(*third_), "spare");
  GetStore(*third_).DeleteReplica(kFiller);
  simulation_.RunFor(10s);
  EXPECT_EQ(GetState(*third_), "current");
}

TEST_F(FullThirdServerTest, TrimHasTwoCopies) {
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  EXPECT_EQ(GetProgress(*third_).last, GetProgress(*left_).last);
}

TEST_F(FullThirdServerTest, WriteInFlightHasTwoCopies) {
  ASSERT_NO_FATAL_FAILURE(FillThirdServer());
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_EQ(GetProgress(*third_).last, GetProgress(*left_).last);
}

class FullFourthServerTest : public FullSpareTest {
 protected:
  FullFourthServerTest() : FullSpareTest(/*storage_count=*/4) {}
};

TEST_F(FullFourthServerTest, DiskWithThreeCopiesKeepsTwoAfterTwoFailures) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(cluster_.CallAdmin(
      "create_disk",
      fmt::format("name: 'triple' slot_count: 4 copy_count: 3 size_bytes: {}", kDiskSize)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'triple' gateway: 'gateway-0'"));
  const auto run_request = [&](RequestKind kind) {
    return cluster_.RunRequest(GetGateway(0), "triple", {kind});
  };
  const pb::SegmentInfo segment =
      cluster_.CallAdmin("show_disk", "name: 'triple'").value().disks(0).segments(0);
  // In the order of the segment's replicas, with the other server last.
  std::vector<StorageNode*> servers(4);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    servers[std::ranges::find(segment.replicas(), node.GetName(), &pb::ReplicaInfo::server) -
            segment.replicas().begin()] = &node;
  }
  ASSERT_NO_FATAL_FAILURE(FillStore(*servers[3], 98));
  simulation_.RunFor(10s);
  // The first fill has moved the slots of the other disk away.
  ASSERT_NO_FATAL_FAILURE(FillStore(*servers[3], 98));
  simulation_.RunFor(1s);
  ASSERT_OK(run_request(RequestKind::kWrite));
  servers[1]->PowerOff();
  servers[2]->PowerOff();
  ASSERT_OK(run_request(RequestKind::kWrite));
  ASSERT_OK(run_request(RequestKind::kRead));
  ASSERT_OK(run_request(RequestKind::kWriteZeroes));
  EXPECT_EQ(GetStore(*servers[3]).GetProgress({.disk = 2}).last,
            GetStore(*servers[0]).GetProgress({.disk = 2}).last);
}

class FullSiblingTest : public FullSpareTest {
 protected:
  FullSiblingTest() : FullSpareTest(/*storage_count=*/2, /*drive_count=*/2) {}
};

TEST_F(FullSiblingTest, OverwriteHasTwoCopiesOrIsRefused) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  const size_t drive_index = left_->GetStores().front()->ListReplicas().empty() ? 1 : 0;
  left_->GetDrives()[drive_index]->SetHung(true);
  ASSERT_NO_FATAL_FAILURE(FillStore(*left_, 98, 1 - drive_index));
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_EQ(GetStore(*left_, 1 - drive_index).GetUsedBytes({.disk = 1}), kBlockSize);
  EXPECT_EQ(WriteDisk().code(), StatusCode::kResourceExhausted);
  ASSERT_OK(ReadDisk());
  GetStore(*left_, 1 - drive_index).DeleteReplica(kFiller);
  simulation_.RunFor(3s);
  ASSERT_OK(WriteDisk());
}

class FullRemirroringTest : public FullSpareTest {
 protected:
  FullRemirroringTest() : FullSpareTest(/*storage_count=*/4) {}
};

TEST_F(FullRemirroringTest, KnownBugBypassedSpareDoesNotCopyWhileTheNewHomeIsFull) {
  BypassRightServer();
  // The spares then lack only the last stripe of their segments.
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kDiskSize - 2 * kStripeSize}));
  StorageNode* spare = FindReplica("spare");
  StorageNode* home = nullptr;
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_ && &node != spare) home = &node;
  }
  ASSERT_NO_FATAL_FAILURE(FillStore(*spare, 60));
  network_.SetLinkLatency(home->GetName(), left_->GetName(), 150ms);
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return !GetStore(*home).ListReplicas().empty() && GetProgress(*home).join_epoch != 0; },
      15min));
  ASSERT_EQ(GetState(*home), "syncing");
  // The planner then has no other device for the slot.
  ASSERT_NO_FATAL_FAILURE(FillStore(*spare, 98));
  spare->Pause();
  ASSERT_NO_FATAL_FAILURE(FillStore(*home, 99.2));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(WaitForState(*spare, "offline"));
  spare->GetProcess().Resume();
  const Status status = WaitForState(*spare, "current");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "did not reach the state current");
  ASSERT_OK(RunRequest(kReadFirstBlock));
}

TEST_F(FullRemirroringTest, KnownBugTwoFullSparesAlternateWhileAWriteWaits) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) FillStore(node, 99.95);
  }
  right_->Kill();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, kStripeSize},
                                          [&](const Status& status) { result_ = status; }));
  simulation_.RunFor(20s);
  const uint64_t start_epoch = DescribeSegment().epoch();
  simulation_.RunFor(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result_.has_value()), "result_");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(DescribeSegment().epoch(), start_epoch), "start_epoch");
  ASSERT_OK(RunRequest({RequestKind::kRead, 2 * kStripeSize}));
  right_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return result_ == absl::OkStatus(); }, 30s));
}

class FullMirrorTest : public FullSpareTest {
 protected:
  FullMirrorTest() : FullSpareTest(/*storage_count=*/2) {}
};

TEST_F(FullMirrorTest, KnownBugCopyWaitsForAnUnusedAllowance) {
  ASSERT_OK(cluster_.CallAdmin("create_disk",
                               fmt::format("name: 'large' slot_count: 2 size_bytes: {}", kGiB)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kWrite, 0, 12 * kMiB}));
  // The sync is slow until the gateway has an allowance.
  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 40ms);
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  const auto get_percentage = [](const StorageNode& node) {
    const StoreUsage usage = GetStore(node).GetUsage();
    return 100 * static_cast<double>(usage.used_bytes) / static_cast<double>(usage.capacity_bytes);
  };
  const double missing_percentage = get_percentage(*left_) - get_percentage(*right_);
  ASSERT_NO_FATAL_FAILURE(FillStore(*right_, 96.5 - missing_percentage));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_LT(get_percentage(*right_), 80);

  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 10us);
  const auto is_copied = [&] { return get_percentage(*right_) > 96.4; };
  const bool has_no_pause = simulation_.RunUntil(is_copied, 2s);
  ASSERT_GT(get_percentage(*right_), 94);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_no_pause), "has_no_pause");
  EXPECT_TRUE(simulation_.RunUntil(is_copied, 10s));
}

TEST_F(FullMirrorTest, ExtendedFillDoesNotProlongTheWaitForAnAllowance) {
  const MemoryShare memory(nullptr);
  SpaceQuota quota(GetStore(*left_), memory, [] {});
  const Time start_time(1h);
  ASSERT_GT(quota.GetAllowance(quota.GetWritableBytes(), start_time), 0);
  ASSERT_NO_FATAL_FAILURE(FillStore(*left_, 95.2));
  quota.SetLimit(kGiB, /*has_extended_fill=*/true);
  ASSERT_GT(quota.GetWritableBytes(), 0);
  ASSERT_EQ(quota.GetAllowance(quota.GetWritableBytes(), start_time + 2s), 0);
  EXPECT_TRUE(quota.IsSpaceGranted(kBlockSize, start_time + 2s));
  EXPECT_FALSE(quota.IsSpaceGranted(kBlockSize, start_time + 3s));
}

// The parameter is the length of a write, within or beyond the gateway's allowance.
class AdmittedWriteTest : public FullMirrorTest, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(AdmittedWriteTest, RepairLeavesItsSpace) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
  ASSERT_OK(cluster_.CallAdmin("create_disk",
                               fmt::format("name: 'large' slot_count: 2 size_bytes: {}", kGiB)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kWrite, 0, 12 * kMiB}));
  // The sync is slow until the write is in flight.
  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 40ms);
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  ASSERT_NO_FATAL_FAILURE(FillStore(*right_, 60));
  ASSERT_OK(RunRequest(kWriteFirstBlock));

  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 150ms);
  network_.SetLinkLatency(GetGateway(0).GetName(), right_->GetName(), 250ms);
  const Version start_version = GetProgress(*left_).last;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, GetParam()}));
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*left_).last > start_version; }, 5s));
  // A relay is no faster.
  network_.SetLinkLatency(GetGateway(0).GetName(), left_->GetName(), 250ms);
  const auto get_percentage = [&] {
    const StoreUsage usage = GetStore(*right_).GetUsage();
    return 100 * usage.used_bytes / usage.capacity_bytes;
  };
  ASSERT_LT(get_percentage(), 80);
  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 10us);
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).last > start_version; }, 5s));
  ASSERT_GT(get_percentage(), 80);
  ASSERT_OK(ReadDisk());
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

INSTANTIATE_TEST_SUITE_P(Lengths, AdmittedWriteTest, ::testing::Values(512 * kKiB, kMiB));

// Gateway-1 owns a disk on all three servers, whose spares or merges fill a device while an
// admitted write of gateway-0 is in flight.
class GrantedSpaceTest : public FullSpareTest {
 protected:
  static constexpr DiskRequest kLargeWrite{RequestKind::kWrite, 0, 12 * kMiB};

  void SetUp() override {
    MirrorScenario::SetUp();
    third_ = &*std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return GetState(node).empty();
    });
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
    ASSERT_OK(cluster_.CallAdmin("create_disk",
                                 fmt::format("name: 'large' slot_count: 6 size_bytes: {}", kGiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-1'"));
  }

  void StartAdmittedWrite() {
    for (const StorageNode* node : {left_, right_}) {
      network_.SetLinkLatency(GetGateway(0).GetName(), node->GetName(), 900ms);
    }
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, kStripeSize},
                                            [this](const Status& status) { result_ = status; }));
    for (const StorageNode* node : {left_, right_}) ASSERT_NO_FATAL_FAILURE(FillStore(*node, 87));
  }

  void ExpectWriteOnBothReplicas() {
    ASSERT_TRUE(simulation_.RunUntil([&] { return result_.has_value(); }, 30s));
    EXPECT_EQ(result_, absl::OkStatus());
    for (const StorageNode* node : {left_, right_}) {
      EXPECT_EQ(GetStore(*node).GetUsedBytes({1, 0}), kStripeSize);
    }
    const StoreUsage usage = GetStore(*left_).GetUsage();
    EXPECT_GT(usage.used_bytes, usage.capacity_bytes * 92 / 100);
  }

  StorageNode* third_ = nullptr;
};

TEST_F(GrantedSpaceTest, SpareLeavesTheSpaceOfAnAdmittedWrite) {
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "large", kLargeWrite));
  ASSERT_NO_FATAL_FAILURE(StartAdmittedWrite());
  third_->Kill();
  ASSERT_TRUE(GetGateway(1).SubmitRequest("large", kLargeWrite));
  ExpectWriteOnBothReplicas();
}

TEST_F(GrantedSpaceTest, MergeLeavesTheSpaceOfAnAdmittedWrite) {
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "large", {RequestKind::kWrite, 0, 6 * kStripeSize}));
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "large", kLargeWrite));
  simulation_.RunFor(1s);
  // The sync of "large" does not start before its source fails.
  GetGateway(1).Pause();
  left_->Start();
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(StartAdmittedWrite());
  third_->Kill();
  GetGateway(1).Start();
  ExpectWriteOnBothReplicas();
}

class RackOutageTest : public Scenario {
 protected:
  RackOutageTest()
      : Scenario({.storage_count = 9, .drive_size = 24 * kMiB, .rack_count = 3},
                 /*slot_count=*/144) {}

  // Writes new data up to `percentage` of the usable capacity, evenly over the segments.
  Status FillDisk(uint64_t percentage) {
    for (; write_count_ * kWriteLength < usable_bytes_ * percentage / 100; ++write_count_) {
      PETAL_RETURN_IF_ERROR(WriteStripe(write_count_));
    }
    return absl::OkStatus();
  }

  Status WriteStripe(uint64_t index) {
    return cluster_.RunRequest(GetGateway(0), "disk",
                               {RequestKind::kWrite, index * kStripeSize, kWriteLength});
  }

  void StopRackAtFill(uint64_t percentage) {
    ASSERT_OK(
        cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWriteZeroes, 0, kDiskSize}));
    ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
    usable_bytes_ = cluster_.CallAdmin("get_status").value().status().usable_bytes();
    ASSERT_OK(FillDisk(percentage));
    ASSERT_OK(cluster_.WaitUntilHealthy());
    for (const size_t index : {1, 4, 7}) GetStorage(index).Kill();
    simulation_.RunFor(12s);
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  }

  static constexpr uint64_t kWriteLength = 64 * kKiB;
  uint64_t usable_bytes_ = 0;
  uint64_t write_count_ = 0;
};

TEST_F(RackOutageTest, ReservationsOfSparesLeaveSpaceForNewData) {
  ASSERT_NO_FATAL_FAILURE(StopRackAtFill(85));
  ASSERT_OK(FillDisk(86));
}

TEST_F(RackOutageTest, NewDataLeavesSpaceForOverwrites) {
  ASSERT_NO_FATAL_FAILURE(StopRackAtFill(75));
  ASSERT_OK(FillDisk(76));
  ASSERT_EQ(FillDisk(95).code(), StatusCode::kResourceExhausted);
  for (uint64_t index = 0; index < write_count_; ++index) ASSERT_OK(WriteStripe(index));
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

TEST_F(RackOutageTest, NewDataFitsUpToTheLoweredUsableCapacity) {
  ASSERT_NO_FATAL_FAILURE(StopRackAtFill(80));
  const uint64_t lowered_bytes = cluster_.CallAdmin("get_status").value().status().usable_bytes();
  EXPECT_GT(lowered_bytes, usable_bytes_ * 81 / 100);
  while ((write_count_ + 2) * kWriteLength < lowered_bytes) ASSERT_OK(WriteStripe(write_count_++));
}

class UnevenSegmentTest : public FullSpareTest {
 protected:
  UnevenSegmentTest() : FullSpareTest(/*storage_count=*/6) {}
};

TEST_F(UnevenSegmentTest, KnownBugUnevenSegmentsExceedTheReserve) {
  constexpr uint64_t kSlotCount = 96;
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
  ASSERT_OK(cluster_.CallAdmin(
      "create_disk", fmt::format("name: 'wide' slot_count: {} size_bytes: {}", kSlotCount, kTiB)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'wide' gateway: 'gateway-0'"));
  // Each server gets one replica of over half of its device, so five servers cannot hold them.
  const pb::DiskInfo disk = cluster_.CallAdmin("show_disk", "name: 'wide'").value().disks(0);
  std::set<std::string> servers;
  for (const pb::SegmentInfo& segment : disk.segments()) {
    const std::string& first = segment.replicas(0).server();
    const std::string& second = segment.replicas(1).server();
    if (servers.contains(first) || servers.contains(second)) continue;
    servers.insert({first, second});
    for (uint64_t row = 0; row < 48; ++row) {
      const uint64_t offset = (row * kSlotCount + segment.index()) * kStripeSize;
      cluster_.RunRequest(GetGateway(0), "wide", {RequestKind::kWrite, offset, kStripeSize})
          .IgnoreError();
    }
  }
  ASSERT_EQ(servers.size(), 6);
  GetStorage(0).Kill();
  simulation_.RunFor(3min);
  const uint64_t degraded_count =
      cluster_.CallAdmin("get_status").value().status().degraded_segment_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(degraded_count, 0), "degraded_count");
}

class TwoSlotCapacityTest : public FullSpareTest {
 protected:
  TwoSlotCapacityTest() : FullSpareTest(/*storage_count=*/8) {}
};

TEST_F(TwoSlotCapacityTest, KnownBugDiskCannotOutgrowTheDevicesOfItsSlots) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
  const uint64_t usable_bytes = cluster_.CallAdmin("get_status").value().status().usable_bytes();
  Status status;
  for (uint64_t offset = 0; offset < usable_bytes / 2 && status.ok(); offset += kMiB) {
    status = RunRequest({RequestKind::kWrite, offset, kMiB});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "RESOURCE_EXHAUSTED");
}

// Repair takes the space of an admitted write, whose first block is an overwrite.
class LostSpaceTest : public FullMirrorTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(FullMirrorTest::SetUp());
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
    SetGatewayLatency(200ms);
    ASSERT_TRUE(GetGateway(0).SubmitRequest(
        "disk", {RequestKind::kWrite, kStripeSize - kBlockSize, 2 * kBlockSize},
        [this](const Status& status) { result_ = status; }));
    for (const StorageNode* node : {left_, right_}) FillStore(*node, 100);
    ASSERT_OK(cluster_.WaitForMark("client.withdraw_write"));
    SetGatewayLatency(50us);
    simulation_.RunFor(30s);
    ASSERT_EQ(result_, std::nullopt);
  }

  void SetGatewayLatency(Duration latency) {
    for (const StorageNode* node : {left_, right_}) {
      network_.SetLinkLatency("gateway-0", node->GetName(), latency);
    }
  }
};

TEST_F(LostSpaceTest, WriteWaitsAndSucceedsOnceSpaceIsFree) {
  ASSERT_OK(RunRequest(kReadFirstBlock, 100ms));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}, 100ms));
  for (const StorageNode* node : {left_, right_}) GetStore(*node).DeleteReplica(kFiller);
  ASSERT_TRUE(simulation_.RunUntil([&] { return result_ == absl::OkStatus(); }, 5s));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(LostSpaceTest, KnownBugOverlappingReadWaitsForSpace) {
  const Status status = RunRequest({RequestKind::kRead, kStripeSize - kBlockSize});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_F(LostSpaceTest, SnapshotAndDiskCanBeDeleted) { DeleteSnapshotAndDisk(); }

}  // namespace
}  // namespace petal
