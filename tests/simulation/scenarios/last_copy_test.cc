// No replica is discarded or overwritten while it may hold the last intact copy of a block.

#include <gmock/gmock.h>

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr Duration kExpulsionTimeout = 30s;
constexpr const char* kAttachment = "name: 'disk' gateway: 'gateway-0'";

class LastCopyTest : public MirrorScenario {
 protected:
  LastCopyTest()
      : MirrorScenario({.cluster = {.timing = {.expulsion_timeout = kExpulsionTimeout}},
                        .storage = {.max_change_count = 8, .repair_batch_records = 4}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(RunRequest(kWriteSecondBlock));
  }

  // Leaves the first block damaged on two current replicas, and intact on the stopped right_.
  void ExpelLastCopy() {
    CorruptFirstBlock(*left_);
    ASSERT_OK(TakeOffline(*right_));
    simulation_.RunFor(kExpulsionTimeout + 20s);
    ASSERT_EQ(CountReplicas("current"), 2);
  }

  uint64_t CountUnrestoredBlocks() {
    return cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().unrestored_block_count();
  }

  // Checks that the damage ends without a read, and that both copies are then intact.
  void CheckRestoration() {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_TRUE(HasReached("repair.damaged_source"));
    simulation_.RunFor(5s);
    EXPECT_EQ(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().damaged_block_count(), 0);
    ASSERT_OK(ReadDisk());
  }

  static constexpr DiskRequest kWriteSecondBlock{RequestKind::kWrite, kBlockSize};
};

TEST_F(LastCopyTest, ExpelledServerReturnsAndRestoresTheBlock) {
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  EXPECT_EQ(GetState(*right_), "offline");
  EXPECT_EQ(CountUnrestoredBlocks(), 2);
  right_->Start();
  CheckRestoration();
}

TEST_F(LastCopyTest, ExpelledCopyIsKeptWhileManyOtherSegmentsChange) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'wide' slot_count: 1024 size_bytes: 1048576"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  // Each finished move causes a heartbeat, and the leader must know of the damage after each one.
  StorageNode& other = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != right_ && GetState(node) != "current"; });
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + other.GetName() + "'"));
  for (int count = 0; count < 2000; ++count, simulation_.RunFor(1ms)) {
    ASSERT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).health(), "unavailable");
  }
  EXPECT_EQ(GetState(*right_), "offline");
  right_->Start();
  CheckRestoration();
}

TEST_F(LastCopyTest, TakeoverAbandonsAnUnacknowledgedWriteWhoseOnlyCopyIsDamaged) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  CrashOwner();
  CorruptFirstBlock(*left_, /*write=*/3);
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(HasReached("metadata.damaged_tail"));
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(LastCopyTest, ExpelledCopyIsKeptThroughTransientReadErrors) {
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'"));
  right_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return !right_->GetStores().empty(); }, 10s));
  DriveOptions& options = right_->GetDrives().front()->GetOptions();
  options.read_error_probability = 1;
  simulation_.RunFor(1500ms);
  options.read_error_probability = 0;
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
}

TEST_F(LastCopyTest, MoveLosesNothingToTransientReadErrorsOnBothCopies) {
  for (StorageNode* node : {left_, right_}) {
    node->GetDrives().front()->GetOptions().read_error_probability = 1;
    ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + node->GetName() + "'"));
  }
  simulation_.RunFor(15s);
  for (StorageNode* node : {left_, right_})
    node->GetDrives().front()->GetOptions().read_error_probability = 0;
  simulation_.RunFor(70s);
  ASSERT_OK(ReadDisk());
}

TEST_F(LastCopyTest, DrainLosesNothingToTransientReadErrorsOnTheOnlyCopy) {
  right_->Kill();
  right_->Wipe();
  left_->GetDrives().front()->GetOptions().read_error_probability = 0.3;
  right_->Start();
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
  simulation_.RunFor(30s);
  left_->GetDrives().front()->GetOptions().read_error_probability = 0;
  simulation_.RunFor(70s);
  ASSERT_OK(ReadDisk());
}

TEST_F(LastCopyTest, ExpelledCopyIsKeptOverARestartOfEveryOtherNode) {
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node == right_) continue;
    node->PowerOff();
    node->Start();
  }
  simulation_.RunFor(20s);
  EXPECT_EQ(GetState(*right_), "offline");
  right_->Start();
  CheckRestoration();
}

TEST_F(LastCopyTest, DrainedServerThatStopsDuringItsMoveKeepsTheBlock) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'"));
  right_->Kill();
  simulation_.RunFor(20s);
  ASSERT_EQ(CountReplicas("current"), 2);
  right_->Start();
  CheckRestoration();
  EXPECT_EQ(GetState(*right_), "");
}

TEST_F(LastCopyTest, FullCopyKeepsTheIntactBlockOfItsTarget) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  for (int count = 0; count < 20; ++count) ASSERT_OK(RunRequest(kWriteSecondBlock));
  simulation_.RunFor(6s);
  right_->Start();
  CheckRestoration();
  EXPECT_TRUE(HasReached("repair.full_copy"));
}

TEST_F(LastCopyTest, BypassedSpareKeepsTheWriteThatIsDamagedOnTheSurvivor) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest(kWriteSecondBlock));
  CorruptFirstBlock(*left_, /*write=*/3);
  StorageNode& spare = *FindReplica("spare");
  spare.Kill();
  simulation_.RunFor(1s);
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  simulation_.RunFor(10s);
  spare.Start();
  CheckRestoration();
}

TEST_F(LastCopyTest, ExpelledCopyIsDroppedOnceItIsFoundDamagedToo) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  CorruptFirstBlock(*right_);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'"));
  right_->Start();
  ASSERT_OK(WaitForState(*right_, ""));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  EXPECT_EQ(CountUnrestoredBlocks(), 2);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  CheckRestoration();
}

TEST_F(LastCopyTest, CopyOfAReplacedDeviceIsDroppedOnceItsLossIsAccepted) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ASSERT_NO_FATAL_FAILURE(ExpelLastCopy());
  right_->Wipe();
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
}

TEST_F(LastCopyTest, RecoveryGivesUpAnOfflineCopyBeforeItsExpulsion) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_EQ(RunRequest(kReadFirstBlock, 6s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).health(), "degraded");
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
}

TEST_F(LastCopyTest, RecoveryWaitsWhileItsRemirroringMakesProgress) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_EQ(RunRequest(kReadFirstBlock, 6s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  DriveOptions& options = left_->GetDrives().front()->GetOptions();
  options.bytes_per_second = 48 * kKiB;
  const Duration start_time = simulation_.GetElapsedTime();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'", 5min));
  EXPECT_GT(simulation_.GetElapsedTime() - start_time, 30s);
  options.bytes_per_second = 0;
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
}

TEST_F(LastCopyTest, RecoveryWithoutASecondServerFailsAndKeepsTheOfflineCopy) {
  CorruptFirstBlock(*left_);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_EQ(RunRequest(kReadFirstBlock, 6s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'", 1min).status()),
              ::testing::HasSubstr("only once it is re-mirrored"));
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Start();
  }
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  CheckRestoration();
}

TEST_F(LastCopyTest, RecoveryNamesDamageThatItsRemirroringFinds) {
  CorruptFirstBlock(*left_);
  CorruptBlock(*left_, /*write=*/1, /*offset=*/kStripeSize);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_EQ(RunRequest(kReadFirstBlock, 6s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'", 1min).status()),
              ::testing::HasSubstr("segment 1 has damaged blocks"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  EXPECT_EQ(GetState(*right_), "");
}

TEST_F(LastCopyTest, RecoveryIsRefusedBesideAnOfflineCopyThatNoBlockNeeds) {
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(6s);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  EXPECT_EQ(cluster_.CallAdmin("recover_disk", "name: 'disk'").status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(LastCopyTest, DamageToTheLastWriteOfAnIdleStoreIsNotTakenForATornWrite) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(RunRequest(kWriteSecondBlock));
  // Without a new epoch, the store has no other reason to commit.
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  GetGateway(0).Kill();
  simulation_.RunFor(11s);
  left_->Kill();
  CorruptFirstBlock(*left_, /*write=*/4);
  left_->Start();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  // Its watermark shows that the write was acknowledged.
  GetGateway(0).Start();
  ASSERT_OK(ForceTakeover());
  EXPECT_EQ(cluster_.RunRequest(GetGateway(1), "disk", kReadFirstBlock).code(),
            StatusCode::kDeadlineExceeded);
}

TEST_F(LastCopyTest, DrainedCopyWithAnUnreadableSectorIsDroppedOnceItsLossIsAccepted) {
  CorruptFirstBlock(*right_);
  DriveBlock first_block;
  FillWritePattern(1, 0, first_block);
  SimulatedDrive& drive = *left_->GetDrives().front();
  for (const auto& [index, block] : drive.CopyImage()) {
    if (*block == first_block) drive.MakeUnreadable(index * kBlockSize);
  }
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
  simulation_.RunFor(1min);
  ASSERT_EQ(GetState(*left_), "current");
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  EXPECT_EQ(GetState(*left_), "");
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}));
}

// The segments were re-mirrored without right_, and then lost both new copies.
class ReturnedCopyTest : public LastCopyTest {
 protected:
  void RemirrorWithoutRightServer() {
    ASSERT_OK(TakeOffline(*right_));
    simulation_.RunFor(kExpulsionTimeout + 20s);
    ASSERT_EQ(GetState(*right_), "");
  }

  void KillOtherServers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
    cluster_.AddStorageNode();
    simulation_.RunFor(3s);
  }
};

TEST_F(ReturnedCopyTest, ServesIfTheOwnerProvesItComplete) {
  ASSERT_NO_FATAL_FAILURE(RemirrorWithoutRightServer());
  KillOtherServers();
  right_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(ReturnedCopyTest, ServesNoOldData) {
  ASSERT_NO_FATAL_FAILURE(RemirrorWithoutRightServer());
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  KillOtherServers();
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(ReturnedCopyTest, IsRecoveredAfterADetachAndUnderANewLeader) {
  ASSERT_NO_FATAL_FAILURE(RemirrorWithoutRightServer());
  CrashOwner();
  KillOtherServers();
  ASSERT_FALSE(cluster_.CallAdmin("detach_disk", kAttachment, 5s).ok());
  cluster_.FindLeader()->Kill();
  right_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  GetGateway(0).Start();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(ReadDisk());
}

TEST_F(ReturnedCopyTest, ServesIfItReturnsJustBeforeTheLastCurrentOneFails) {
  ASSERT_NO_FATAL_FAILURE(RemirrorWithoutRightServer());
  ASSERT_OK(TakeOffline(*left_));
  right_->Start();
  simulation_.RunFor(1s);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != right_) node.Kill();
  }
  ASSERT_OK(ReadDisk());
}

TEST_F(ReturnedCopyTest, IsDeletedOnceTwoCopiesAreCurrent) {
  ASSERT_NO_FATAL_FAILURE(RemirrorWithoutRightServer());
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->Start();
  simulation_.RunFor(1s);
  ASSERT_EQ(GetState(*right_), "offline");
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_TRUE(right_->GetStores().front()->ListReplicas().empty());
  ASSERT_OK(ReadDisk());
}

TEST_F(ReturnedCopyTest, IsKeptIfItsDeviceHangsAtItsReturn) {
  right_->GetProcess().Pause();
  simulation_.RunFor(kExpulsionTimeout + 20s);
  ASSERT_EQ(GetState(*right_), "");
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != right_) node.Kill();
  }
  right_->GetDrives().front()->SetHung(true);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  right_->GetProcess().Resume();
  simulation_.RunFor(20s);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(20s);
  right_->GetDrives().front()->SetHung(false);
  ASSERT_OK(ReadDisk());
}

TEST_F(ReturnedCopyTest, IsKeptIfItsServerFailedRightAfterAMetadataRecovery) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.Kill();
    node.Wipe();
  }
  ASSERT_OK(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0]));
  right_->Kill();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(kExpulsionTimeout + 40s);
  ASSERT_EQ(GetState(*right_), "");
  KillOtherServers();
  right_->Start();
  ASSERT_OK(ReadDisk());
}

class FullReturnedServerTest : public MirrorScenario {
 protected:
  static constexpr uint64_t kDataBytes = 32 * kMiB;

  FullReturnedServerTest() : MirrorScenario({.storage_count = 3}) {}

  Status FillDisk(const std::string& name, RequestKind kind = RequestKind::kWrite) {
    for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB) {
      PETAL_RETURN_IF_ERROR(cluster_.RunRequest(GetGateway(0), name, {kind, offset, kMiB}));
      simulation_.RunFor(500ms);
    }
    return absl::OkStatus();
  }
};

TEST_F(FullReturnedServerTest, OnlyTheCopyWhoseSpaceASpareNeedsIsDeleted) {
  ASSERT_OK(
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kDataBytes)));
  ASSERT_OK(FillDisk("disk"));
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(11min);
  ASSERT_EQ(GetState(*right_), "");
  ASSERT_OK(FillDisk("disk", RequestKind::kWriteZeroes));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_OK(cluster_.CallAdmin(
      "create_disk", fmt::format("name: 'other' slot_count: 2 size_bytes: {}", kDataBytes)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-0'"));
  ASSERT_OK(FillDisk("other"));
  ASSERT_OK(TakeOffline(*left_));
  right_->Start();
  simulation_.RunFor(5s);
  const auto count_kept_replicas = [&] {
    return std::ranges::count(right_->GetStores().front()->ListReplicas(), DiskId{1},
                              &SegmentId::disk);
  };
  ASSERT_EQ(count_kept_replicas(), 2);
  ASSERT_OK(FillDisk("other"));
  EXPECT_EQ(count_kept_replicas(), 1);
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

TEST_F(FullReturnedServerTest, ReturnedCopyThatIsTheOnlyPossibleSpareIsSyncedAtOnce) {
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(11min);
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->Start();
  simulation_.RunFor(5s);
  ASSERT_EQ(GetState(*right_), "current");
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != right_) node.Kill();
  }
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
