// Two processes run under the name of one storage server or gateway.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/geometry.h"
#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class DuplicateServerTest : public Scenario {
 public:
  ~DuplicateServerTest() override { copy_.Kill(); }

 protected:
  void SetUp() override {
    Scenario::SetUp();
    copy_.SetRegisteredName(original_.GetName());
    network_.GetIdentity(copy_.GetName()) = network_.GetIdentity(original_.GetName());
    // The periodic work of an idle store ends, so that its image stays up to date.
    simulation_.RunFor(20s);
    copy_.RestoreImage(original_.SaveImage());
  }

  void OutdateCopy() {
    ASSERT_OK(WriteDisk());
    simulation_.RunFor(1s);
  }

  // Returns "ADDRESS STATE" of each device of the server, or another field than its address.
  std::string DescribeDevices(const std::string& (pb::DeviceInfo::*get_field)()
                                  const = &pb::DeviceInfo::address) {
    std::vector<std::string> descriptions;
    const pb::AdminResponse response = cluster_.CallAdmin("list_servers").value();
    for (const pb::ServerInfo& server : response.servers()) {
      if (server.name() != original_.GetName()) continue;
      for (const auto& device : server.devices()) {
        descriptions.push_back((device.*get_field)() + " " + device.state());
      }
    }
    return fmt::format("{}", fmt::join(descriptions, ", "));
  }

  StorageNode& original_ = GetStorage(0);
  ClusterConfig copy_config_ = cluster_.GetConfig();
  StorageNode copy_{simulation_, copy_config_, cluster_.GetDurabilityChecker(),
                    /*index=*/4, /*size_factor=*/1};
};

// A registration at the original's address claims none of the stores there: the copy has only a
// blank drive with another label.
class SharedAddressTest : public DuplicateServerTest {
 protected:
  void SetUp() override {
    DuplicateServerTest::SetUp();
    ReplaceFirstDrive(copy_);
  }

  static void ReplaceFirstDrive(StorageNode& node) {
    node.UnlistDrive("drive-0");
    node.AddDrive(64 * kMiB);
  }

  void StartCopyWithOriginalAddress() {
    copy_config_.storage.listen_address = copy_.GetAddress();
    copy_.SetAddress(original_.GetAddress());
    copy_.Start();
    simulation_.RunFor(2s);
  }

  // A follower relays the original's session.
  void PartitionOriginalFromLeader() {
    network_.Partition({original_.GetName()}, {cluster_.FindLeader()->GetName()});
  }

  // The original answers at its address for 2 s before it registers, because its drive hangs.
  void RestartOriginalWithLateRegistration() {
    original_.Start();
    ASSERT_TRUE(simulation_.RunUntil([&] { return original_.GetServer() != nullptr; }, 1s));
    original_.GetDrives().front()->SetHung(true);
    simulation_.RunFor(2s);
    original_.GetDrives().front()->SetHung(false);
    simulation_.RunFor(20s);
  }

  // Returns "LABEL STATE" of each device of the server.
  std::string DescribeLabels() { return DescribeDevices(&pb::DeviceInfo::label); }
};

TEST_F(SharedAddressTest, ServerWhoseDeviceChangesPortsBehindAPartitionKeepsItsAddress) {
  // The copy stands for a second thread, which registers drive-1 at another address.
  copy_.Start();
  simulation_.RunFor(20s);
  ASSERT_EQ(DescribeLabels(), "drive-0 up, drive-1 up");
  copy_.Kill();
  original_.Kill();
  // The leader closes both sessions.
  simulation_.RunFor(1s);
  ReplaceFirstDrive(original_);
  original_.RestoreImage(copy_.SaveImage());
  PartitionOriginalFromLeader();
  original_.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_THAT(DescribeDevices(), ::testing::HasSubstr(original_.GetAddress() + " up"));
  EXPECT_THAT(DescribeLabels(), ::testing::HasSubstr("drive-1 up"));
  GetStorage(1).PowerOff();
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedAddressTest, NameAloneDoesNotTakeAnAddressWithoutASession) {
  original_.Kill();
  simulation_.RunFor(1s);
  StartCopyWithOriginalAddress();
  simulation_.RunFor(10s);
  EXPECT_EQ(DescribeLabels(), "drive-0 down");
}

TEST_F(SharedAddressTest, RefusedCopyDoesNotTakeOverWhileTheOriginalRegisters) {
  StartCopyWithOriginalAddress();
  original_.Kill();
  simulation_.RunFor(10s);
  RestartOriginalWithLateRegistration();
  EXPECT_EQ(DescribeLabels(), "drive-0 up");
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedAddressTest, RefusedCopyDoesNotTakeOverFromAPausedServer) {
  StartCopyWithOriginalAddress();
  original_.Pause();
  simulation_.RunFor(1min);
  original_.Start();
  simulation_.RunFor(20s);
  EXPECT_EQ(DescribeLabels(), "drive-0 up");
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedAddressTest, ReinstalledServerJoinsAtOnce) {
  original_.PowerOff();
  ReplaceFirstDrive(original_);
  original_.Start();
  simulation_.RunFor(2s);
  EXPECT_THAT(DescribeLabels(), ::testing::HasSubstr("drive-1 up"));
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedAddressTest, KnownBugCopyThatStartsDuringARestartEvictsTheOriginal) {
  original_.Kill();
  simulation_.RunFor(1s);
  StartCopyWithOriginalAddress();
  ASSERT_EQ(DescribeLabels(), "drive-0 down");
  RestartOriginalWithLateRegistration();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(DescribeLabels(), "drive-0 up"), "drive-1 up");
}

TEST_F(SharedAddressTest, KnownBugCopyThatStartsDuringAPauseEvictsTheOriginal) {
  original_.Pause();
  StartCopyWithOriginalAddress();
  simulation_.RunFor(3s);
  original_.Start();
  simulation_.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(DescribeLabels(), "drive-0 up"), "drive-1 up");
}

TEST_F(DuplicateServerTest, MetadataRecoveryDoesNotChooseBetweenADeviceAndItsCopy) {
  OutdateCopy();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  copy_.Start();
  EXPECT_THAT(GetMessage(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0])),
              ::testing::HasSubstr("stop the copy"));
}

TEST_F(DuplicateServerTest, RefusedCopyDoesNotTakeOverDuringAReboot) {
  copy_.Start();
  simulation_.RunFor(1s);
  ASSERT_TRUE(HasReached("metadata.duplicate_refused"));
  original_.PowerOff();
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(5min);
  EXPECT_EQ(DescribeDevices(), original_.GetAddress() + " down");
  original_.Start();
  simulation_.RunFor(1s);
  EXPECT_EQ(DescribeDevices(), original_.GetAddress() + " up");
  ASSERT_OK(ReadDisk());
}

TEST_F(DuplicateServerTest, OutdatedCopyDoesNotDisplaceAPausedServer) {
  OutdateCopy();
  original_.Pause();
  copy_.Start();
  simulation_.RunFor(5min);
  original_.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(DescribeDevices(), original_.GetAddress() + " up");
  EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
}

TEST_F(DuplicateServerTest, CopyThatReachesANewLeaderFirstIsRefused) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.Kill();
    network_.SetLinkLatency(original_.GetName(), node.GetName(), 100ms);
    node.Start();
  }
  copy_.Start();
  simulation_.RunFor(10s);
  EXPECT_TRUE(DescribeDevices().starts_with(original_.GetAddress()));
  EXPECT_TRUE(HasReached("metadata.duplicate_refused"));
}

TEST_F(DuplicateServerTest, OutdatedCopyJoinsOnceTheOriginalIsExpelled) {
  OutdateCopy();
  original_.PowerOff();
  copy_.Start();
  simulation_.RunFor(11min);
  EXPECT_EQ(DescribeDevices(), copy_.GetAddress() + " up");
  ASSERT_OK(ReadDisk());
}

TEST_F(DuplicateServerTest, DevicesMoveToAnotherAddressAtOnce) {
  ASSERT_OK(WriteDisk());
  original_.PowerOff();
  copy_.RestoreImage(original_.SaveImage());
  copy_.Start();
  simulation_.RunFor(2s);
  EXPECT_EQ(DescribeDevices(), copy_.GetAddress() + " up");
  EXPECT_FALSE(HasReached("metadata.duplicate_refused"));
  ASSERT_OK(ReadDisk());
}

TEST_F(DuplicateServerTest, CopyWithoutTheLastWritesIsNoWitness) {
  cluster_.PartitionFromMetadata(original_);
  cluster_.PartitionFromMetadata(GetGateway(0));
  ASSERT_OK(WriteDisk());
  original_.Pause();
  network_.ResetConnections("gateway-0");
  network_.ResetConnections(original_.GetName());
  GetGateway(0).Kill();
  for (size_t index = 1; index < 4; ++index) GetStorage(index).Kill();
  network_.Heal();
  simulation_.RunFor(20s);
  GetGateway(0).Start();
  copy_.Start();
  simulation_.RunFor(20s);
  ASSERT_EQ(DescribeDevices(), copy_.GetAddress() + " up");
  for (size_t index = 1; index < 4; ++index) GetStorage(index).Start();
  ASSERT_OK(ReadDisk());
}

class DisplacedServerTest : public DuplicateServerTest,
                            public ::testing::WithParamInterface<int> {};

TEST_P(DisplacedServerTest, ReturnsAfterAServerWithEmptyDevicesHasStopped) {
  copy_.Wipe();
  // Without running peers, the device of original_ stays in the global state.
  if (GetParam() == 0) {
    for (size_t index = 1; index < 4; ++index) GetStorage(index).Kill();
  }
  original_.Pause();
  copy_.Start();
  simulation_.RunFor(1min);
  original_.Start();
  simulation_.RunFor(20s);
  ASSERT_THAT(DescribeDevices(), ::testing::HasSubstr(copy_.GetAddress() + " up"));
  copy_.Kill();
  for (size_t index = 1; index < 4; ++index) GetStorage(index).Start();
  simulation_.RunFor(40s);
  EXPECT_EQ(DescribeDevices(), original_.GetAddress() + " up");
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(RunningPeerCounts, DisplacedServerTest, ::testing::Values(0, 3));

TEST_F(DuplicateServerTest, SuccessorWithAnOnlyCopyIsAdmittedAfterTheOriginalHasItsLabelBack) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-2'"));
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-3'"));
  simulation_.RunFor(30s);
  GetStorage(2).Kill();
  GetStorage(3).Kill();
  copy_.Wipe();
  original_.Pause();
  simulation_.RunFor(3s);
  // The unfinished copy keeps the original in the global state.
  network_.SetLinkLatency(GetStorage(1).GetName(), copy_.GetName(), 1s);
  copy_.Start();
  simulation_.RunFor(3s);
  ASSERT_OK(WriteDisk());
  copy_.Kill();
  GetStorage(1).Kill();
  original_.Start();
  simulation_.RunFor(20s);
  ASSERT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              ::testing::HasSubstr("is used again"));
  copy_.Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(DuplicateServerTest, CopyOfTheOnlyMemberDoesNotReplaceTheOriginalsWrites) {
  for (size_t index = 1; index < 4; ++index) GetStorage(index).Kill();
  simulation_.RunFor(20s);
  copy_.RestoreImage(original_.SaveImage());
  cluster_.PartitionFromMetadata(original_);
  cluster_.PartitionFromMetadata(GetGateway(0));
  const uint64_t offset = std::ranges::max(original_.GetStores().front()->ListReplicas(), {},
                                           [&](SegmentId id) {
                                             return original_.GetStores().front()->GetUsedBytes(id);
                                           })
                              .index *
                          kStripeSize;
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset}));
  original_.Pause();
  network_.ResetConnections("gateway-0");
  network_.ResetConnections(original_.GetName());
  GetGateway(0).PowerOff();
  network_.Heal();
  simulation_.RunFor(20s);
  copy_.Start();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 20s)
      .IgnoreError();
  EXPECT_EQ(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead, offset}).code(),
            StatusCode::kDeadlineExceeded);

  copy_.Kill();
  original_.Start();
  simulation_.RunFor(20s);
  cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-1'").IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  simulation_.RunFor(5s);
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead, offset}));
}

TEST_F(DuplicateServerTest, KnownBugMovedServerWaitsForADeadPeerAfterAPowerLoss) {
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  copy_.RestoreImage(original_.SaveImage());
  copy_.Start();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  GetGateway(0).Start();
  simulation_.RunFor(1min);
  // The moved server has two of the four segments.
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status.unavailable_segment_count(), 2), "Which is: 4");
}

TEST_F(DuplicateServerTest, DisplacedServerReturnsAfterAnExactCopyStops) {
  original_.Pause();
  copy_.Start();
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk());
  original_.Start();
  simulation_.RunFor(20s);
  copy_.Kill();
  simulation_.RunFor(2s);
  copy_.Start();
  simulation_.RunFor(2s);
  EXPECT_EQ(DescribeDevices(), copy_.GetAddress() + " up");

  ASSERT_OK(WriteDisk());
  copy_.Kill();
  simulation_.RunFor(12s);
  EXPECT_EQ(DescribeDevices(), original_.GetAddress() + " up");
  EXPECT_TRUE(HasReached("metadata.store_rolled_back"));
  for (size_t index = 1; index < cluster_.GetStorageNodes().size(); ++index) {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    GetStorage(index).Kill();
    ASSERT_OK(ReadDisk());
    GetStorage(index).Start();
  }
}

TEST_F(DuplicateServerTest, ServerWithTheOnlyCopyDisplacesAnEmptyReplacement) {
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  copy_.Wipe();
  copy_.Start();
  simulation_.RunFor(5s);
  ASSERT_TRUE(DescribeDevices().ends_with(copy_.GetAddress() + " up"));
  original_.Start();
  simulation_.RunFor(2s);
  EXPECT_TRUE(DescribeDevices().starts_with(original_.GetAddress()));
  EXPECT_FALSE(HasReached("metadata.duplicate_refused"));
  GetStorage(2).Start();
  GetStorage(3).Start();
  ASSERT_OK(ReadDisk());
}

class DuplicateGatewayTest : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    copy_.Kill();
    copy_.SetRegisteredName(original_.GetName());
    network_.GetIdentity(copy_.GetName()) = network_.GetIdentity(original_.GetName());
  }

  GatewayNode& original_ = GetGateway(0);
  GatewayNode& copy_ = GetGateway(1);
};

TEST_F(DuplicateGatewayTest, RefusedCopyDoesNotTakeOverDuringAReboot) {
  copy_.Start();
  simulation_.RunFor(1s);
  ASSERT_TRUE(HasReached("metadata.duplicate_refused"));
  ASSERT_OK(WriteDisk());
  original_.PowerOff();
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(5min);
  original_.Start();
  simulation_.RunFor(1s);
  ASSERT_OK(ReadDisk());
  EXPECT_FALSE(copy_.IsReady());
}

TEST_F(DuplicateGatewayTest, CopyThatReachesANewLeaderFirstIsRefused) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.Kill();
    network_.SetLinkLatency(original_.GetName(), node.GetName(), 100ms);
    node.Start();
  }
  copy_.Start();
  simulation_.RunFor(10s);
  EXPECT_FALSE(copy_.IsReady());
  ASSERT_OK(WriteDisk());
}

TEST_F(DuplicateGatewayTest, DisplacedGatewayReturnsAfterItsSuccessorStops) {
  original_.Pause();
  copy_.Start();
  simulation_.RunFor(2s);
  ASSERT_OK(WriteDisk(1));
  original_.Start();
  simulation_.RunFor(20s);
  copy_.Kill();
  simulation_.RunFor(2s);
  copy_.Start();
  simulation_.RunFor(1s);
  ASSERT_OK(WriteDisk(1));
  EXPECT_TRUE(original_.ListDisks().empty());

  copy_.Kill();
  simulation_.RunFor(12s);
  ASSERT_OK(ReadDisk());
  ASSERT_OK(WriteDisk());
}

}  // namespace
}  // namespace petal
