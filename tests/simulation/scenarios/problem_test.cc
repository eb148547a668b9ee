#include <gmock/gmock.h>

#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

using enum ProblemKind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

template <size_t kStorageCount, size_t kDriveCount = 1, size_t kRackCount = 0>
class ProblemScenarioWithServers : public ProblemScenario {
 protected:
  static constexpr Duration kScrubPeriod = 40s;

  ProblemScenarioWithServers()
      : ProblemScenario({.storage_count = kStorageCount,
                         .min_drive_count = kDriveCount,
                         .max_drive_count = kDriveCount,
                         .drive_size = 16 * kMiB,
                         .rack_count = kRackCount,
                         .cluster = {.timing = {.scrub_period = kScrubPeriod}}}) {}
};

using ProblemTest = ProblemScenarioWithServers<6>;
using TwoServerProblemTest = ProblemScenarioWithServers<2>;
using TwoDriveProblemTest = ProblemScenarioWithServers<3, 2>;
using TwoRackProblemTest = ProblemScenarioWithServers<3, 1, 2>;

// No scrub reads its devices during a test.
class IdleProblemTest : public ProblemScenario {
 protected:
  IdleProblemTest()
      : ProblemScenario({.storage_count = 3, .min_drive_count = 2, .max_drive_count = 2}) {}
};

void SetLatency(StorageNode& node, Duration latency) {
  DriveOptions& drive = node.GetDrives().front()->GetOptions();
  drive.min_latency = drive.max_latency = latency;
}

TEST_F(ProblemTest, DeadGatewayIsReportedOnlyWithAttachments) {
  GetGateway(1).Kill();
  ExpectNoProblems();
  ASSERT_OK(CreateSnapshot("first"));
  GetGateway(0).PowerOff();
  ExpectProblem({.kind = kGatewayDown, .node = "gateway-0", .disk = "disk"});
  ExpectProblem({.kind = kGatewayDown, .node = "gateway-0", .disk = "disk@first"});
  EXPECT_EQ(GetClusterStatus().severity(), "critical");
  EXPECT_THAT(ListGauges(), Contains("cluster_problems kind=gateway_down severity=critical 2"));
  EXPECT_THAT(cluster_.CallAdmin("list_disks").value().disks(0).problems(),
              ElementsAre("gateway_down"));
  GetGateway(0).Start();
  ExpectNoProblems();
  EXPECT_THAT(ListEvents(), Contains(HasSubstr("gateway_down has ended for disk disk")));
}

TEST_F(ProblemTest, ChangeOfLeaderReportsOnlyTheMetadataServer) {
  MetadataNode& leader = *cluster_.FindLeader();
  const size_t event_count = ListEvents().size();
  leader.Kill();
  ExpectProblem({.kind = kMetadataServerDown, .node = leader.GetAddress()});
  EXPECT_EQ(ListEvents().size(), event_count + 1);
  leader.Start();
  ExpectNoProblems();
}

TEST_F(ProblemTest, LostMetadataIsReported) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.Kill();
    node.RestoreImage({});
  }
  cluster_.GetAgreementChecker().ForgetChosenValues();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(kReportDelay);
  EXPECT_THAT(ListGauges(),
              Contains("cluster_problems kind=metadata_rolled_back severity=critical 1"));
  EXPECT_EQ(cluster_.CallAdmin("get_status").status().code(), StatusCode::kFailedPrecondition);
}

TEST_F(ProblemTest, DeadServersAndTheirDisksAreReported) {
  ASSERT_OK(TakeOffline(*left_));
  ExpectProblem({.kind = kServerDown, .node = left_->GetName()}, "is down");
  ExpectProblem({.kind = kDiskDegraded, .disk = "disk", .detail = "2 segments"});
  EXPECT_EQ(GetClusterStatus().severity(), "warning");
  right_->Kill();
  ExpectProblem({.kind = kDiskUnavailable, .disk = "disk", .detail = right_->GetName()});
  left_->Start();
  right_->Start();
  ExpectNoProblems();
}

TEST_F(ProblemTest, RemovalOfAnOnlyCopyIsRefusedForADeviceAndAfterExpulsion) {
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(cluster_.GetConfig().cluster.timing.expulsion_timeout + 10s);
  for (const char* device : {"", "drive-0"}) {
    const auto fields = fmt::format("name: '{}' device: '{}'", left_->GetName(), device);
    EXPECT_THAT(GetMessage(cluster_.CallAdmin("remove_server", fields).status()),
                HasSubstr("may hold the only copy"));
  }
}

TEST_F(ProblemTest, BlockThatOnlyADeadServerHoldsIsReportedUntilItsLossIsAccepted) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  ExpectProblem({.kind = kBlocksUnavailable, .disk = "disk", .detail = "1 block"});
  simulation_.RunFor(cluster_.GetConfig().cluster.timing.expulsion_timeout + 20s);
  EXPECT_EQ(GetClusterStatus().health(), "unavailable");
  const std::string fields = "name: '" + right_->GetName() + "'";
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("remove_server", fields).status()),
              HasSubstr("disk recover disk --accept-data-loss"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("remove_server", fields));
  ExpectProblem({.kind = kBlocksLost, .disk = "disk", .detail = "1 block"});
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk());
}

TEST_F(ProblemTest, RecurringFaultDoesNotDisplaceOtherEvents) {
  const size_t event_count = ListEvents().size();
  for (int count = 0; count < 200; ++count) {
    GetGateway(0).Kill();
    simulation_.RunFor(kReportDelay);
    GetGateway(0).Start();
    simulation_.RunFor(kReportDelay);
  }
  EXPECT_EQ(ListEvents().size(), event_count + 120);
  left_->Kill();
  ExpectProblem({.kind = kServerDown, .node = left_->GetName()}, "is down");
  simulation_.RunFor(70min);
  EXPECT_THAT(ListEvents(), Contains(HasSubstr("140 similar messages were suppressed")));
}

TEST_F(ProblemTest, HeldRemirroringIsReported) {
  for (size_t index = 0; index < 3; ++index) GetStorage(index).Kill();
  ExpectProblem({.kind = kRemirroringHeld, .detail = "3 servers"});
  for (size_t index = 0; index < 3; ++index) GetStorage(index).Start();
  ExpectNoProblems();
}

TEST_F(ProblemTest, FlappingServerIsReported) {
  for (int count = 0; count < 8; ++count) {
    left_->Kill();
    simulation_.RunFor(1s);
    left_->Start();
    simulation_.RunFor(1s);
  }
  ExpectProblem({.kind = kServerUnstable, .node = left_->GetName()}, "failed repeatedly");
  ExpectNoProblems();
}

TEST_F(ProblemTest, SlowDeviceIsReported) {
  ClosedLoop load(simulation_, cluster_, "disk", 4, kBlockSize, kDiskSize);
  simulation_.RunFor(1s);
  SetLatency(*left_, 100ms);
  ASSERT_OK(WaitForState(*left_, "offline"));
  ASSERT_OK(load.Stop());
  ExpectProblem({.kind = kDeviceSlow, .node = left_->GetName(), .device = "drive-0"},
                "is bypassed");
  SetLatency(*left_, 200us);
  ExpectNoProblems();
}

TEST_F(ProblemTest, UnreachableServerIsReported) {
  // The leader keeps its connection, but the gateway and its relays get none.
  network_.RefuseConnections(left_->GetName());
  network_.Partition({"gateway-0"}, {left_->GetName()});
  ASSERT_OK(WriteDisk());
  ExpectProblem({.kind = kReplicaBypassed, .node = left_->GetName(), .disk = "disk"},
                "is bypassed");
}

TEST_F(TwoServerProblemTest, WritesWithOneCopyAreReported) {
  ASSERT_OK(TakeOffline(*left_));
  ExpectProblem({.kind = kDiskUnmirrored, .disk = "disk", .detail = "2 segments"});
  left_->Start();
  ExpectNoProblems();
}

TEST_F(TwoServerProblemTest, StalledRequestIsReported) {
  network_.Partition({"gateway-0"}, {left_->GetName(), right_->GetName()});
  ASSERT_EQ(RunRequest(kWriteFirstBlock, 6s).code(), StatusCode::kDeadlineExceeded);
  ExpectProblem({.kind = kDiskStalled, .node = "gateway-0", .disk = "disk", .detail = "segment 0"});
  network_.Heal();
  ASSERT_OK(ReadDisk());
  ExpectNoProblems();
}

using StallReportTest = Scenario;

TEST_F(StallReportTest, NamesTheUnavailableSegmentOfARequest) {
  const pb::SegmentInfo segment =
      cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).segments(1);
  for (const pb::ReplicaInfo& replica : segment.replicas()) {
    std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName)->Kill();
  }
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, 0, 2 * kStripeSize}));
  simulation_.RunFor(10s);
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(HasSubstr("waits for segment 1")));
}

TEST_F(TwoServerProblemTest, WaitForARateLimitIsNotAStall) {
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 1"));
  simulation_.RunFor(1s);
  for (int count = 0; count < 30; ++count) GetGateway(0).SubmitRequest("disk", kReadFirstBlock);
  ExpectNoProblems();
  EXPECT_FALSE(GetGateway(0).ListPendingRequests().empty());
}

TEST_F(TwoServerProblemTest, FailedRequestIsReportedUntilTheGuestResumes) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*left_);
  CorruptFirstBlock(*right_);
  ASSERT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  simulation_.RunFor(2min);
  ExpectProblem({.kind = kDiskErrors, .node = "gateway-0", .disk = "disk", .detail = "intact"});
  ExpectProblem({.kind = kBlocksLost, .disk = "disk", .detail = "1 block"});
  EXPECT_EQ(GetClusterStatus().health(), "degraded");
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks(0).health(), "degraded");
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(3 * kScrubPeriod);
  ExpectNoProblems();
}

TEST_F(TwoServerProblemTest, ChecksumErrorsAreReportedAcrossRestartsUntilACleanScrubPass) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  const Problem problem{kChecksumErrors, left_->GetName(), "drive-0", "", "1 checksum error"};
  ExpectProblem(problem);
  left_->Kill();
  left_->Start();
  ExpectProblem(problem);
  simulation_.RunFor(3 * kScrubPeriod);
  ExpectNoProblems();
}

TEST_F(TwoServerProblemTest, FullDeviceAndRefusedWritesAreReported) {
  constexpr uint64_t kSize = 32 * kMiB;
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  Status status;
  for (uint64_t offset = kDiskSize; status.ok(); offset += kStripeSize) {
    status = RunRequest({RequestKind::kWrite, offset, kStripeSize});
  }
  ASSERT_EQ(status.code(), StatusCode::kResourceExhausted);
  simulation_.RunFor(2min);
  ExpectProblem({.kind = kDeviceFull, .node = left_->GetName(), .device = "drive-0"});
  ExpectProblem({.kind = kDiskOutOfSpace, .node = "gateway-0", .disk = "disk"});
  ExpectProblem({.kind = kDiskOversized, .disk = "disk"});
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kDiskSize, kSize - kDiskSize}));
  ExpectNoProblems();
}

TEST_F(TwoServerProblemTest, ScrubThatMakesNoProgressIsReported) {
  left_->GetDrives().front()->SetHung(true);
  simulation_.RunFor(10min);
  ExpectProblem({.kind = kScrubOverdue, .node = left_->GetName(), .device = "drive-0"});
  left_->GetDrives().front()->SetHung(false);
  simulation_.RunFor(2 * kScrubPeriod);
  ExpectNoProblems();
}

TEST_F(TwoDriveProblemTest, HungDeviceIsReported) {
  const size_t index = left_->GetStores().front()->GetUsage().used_bytes >= kDiskSize ? 0 : 1;
  left_->GetDrives()[index]->SetHung(true);
  ASSERT_OK(WriteDisk());
  ExpectProblem({kDeviceDown, left_->GetName(), fmt::format("drive-{}", index)}, "is down");
  left_->GetDrives()[index]->SetHung(false);
  ExpectNoProblems();
}

TEST_F(IdleProblemTest, HungDeviceIsReported) {
  left_->GetDrives().back()->SetHung(true);
  simulation_.RunFor(5s);
  ExpectProblem({kDeviceDown, left_->GetName(), "drive-1"}, "is down");
  left_->GetDrives().back()->SetHung(false);
  ExpectNoProblems();
}

TEST_F(IdleProblemTest, FullHostFileSystemsStopNoRead) {
  simulation_.RunFor(1min);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    for (const auto& drive : node.GetDrives()) {
      drive->GetOptions().error_code = StatusCode::kResourceExhausted;
      drive->GetOptions().write_error_probability = 1;
    }
  }
  simulation_.RunFor(1min);
  ASSERT_OK(ReadDisk());
}

TEST_F(TwoRackProblemTest, CopiesInOneRackAreReported) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-1'"));
  ExpectProblem({.kind = kCopiesInOneRack, .disk = "disk", .detail = "2 segments"});
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-1' cancel: true"));
  ExpectNoProblems();
}

class UpgradeProblemTest : public ProblemScenario {
 protected:
  UpgradeProblemTest() : ProblemScenario({.cluster = {.max_feature_level = kMinFeatureLevel}}) {}

  static void UpgradeNode(SimulatedNode& node) {
    node.Kill();
    node.SetMaxFeatureLevel(kMaxFeatureLevel);
    node.Start();
  }
};

TEST_F(UpgradeProblemTest, NodeOfAnOlderReleaseIsReported) {
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != left_) UpgradeNode(*node);
  }
  ExpectProblem({.kind = kUpgradeUnfinished, .node = left_->GetName()});
  EXPECT_EQ(GetClusterStatus().severity(), "notice");
  UpgradeNode(*left_);
  ExpectNoProblems();
}

}  // namespace
}  // namespace petal
