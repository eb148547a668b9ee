// Pairs of histories that no running node can tell apart. One of each pair must serve without an
// operator, so the other, an expected failure, serves old data until its witness returns.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <array>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class WitnessLimitTest : public RecoveryScenario {
 protected:
  explicit WitnessLimitTest(const ClusterConfig& config = {.storage_count = 2}, int slot_count = 2)
      : RecoveryScenario(config, slot_count) {}

  // Bypasses the History, which would fail the test for old data. Returns no bytes if the read
  // fails or waits.
  std::vector<uint8_t> ReadFirstBlock(size_t gateway_index) {
    const auto disks = GetGateway(gateway_index).ListDisks();
    if (disks.empty()) return {};
    const auto block = std::make_shared<std::vector<uint8_t>>(kBlockSize);
    const auto is_read = std::make_shared<bool>(false);
    disks.front()->Read(0, *block,
                        [block, is_read](const Status& status) { *is_read = status.ok(); });
    return simulation_.RunUntil([&] { return *is_read; }, 30s) ? *block : std::vector<uint8_t>();
  }

  // Returns whether gateway-1 takes the disk from the stopped gateway-0, and reads the first write.
  bool ReadsFirstWriteAfterTakeover(bool restores_images, bool reboots_metadata = true) {
    const std::vector<uint8_t> first_block = ReadFirstBlock(0);
    StopMetadata();
    const std::array images = {GetStorage(0).SaveImage(), GetStorage(1).SaveImage()};
    if (restores_images) {
      EXPECT_TRUE(WriteDisk().ok());
    }
    GetGateway(0).Kill();
    GetGateway(1).PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (reboots_metadata) node.PowerOff();
    }
    for (size_t index = 0; restores_images && index < images.size(); ++index)
      GetStorage(index).RestoreImage(images[index]);
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != &GetGateway(0)) node->Start();
    }
    simulation_.RunFor(10s);
    ForceTakeover().IgnoreError();
    return !first_block.empty() && ReadFirstBlock(1) == first_block;
  }

  // Both `nodes` return from images that lack `write`, just after gateway-0 has paused.
  void RestoreImagesBesideASilentOwner(const std::array<StorageNode*, 2>& nodes,
                                       const DiskRequest& write) {
    const std::array images = {nodes[0]->SaveImage(), nodes[1]->SaveImage()};
    EXPECT_TRUE(cluster_.RunRequest(GetGateway(0), "disk", write).ok());
    GetGateway(0).Pause();
    for (size_t index = 0; index < images.size(); ++index) {
      nodes[index]->PowerOff();
      nodes[index]->RestoreImage(images[index]);
      nodes[index]->Start();
    }
  }

  void RestoreImagesBesideASilentOwner() {
    RestoreImagesBesideASilentOwner({&GetStorage(0), &GetStorage(1)},
                                    {RequestKind::kWrite, 0, kDiskSize});
  }

  void RebootReplicasBesideASilentOwner() {
    GetGateway(0).Pause();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  }

  // Returns whether gateway-0 reads the first write after a recovery beside a stopped gateway that
  // has registered only while storage-1 was down, and after the image of storage-0.
  bool ReadsFirstWriteAfterRecovery(bool restores_image, bool reboots_gateways = true) {
    const std::vector<uint8_t> first_block = ReadFirstBlock(0);
    const std::string first_attachment = "name: 'disk' gateway: 'gateway-0'";
    EXPECT_TRUE(cluster_.CallAdmin("detach_disk", first_attachment).ok());
    simulation_.RunFor(21s);
    const StorageNode::Image image = GetStorage(0).SaveImage();
    GetStorage(1).Kill();
    if (restores_image) WriteThroughNewGateway();
    DestroyMetadata();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
    for (GatewayNode& node : cluster_.GetGatewayNodes()) {
      reboots_gateways ? node.PowerOff() : node.Kill();
      node.Start();
    }
    GetStorage(0).PowerOff();
    if (restores_image) GetStorage(0).RestoreImage(image);
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    if (!RunMetadataRecovery(cluster_, GetMetadata(0), {}).ok()) return false;
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(10s);
    cluster_.CallAdmin("attach_disk", first_attachment).IgnoreError();
    return !first_block.empty() && ReadFirstBlock(0) == first_block;
  }

  Client& StartNewGateway(SimulatedProcess& process, Duration run_time = 1s) {
    const auto& client = process.Emplace<std::unique_ptr<Client>>(
        Client::Start(process, process.GetNetwork(),
                      {.cluster = cluster_.GetConfig().cluster,
                       .name = "new-gateway",
                       .instance_id = 1,
                       .uri_template = "nbd://new-gateway/{}"}));
    simulation_.RunFor(run_time);
    return *client;
  }

  void WriteThroughNewGateway() {
    SimulatedProcess process(simulation_, "new-gateway");
    Client& client = StartNewGateway(process);
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'new-gateway'"));
    WriteFirstBlock(*client.FindDisk("disk"));
    process.Crash(CrashKind::kKill);
  }

  // Bypasses the History, and returns the written bytes.
  std::vector<uint8_t> WriteFirstBlock(Disk& disk) {
    std::vector<uint8_t> data(kBlockSize, 1);
    bool is_written = false;
    disk.Write(0, data, [&](const Status& status) { is_written = status.ok(); });
    EXPECT_TRUE(simulation_.RunUntil([&] { return is_written; }, 30s));
    return data;
  }

  // storage-0 and the machine of gateway-0 are lost. Returns whether gateway-0 reads the first
  // write once an operator has trusted the rebooted storage-1.
  bool ReadsFirstWriteAfterTrust(bool restores_image) {
    const std::vector<uint8_t> first_block = ReadFirstBlock(0);
    const StorageNode::Image image = GetStorage(1).SaveImage();
    if (restores_image) WriteFirstBlock(*GetGateway(0).ListDisks().front());
    GetGateway(0).PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    if (restores_image) GetStorage(1).RestoreImage(image);
    GetStorage(1).Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
    EXPECT_TRUE(ReadFirstBlock(0).empty());
    TrustServer(GetStorage(1)).IgnoreError();
    return !first_block.empty() && ReadFirstBlock(0) == first_block;
  }

  // gateway-0 and the only current replica are cut off, and an operator recovers the disk from the
  // other one. Returns whether gateway-1 then reads what gateway-0 has written after that recovery.
  bool KeepsWriteAfterWrongStopClaim() {
    GetStorage(1).Kill();
    EXPECT_TRUE(WriteDisk().ok());
    cluster_.SplitNetwork({&GetGateway(0), &GetStorage(0)});
    GetStorage(1).Start();
    simulation_.RunFor(10s);
    cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'", 5s).IgnoreError();
    EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'").status()),
                ::testing::HasSubstr("--gateway-stopped"));
    EXPECT_TRUE(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true").ok());
    const std::vector<uint8_t> data = WriteFirstBlock(*GetGateway(0).ListDisks().front());
    EXPECT_TRUE(ForceTakeover().ok());
    const std::vector<uint8_t> block = ReadFirstBlock(1);
    EXPECT_FALSE(block.empty());
    return block == data;
  }
};

TEST_F(WitnessLimitTest, PowerLossWithoutTheOwnerNeedsNoOperator) {
  EXPECT_TRUE(ReadsFirstWriteAfterTakeover(/*restores_images=*/false));
}

TEST_F(WitnessLimitTest, KnownBugTwoImagesServeWhileTheOwnerIsDown) {
  const bool has_old_data = ReadsFirstWriteAfterTakeover(/*restores_images=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_old_data), "has_old_data");
}

TEST_F(WitnessLimitTest, TwoImagesWaitForTheOwnerUnlessTheSiteHasLostPower) {
  EXPECT_FALSE(ReadsFirstWriteAfterTakeover(/*restores_images=*/true, /*reboots_metadata=*/false));
  GetGateway(0).Start();
  EXPECT_THAT(ReadFirstBlock(1), ::testing::IsEmpty());
}

TEST_F(WitnessLimitTest, TwoImagesWaitForAnOwnerThatHasJustPaused) {
  RestoreImagesBesideASilentOwner();
  simulation_.RunFor(5s);
  ForceTakeover().IgnoreError();
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

TEST_F(WitnessLimitTest, ImmediateTakeoverWaitsForAnOwnerThatHasJustPaused) {
  RestoreImagesBesideASilentOwner();
  ForceTakeover().IgnoreError();
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

// The leader ignores the release of an owner that is not the disk's previous one. With an attached
// snapshot, the gateway also keeps its session, and so sends no other report.
TEST_F(WitnessLimitTest, OwnerRevealsTwoImagesAfterItsSuccessorHasRestarted) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  RestoreImagesBesideASilentOwner();
  // A renewal of its lease would show the watermark to the replicas.
  network_.Partition({"gateway-0"}, {"storage-0", "storage-1"});
  ForceTakeover().IgnoreError();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(1s);
  GetGateway(0).GetProcess().Resume();
  ASSERT_EQ(GetGateway(1).ListDisks().size(), 1);
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

TEST_F(WitnessLimitTest, OwnerConfirmsRebootedReplicasAfterItsSuccessorHasRestarted) {
  ASSERT_OK(CreateSnapshot("first"));
  RebootReplicasBesideASilentOwner();
  ForceTakeover().IgnoreError();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(1s);
  GetGateway(0).GetProcess().Resume();
  ASSERT_OK(ReadDisk(/*gateway_index=*/1));
}

TEST_F(WitnessLimitTest, OwnerThatNeverSawItsGenerationConfirmsRebootedReplicas) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  GetGateway(1).Pause();
  network_.Isolate("gateway-1");
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1'", 1s).IgnoreError();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0' force: true").IgnoreError();
  ASSERT_TRUE(ReadFirstBlock(0).empty());
  network_.ResetConnections("gateway-1");
  network_.Heal();
  GetGateway(1).GetProcess().Resume();
  ASSERT_OK(ReadDisk());
}

// The parameter is the delay in milliseconds from a restart of the metadata servers to the
// resumption of the owner. Its first release may find no leader, and its heartbeat a new one.
class DeposedOwnerTest : public WitnessLimitTest, public ::testing::WithParamInterface<int> {
 protected:
  void ResumeDeposedOwnerDuringElection() {
    ForceTakeover().IgnoreError();
    StopMetadata();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(GetParam() * 1ms);
    GetGateway(0).GetProcess().Resume();
  }
};

INSTANTIATE_TEST_SUITE_P(Delays, DeposedOwnerTest, ::testing::Range(0, 3000, 75));

TEST_P(DeposedOwnerTest, RevealsTwoImages) {
  RestoreImagesBesideASilentOwner();
  ResumeDeposedOwnerDuringElection();
  ASSERT_EQ(GetGateway(1).ListDisks().size(), 1);
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

TEST_P(DeposedOwnerTest, ConfirmsRebootedReplicas) {
  RebootReplicasBesideASilentOwner();
  ResumeDeposedOwnerDuringElection();
  ASSERT_OK(ReadDisk(/*gateway_index=*/1));
}

TEST_F(WitnessLimitTest, TwoImagesWaitIfOneServerHasStartedSinceTheLeadersBoot) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000"));
  GetStorage(0).Kill();
  GetStorage(0).Start();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  RestoreImagesBesideASilentOwner();
  ForceTakeover().IgnoreError();
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

TEST_F(WitnessLimitTest, TwoImagesWaitIfTheLeaderHasHeardTheirServersSinceItsBoot) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  RestoreImagesBesideASilentOwner();
  ForceTakeover().IgnoreError();
  ASSERT_EQ(GetGateway(1).ListDisks().size(), 1);
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

// The parameter is the delay in milliseconds from the takeover to the start of storage-1.
class RegistrationDuringSealTest : public WitnessLimitTest,
                                   public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delays, RegistrationDuringSealTest, ::testing::Range(50, 3050, 100));

TEST_P(RegistrationDuringSealTest, TwoImagesWaitForTheOwner) {
  RestoreImagesBesideASilentOwner();
  GetStorage(1).PowerOff();
  simulation_.RunFor(1s);
  network_.SetLinkLatency(cluster_.FindLeader()->GetName(), "storage-0", 100ms);
  cluster_
      .CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", GetParam() * 1ms)
      .IgnoreError();
  GetStorage(1).Start();
  simulation_.RunFor(5s);
  ASSERT_EQ(GetGateway(1).ListDisks().size(), 1);
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

// The leader treats each gateway as one of 0.5.0.
class OldOwnerTest : public WitnessLimitTest {
 protected:
  OldOwnerTest()
      : WitnessLimitTest({.storage_count = 2, .cluster = {.max_feature_level = kFeatureLevelV05}}) {
  }
};

TEST_F(OldOwnerTest, KnownBugOwnerOfAnOlderReleaseConfirmsTwoImages) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  const std::vector<uint8_t> old_block = ReadFirstBlock(0);
  ASSERT_FALSE(old_block.empty());
  RestoreImagesBesideASilentOwner();
  network_.Partition({"gateway-0"}, {"storage-0", "storage-1"});
  ForceTakeover().IgnoreError();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(1s);
  ASSERT_TRUE(ReadFirstBlock(1).empty());
  GetGateway(0).GetProcess().Resume();
  simulation_.RunFor(5s);
  const bool has_old_data = ReadFirstBlock(1) == old_block;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_old_data), "has_old_data");
}

class RetiredSubstituteTest : public WitnessLimitTest {
 protected:
  RetiredSubstituteTest()
      : WitnessLimitTest({.storage_count = 4,
                          .cluster = {.default_copy_count = 3},
                          .storage = {.repair_batch_records = 1}},
                         /*slot_count=*/4) {}
};

// The entry of such a substitute has incarnation 0.
TEST_F(RetiredSubstituteTest, TwoImagesWaitForTheOwner) {
  const DiskRequest write{RequestKind::kWrite};
  const std::vector<StorageNode*> homes = ListReplicas("current");
  ASSERT_EQ(homes.size(), 3);
  homes[1]->Kill();
  homes[2]->Kill();
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", write));
  const std::vector<StorageNode*> substitutes = ListReplicas("syncing");
  ASSERT_EQ(substitutes.size(), 1);
  substitutes[0]->Kill();
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", write));
  homes[1]->Start();
  for (int step = 0; step < 1000 && ListReplicas("syncing").empty(); ++step)
    simulation_.RunFor(1ms);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", write));
  ASSERT_THAT(ListReplicas("offline"), ::testing::Contains(substitutes[0]));
  RestoreImagesBesideASilentOwner({homes[0], homes[1]}, write);
  ForceTakeover().IgnoreError();
  EXPECT_TRUE(ReadFirstBlock(1).empty());
}

TEST_F(WitnessLimitTest, StatusNamesTheMissingOwnerDuringEveryRetry) {
  GetGateway(0).PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  simulation_.RunFor(10s);
  for (int sample = 0; sample < 40; ++sample) {
    simulation_.RunFor(250ms);
    const std::string status = cluster_.CallAdmin("get_status").value().DebugString();
    ASSERT_THAT(status, ::testing::HasSubstr("the return of gateway-0 can end the wait"));
    ASSERT_THAT(status, ::testing::Not(::testing::HasSubstr("--accept-data-loss")));
  }
}

TEST_F(WitnessLimitTest, ReturnOfTheOwnerEndsTheWaitOfRebootedReplicas) {
  EXPECT_FALSE(ReadsFirstWriteAfterTakeover(/*restores_images=*/false, /*reboots_metadata=*/false));
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().DebugString(),
              ::testing::HasSubstr("the return of gateway-0 can end the wait"));
  GetGateway(0).PowerOff();
  GetGateway(0).Start();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(/*gateway_index=*/1));
}

TEST_F(WitnessLimitTest, TrustEndsTheWaitOfRebootedReplicas) {
  EXPECT_FALSE(ReadsFirstWriteAfterTakeover(/*restores_images=*/false, /*reboots_metadata=*/false));
  ASSERT_OK(cluster_.CallAdmin("trust_servers", "names: ['storage-0']"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(/*gateway_index=*/1));
}

TEST_F(WitnessLimitTest, TrustOfARebootedServerEndsTheWait) {
  EXPECT_TRUE(ReadsFirstWriteAfterTrust(/*restores_image=*/false));
}

TEST_F(WitnessLimitTest, KnownBugTrustedImageServesOldData) {
  const bool has_old_data = ReadsFirstWriteAfterTrust(/*restores_image=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_old_data), "has_old_data");
}

TEST_F(WitnessLimitTest, KnownBugRecoveryBesideARunningGatewayLosesItsWrite) {
  const bool keeps_write = KeepsWriteAfterWrongStopClaim();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_write), "keeps_write");
}

TEST_F(WitnessLimitTest, RecoveryAfterARebootNeedsNoOption) {
  EXPECT_TRUE(ReadsFirstWriteAfterRecovery(/*restores_image=*/false));
}

TEST_F(WitnessLimitTest, OtherGatewaysRevealAnUnrecordedGateway) {
  ASSERT_FALSE(ReadsFirstWriteAfterRecovery(/*restores_image=*/true, /*reboots_gateways=*/false));
  EXPECT_THAT(GetMessage(RunMetadataRecovery(cluster_, GetMetadata(0), {})),
              ::testing::HasSubstr("may be old images"));
}

TEST_F(WitnessLimitTest, NewGatewayGetsNoDiskBeforeTheOthersHaveItsTerm) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  GetGateway(1).Pause();
  SimulatedProcess process(simulation_, "new-gateway");
  Client& client = StartNewGateway(process, /*run_time=*/200ms);
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'new-gateway'", 1s).IgnoreError();
  EXPECT_EQ(client.FindDisk("disk"), nullptr);
  // The wait for a silent gateway has a timeout.
  EXPECT_TRUE(simulation_.RunUntil([&] { return client.FindDisk("disk") != nullptr; }, 3s));
  process.Crash(CrashKind::kKill);
}

TEST_F(WitnessLimitTest, NewGatewayIsNoSignOfOldImages) {
  EXPECT_TRUE(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'").ok());
  GetStorage(1).Kill();
  SimulatedProcess process(simulation_, "new-gateway");
  StartNewGateway(process);
  DestroyMetadata();
  RestartServersAndGateways();
  EXPECT_EQ(RunMetadataRecovery(cluster_, GetMetadata(0), {}), absl::OkStatus());
  process.Crash(CrashKind::kKill);
}

TEST_F(WitnessLimitTest, KnownBugRecoveryAwaitsNoUnrecordedGateway) {
  const bool has_old_data = ReadsFirstWriteAfterRecovery(/*restores_image=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_old_data), "has_old_data");
}

}  // namespace
}  // namespace petal
