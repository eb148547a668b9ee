#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

// The parameter is the number of storage servers.
class StateProofTest : public RecoveryScenario, public ::testing::WithParamInterface<size_t> {
 protected:
  explicit StateProofTest(size_t metadata_count = 3)
      : RecoveryScenario({.metadata_count = metadata_count, .storage_count = GetParam()}) {}

  // Cuts the power of every node, and starts all but `lost_nodes`.
  void CyclePower(const std::set<const SimulatedNode*>& lost_nodes) {
    for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
    if (image_) {
      cluster_.GetAgreementChecker().ForgetChosenValues();
      GetMetadata(0).RestoreImage(*image_);
    }
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (!lost_nodes.contains(node)) node->Start();
    }
    simulation_.RunFor(10s);
  }

  template <typename Node>
  void StopCleanly(Node& node) {
    bool has_stopped = false;
    node.GetServer()->RecordStop([&] { has_stopped = true; });
    EXPECT_TRUE(simulation_.RunUntil([&] { return has_stopped; }, 10s));
    node.Kill();
  }

  void StopAllServersCleanly() {
    GetGateway(0).Kill();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) StopCleanly(node);
    for (StorageNode& node : cluster_.GetStorageNodes()) StopCleanly(node);
  }

  // Only metadata-0, metadata-2 and storage-0 start again, and none knows the last changes.
  void LoseBypassAndCommand() {
    GetMetadata(2).Kill();
    simulation_.RunFor(2s);
    image_ = GetMetadata(0).SaveImage();
    GetStorage(0).Kill();
    ASSERT_OK(WriteDisk());
    ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000"));
    std::set<const SimulatedNode*> lost_nodes = {&GetMetadata(1)};
    for (size_t index = 1; index < GetParam(); ++index) lost_nodes.insert(&GetStorage(index));
    CyclePower(lost_nodes);
  }

  void RebootBesideDeadServers() {
    GetMetadata(2).PowerOff();
    GetMetadata(0).PowerOff();
    GetStorage(0).PowerOff();
    GetMetadata(0).Start();
  }

  // A copy of metadata-0 bypasses storage-0 on another machine, and fails with metadata-1 and
  // storage-1. The original then starts again, on a machine that has not rebooted.
  void ReturnFromAnotherMachine(bool reboots_gateway) {
    GetGateway(0).SetProvesExits(true);
    const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
    GetStorage(0).Kill();
    ASSERT_OK(WriteDisk());
    reboots_gateway ? GetGateway(0).PowerOff() : GetGateway(0).Kill();
    ReturnToFirstMachine(first_machine);
  }

  // Kills every member but metadata-1, and starts a copy of metadata-0 on another machine. Returns
  // the storage of the first machine.
  SimulatedPaxosStorage MoveToAnotherMachine() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (node.GetName() != "metadata-1") node.Kill();
    }
    SimulatedPaxosStorage first_machine = GetMetadata(0).GetStorage();
    GetMetadata(0).PowerOff();
    GetMetadata(0).Start();
    return first_machine;
  }

  void ReturnToFirstMachine(const SimulatedPaxosStorage& first_machine) {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
    cluster_.GetAgreementChecker().ForgetChosenValues();
    GetMetadata(0).GetStorage() = first_machine;
    RestartWithoutOneServerOfEachRole();
  }

  // Kills every process, and starts all but metadata-1 and storage-1.
  void RestartWithoutOneServerOfEachRole() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node->GetName() != "metadata-1" && node != &GetStorage(1)) node->Start();
    }
    simulation_.RunFor(10s);
  }

  // Creates the disk "other", whose owner is a library client in `command_`.
  std::shared_ptr<Disk> AttachToLibraryClient() {
    const auto& client = command_.Emplace<std::unique_ptr<Client>>(Client::Start(
        command_, command_.GetNetwork(),
        {.cluster = cluster_.GetConfig().cluster, .name = "bench-1", .instance_id = 1}));
    simulation_.RunFor(1s);
    EXPECT_TRUE(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 2097152").ok());
    EXPECT_TRUE(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'bench-1'").ok());
    simulation_.RunFor(2s);
    return client->FindDisk("other");
  }

  // The disk is detached while metadata-0 moves. Its copy attaches it, and bypasses storage-0.
  void AttachOnAnotherMachine(bool needs_trust, bool reboots_idle_gateway = true) {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    simulation_.RunFor(10s);
    const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
    if (needs_trust) GetStorage(0).Kill();
    simulation_.RunFor(3s);
    if (needs_trust) {
      ASSERT_OK(Trust("'metadata-0'"));
    }
    ASSERT_OK(ListDisks());
    GetStorage(0).Kill();
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(WriteDisk());
    GetGateway(0).PowerOff();
    if (reboots_idle_gateway) GetGateway(1).PowerOff();
    ReturnToFirstMachine(first_machine);
  }

  // The original of a trusted copy starts beside a gateway that was stopped while the copy ran.
  // Returns whether it answers commands.
  bool IsAnsweredBesideAnUninformedGateway() {
    GetGateway(1).SetProvesExits(true);
    GetGateway(1).Kill();
    AttachOnAnotherMachine(/*needs_trust=*/true, /*reboots_idle_gateway=*/false);
    return ListDisks().ok();
  }

  // gateway-1 has no disks, and registers with a copy of metadata-0 before its first command.
  // Its link is slow, and it is killed as soon as the trust has succeeded.
  void ExpectIdleGatewayToRefuteTheOriginal() {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    simulation_.RunFor(10s);
    GetGateway(1).SetProvesExits(true);
    const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
    GetStorage(0).Pause();
    simulation_.RunFor(5s);
    for (MetadataNode& node : cluster_.GetMetadataNodes())
      network_.SetLinkLatency(node.GetName(), "gateway-1", 50ms);
    ASSERT_OK(Trust("'metadata-0'"));
    GetGateway(1).Kill();
    for (MetadataNode& node : cluster_.GetMetadataNodes())
      network_.SetLinkLatency(node.GetName(), "gateway-1", 1ms);
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(WriteDisk());
    GetGateway(0).PowerOff();
    ReturnToFirstMachine(first_machine);
    EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
  }

  void ExpectOriginalOfATrustedCopyToWait() {
    ASSERT_NO_FATAL_FAILURE(AttachOnAnotherMachine(/*needs_trust=*/true));
    EXPECT_FALSE(ListDisks().ok());
    EXPECT_THAT(DescribeProblems(), HasSubstr("a gateway whose machine has not rebooted"));
    GetStorage(1).Start();
    simulation_.RunFor(5s);
    EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
  }

  void ExpectKilledProcessesToServe() {
    GetGateway(0).SetProvesExits(true);
    RestartWithoutOneServerOfEachRole();
    ASSERT_OK(ListDisks());
    ASSERT_OK(ReadDisk());
  }

  void ExpectNoWaitForALibraryClient() {
    ASSERT_NE(AttachToLibraryClient(), nullptr);
    command_.Crash(CrashKind::kKill);
    ExpectKilledProcessesToServe();
  }

  void ExpectStatusToNameAMissingOwner() {
    GetGateway(0).SetProvesExits(true);
    GetGateway(0).Kill();
    StopMetadata();
    GetStorage(1).Kill();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (node.GetName() != "metadata-1") node.Start();
    }
    simulation_.RunFor(10s);
    EXPECT_THAT(DescribeProblems(), HasSubstr("storage-1, or for gateway gateway-0, unless"));
    GetGateway(0).Start();
    ASSERT_OK(ListDisks());
  }

  Status ListDisks() { return cluster_.CallAdmin("list_disks", "", 5s).status(); }
  Status Trust(const std::string& names) {
    return cluster_.CallAdmin("trust_servers", "names: [" + names + "]", 5s).status();
  }
  std::string DescribeProblems() {
    const pb::AdminResponse response = cluster_.CallAdmin("get_status").value();
    return fmt::format("{}", fmt::join(response.status().problems(), "\n"));
  }

  std::optional<MetadataNode::Image> image_;
  SimulatedProcess command_{simulation_, "command"};
};

INSTANTIATE_TEST_SUITE_P(ServerCounts, StateProofTest, ::testing::Values(2, 4));

TEST_P(StateProofTest, OldImageWithoutAWitnessAnswersNothing) {
  ASSERT_NO_FATAL_FAILURE(LoseBypassAndCommand());
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(GetGateway(0).ListDisks(), ::testing::IsEmpty());
  EXPECT_THAT(DescribeProblems(),
              AllOf(HasSubstr("wait for metadata server metadata-1:7000, or for storage-1"),
                    HasSubstr("server trust metadata-0:7000 metadata-2:7000"),
                    Not(HasSubstr("disk recover"))));
}

TEST_P(StateProofTest, TrustOverridesNoWitnessAndRecoveryKeepsEveryWrite) {
  ASSERT_NO_FATAL_FAILURE(LoseBypassAndCommand());
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetMessage(Trust("'metadata-0', 'metadata-2'")), HasSubstr("metadata recover"));
  DestroyMetadata(GetMetadata(0).SaveImage());
  ASSERT_OK(RecoverAndStart());
  // With two servers, it is the only member of its write sets, and has rebooted.
  if (GetParam() == 2) {
    ASSERT_OK(TrustServer(GetStorage(1)));
  }
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, MemberThatHasRunOnAnotherMachineIsNotIntact) {
  ASSERT_NO_FATAL_FAILURE(ReturnFromAnotherMachine(/*reboots_gateway=*/true));
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(GetGateway(0).ListDisks(), ::testing::IsEmpty());
}

TEST_P(StateProofTest, RestartedOwnerRevealsAMemberThatHasRunOnAnotherMachine) {
  ASSERT_NO_FATAL_FAILURE(ReturnFromAnotherMachine(/*reboots_gateway=*/false));
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

TEST_P(StateProofTest, MembersThatReturnWithTheirLatestDataAreNoOldImages) {
  StopMetadata();
  std::vector<SimulatedPaxosStorage> first_machines;
  for (MetadataNode& node : cluster_.GetMetadataNodes())
    first_machines.push_back(node.GetStorage());
  CyclePower({});
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000"));
  StopMetadata();
  for (size_t index = 0; index < first_machines.size(); ++index) {
    first_machines[index].RestoreImage(GetMetadata(index).GetStorage().CopyImage());
    GetMetadata(index).GetStorage() = first_machines[index];
  }
  StartMetadata();
  ASSERT_OK(ListDisks());
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, StoresProveAStateThatWasRecoveredFromAnUnprovenOne) {
  CyclePower({&GetMetadata(1), &GetStorage(0)});
  DestroyMetadata(GetMetadata(0).SaveImage());
  GetStorage(0).Start();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  CyclePower({&GetMetadata(1), &GetMetadata(2)});
  ASSERT_OK(ListDisks());
}

TEST_P(StateProofTest, PowerLossWithoutOneMetadataServerNeedsNoOperator) {
  CyclePower({&GetMetadata(1)});
  ASSERT_OK(ListDisks());
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, AllMetadataServersProveTheStateWithoutAStorageServer) {
  CyclePower({&GetStorage(0)});
  ASSERT_OK(ListDisks());
}

TEST_P(StateProofTest, TrustNeedsEveryRestartedMemberAndCoversOneStart) {
  CyclePower({&GetMetadata(1), &GetStorage(0)});
  EXPECT_EQ(Trust("'metadata-9:7000'").code(), StatusCode::kNotFound);
  ASSERT_OK(Trust("'metadata-0'"));
  EXPECT_FALSE(ListDisks().ok());
  ASSERT_OK(Trust("'metadata-2:7000'"));
  ASSERT_OK(ListDisks());
  CyclePower({&GetMetadata(1), &GetStorage(0)});
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_FALSE(Trust("'metadata-1'").ok());
}

TEST_P(StateProofTest, KnownBugCommandsWaitAlthoughAMajorityRuns) {
  CyclePower({&GetMetadata(1), &GetStorage(0)});
  const bool is_answered = ListDisks().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
}

TEST_P(StateProofTest, KnownBugRestartedMemberWaitsForARebootedOwner) {
  GetGateway(0).PowerOff();
  RestartWithoutOneServerOfEachRole();
  const bool is_answered = ListDisks().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
  GetMetadata(1).Start();
  ASSERT_OK(cluster_.CallAdmin("list_disks"));
}

TEST_P(StateProofTest, KnownBugRolledBackDeviceDelaysTheProof) {
  const StorageNode::Image image = GetStorage(0).SaveImage();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(10s);
  GetStorage(0).PowerOff();
  GetStorage(0).RestoreImage(image);
  CyclePower({&GetMetadata(1)});
  const bool is_answered = ListDisks().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
  GetMetadata(1).Start();
  ASSERT_OK(cluster_.CallAdmin("list_disks"));
}

TEST_P(StateProofTest, RecoveryWithoutTheHostMemoryIsNoOldImage) {
  DestroyMetadata();
  SimulatedPaxosStorage daemon_storage = GetMetadata(0).GetStorage();
  GetMetadata(0).GetStorage().ClearHostMemory();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  daemon_storage.RestoreImage(GetMetadata(0).GetStorage().CopyImage());
  GetMetadata(0).GetStorage() = daemon_storage;
  GetMetadata(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ListDisks());
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, RunningOwnerIsAWitnessForItsDisk) {
  RebootBesideDeadServers();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
  // Of two servers, the dead one may have confirmed a command alone.
  EXPECT_EQ(ListDisks().ok(), GetParam() > 2);
}

TEST_P(StateProofTest, RestartedGatewayIsNoWitnessForTheNextLeader) {
  GetGateway(0).PowerOff();
  RebootBesideDeadServers();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  cluster_.FindLeader()->GetServer()->HandOver();
  simulation_.RunFor(10s);
  EXPECT_THAT(GetGateway(0).ListDisks(), ::testing::IsEmpty());
  GetStorage(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, RestartedStoreDoesNotReplaceTheMissingWitness) {
  GetStorage(1).PowerOff();
  RebootBesideDeadServers();
  GetStorage(1).Start();
  simulation_.RunFor(10s);
  cluster_.FindLeader()->GetServer()->HandOver();
  EXPECT_FALSE(ListDisks().ok());
}

TEST_P(StateProofTest, CommandNeedsASecondStorageServerOrEveryVoter) {
  GetMetadata(2).Kill();
  for (size_t index = 1; index < GetParam(); ++index) GetStorage(index).Kill();
  simulation_.RunFor(2s);
  EXPECT_EQ(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000", 5s).ok(),
            GetParam() == 2);
  GetMetadata(2).Start();
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000", 5s));
}

TEST_P(StateProofTest, KilledProcessesServeWithoutOneServerOfEachRole) {
  ExpectKilledProcessesToServe();
}

TEST_P(StateProofTest, KilledProcessesServeADetachedDiskWithoutAnIdleGateway) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  GetGateway(0).SetProvesExits(true);
  GetGateway(1).PowerOff();
  RestartWithoutOneServerOfEachRole();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'", 5s));
  ASSERT_OK(ReadDisk());
}

TEST_P(StateProofTest, KilledLibraryClientIsNotAwaited) { ExpectNoWaitForALibraryClient(); }

TEST_P(StateProofTest, StatusNamesAMissingOwner) { ExpectStatusToNameAMissingOwner(); }

class TwoServerProofTest : public StateProofTest {};

INSTANTIATE_TEST_SUITE_P(ServerCounts, TwoServerProofTest, ::testing::Values(2));

TEST_P(TwoServerProofTest, StoresRevealAProofOnAnotherMachine) {
  ASSERT_NO_FATAL_FAILURE(AttachOnAnotherMachine(/*needs_trust=*/false));
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

TEST_P(TwoServerProofTest, OriginalOfATrustedCopyWaitsForAWitness) {
  ExpectOriginalOfATrustedCopyToWait();
}

TEST_P(TwoServerProofTest, IdleGatewayRefutesTheOriginalOfATrustedCopy) {
  ExpectIdleGatewayToRefuteTheOriginal();
}

// The nodes have the same data as in KilledProcessesServeADetachedDiskWithoutAnIdleGateway.
TEST_P(TwoServerProofTest, KnownBugTrustOnAnotherMachineLeavesNoWitness) {
  const bool is_answered = IsAnsweredBesideAnUninformedGateway();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_answered), "is_answered");
}

TEST_P(TwoServerProofTest, KnownBugKilledProcessesWaitForAGatewayWithoutDisks) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  GetGateway(0).PowerOff();
  GetGateway(1).PowerOff();
  RestartWithoutOneServerOfEachRole();
  const bool is_answered = ListDisks().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
  GetMetadata(1).Start();
  ASSERT_OK(cluster_.CallAdmin("list_disks"));
}

TEST_P(TwoServerProofTest, SilentGatewayDoesNotPreventTheTrust) {
  MoveToAnotherMachine();
  GetStorage(0).Pause();
  simulation_.RunFor(5s);
  GetGateway(1).Pause();
  ASSERT_OK(Trust("'metadata-0'"));
  ASSERT_OK(ListDisks());
}

TEST_P(TwoServerProofTest, KnownBugHungDriveDelaysTheProof) {
  GetMetadata(2).PowerOff();
  GetMetadata(0).PowerOff();
  GetStorage(1).GetDrives()[0]->SetHung(true);
  GetMetadata(0).Start();
  simulation_.RunFor(20s);
  const bool is_answered = ListDisks().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
  GetStorage(1).GetDrives()[0]->SetHung(false);
  ASSERT_OK(cluster_.CallAdmin("list_disks"));
}

TEST_P(TwoServerProofTest, KnownBugLibraryClientWaitsBesideARebootedMember) {
  const std::vector<uint8_t> data(kBlockSize, 1);
  bool is_written = false;
  std::shared_ptr<Disk> disk = AttachToLibraryClient();
  ASSERT_NE(disk, nullptr);
  RebootBesideDeadServers();
  std::exchange(disk, nullptr)->Write(0, data, [&](const Status& status) {
    is_written = status.ok();
  });
  simulation_.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_written), "is_written");
  GetMetadata(2).Start();
  EXPECT_TRUE(simulation_.RunUntil([&] { return is_written; }, 30s));
  command_.Crash(CrashKind::kKill);
}

// The original would not wait for that client, and so would miss the bypass.
TEST_P(TwoServerProofTest, CopyOnAnotherMachineBypassesNoServerForALibraryClient) {
  const std::vector<uint8_t> data(4096, 1);
  bool is_written = false;
  std::shared_ptr<Disk> disk = AttachToLibraryClient();
  ASSERT_NE(disk, nullptr);
  MoveToAnotherMachine();
  GetStorage(0).Kill();
  std::exchange(disk, nullptr)->Write(0, data, [&](const Status& status) {
    is_written = status.ok();
  });
  ASSERT_OK(WriteDisk());
  EXPECT_FALSE(simulation_.RunUntil([&] { return is_written; }, 10s));
  GetStorage(0).Start();
  EXPECT_TRUE(simulation_.RunUntil([&] { return is_written; }, 30s));
  command_.Crash(CrashKind::kKill);
}

// No gateway has registered when metadata-0 moves.
class ProofWithoutGatewaysTest : public StateProofTest {
 protected:
  void SetUp() override {
    for (GatewayNode& node : cluster_.GetGatewayNodes()) node.PowerOff();
    simulation_.RunFor(10s);
    ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'disk' size_bytes: 2097152"));
    simulation_.RunFor(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(ServerCounts, ProofWithoutGatewaysTest, ::testing::Values(2));

TEST_P(ProofWithoutGatewaysTest, OriginalOfATrustedCopyWaitsForAWitness) {
  const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
  GetStorage(0).Kill();
  simulation_.RunFor(3s);
  ASSERT_OK(Trust("'metadata-0'"));
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(WriteDisk());
  GetGateway(0).PowerOff();
  ReturnToFirstMachine(first_machine);
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(DescribeProblems(), AllOf(HasSubstr("storage-1"), Not(HasSubstr("a gateway"))));
  GetStorage(1).Start();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

class SoleMemberProofTest : public StateProofTest {
 protected:
  SoleMemberProofTest() : StateProofTest(/*metadata_count=*/1) {}
};

INSTANTIATE_TEST_SUITE_P(ServerCounts, SoleMemberProofTest, ::testing::Values(3));

class SoleMemberOfTwoServersTest : public SoleMemberProofTest {};

INSTANTIATE_TEST_SUITE_P(ServerCounts, SoleMemberOfTwoServersTest, ::testing::Values(2));

TEST_P(SoleMemberOfTwoServersTest, KilledProcessesServeWithoutOneServer) {
  ExpectKilledProcessesToServe();
}

TEST_P(SoleMemberOfTwoServersTest, KilledLibraryClientIsNotAwaited) {
  ExpectNoWaitForALibraryClient();
}

TEST_P(SoleMemberOfTwoServersTest, StatusNamesAMissingOwner) { ExpectStatusToNameAMissingOwner(); }

TEST_P(SoleMemberOfTwoServersTest, OriginalOfATrustedCopyWaitsForAWitness) {
  ExpectOriginalOfATrustedCopyToWait();
}

TEST_P(SoleMemberOfTwoServersTest, IdleGatewayRefutesTheOriginalOfATrustedCopy) {
  ExpectIdleGatewayToRefuteTheOriginal();
}

TEST_P(SoleMemberOfTwoServersTest, KnownBugTrustOnAnotherMachineLeavesNoWitness) {
  const bool is_answered = IsAnsweredBesideAnUninformedGateway();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_answered), "is_answered");
}

// The original, storage-0 and the gateway have the same data after a plain crash, which so waits.
TEST_P(SoleMemberOfTwoServersTest, OriginalWaitsForARebootedOwnerAfterABypassByACopy) {
  ASSERT_NO_FATAL_FAILURE(ReturnFromAnotherMachine(/*reboots_gateway=*/true));
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(GetGateway(0).ListDisks(), ::testing::IsEmpty());
}

TEST_P(SoleMemberOfTwoServersTest, RestartedGatewayRegistersBeforeAnyStorageServer) {
  GetGateway(0).SetProvesExits(true);
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  GetMetadata(0).Start();
  GetGateway(0).Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 10s));
  GetStorage(0).Start();
  ASSERT_OK(ReadDisk());
}

TEST_P(SoleMemberOfTwoServersTest, StoreRefutesTheOriginalAfterTheGatewayHasRegistered) {
  GetGateway(0).SetProvesExits(true);
  GetGateway(0).Kill();
  const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
  ASSERT_OK(ForceTakeover());
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk(/*gateway_index=*/1));
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  cluster_.GetAgreementChecker().ForgetChosenValues();
  GetMetadata(0).GetStorage() = first_machine;
  GetMetadata(0).Start();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  GetStorage(0).Start();
  EXPECT_FALSE(ReadDisk().ok());
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

TEST_P(SoleMemberOfTwoServersTest, HostsOfRolledBackStoresProveAMatchedMember) {
  GetMetadata(0).Kill();
  const std::vector images = {GetStorage(0).SaveImage(), GetStorage(1).SaveImage()};
  ASSERT_OK(WriteDisk());
  GetGateway(0).PowerOff();
  for (size_t index = 0; index < images.size(); ++index) {
    GetStorage(index).Kill();
    GetStorage(index).RestoreImage(images[index]);
  }
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ListDisks());
  EXPECT_FALSE(ReadDisk().ok());
}

TEST_P(SoleMemberOfTwoServersTest, HostOfARolledBackStoreRevealsABypassByACopy) {
  const StorageNode::Image image = GetStorage(1).SaveImage();
  GetStorage(0).Kill();
  const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
  ASSERT_OK(WriteDisk());
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) gateway.PowerOff();
  GetStorage(1).Kill();
  GetStorage(1).RestoreImage(image);
  ReturnToFirstMachine(first_machine);
  GetStorage(1).Start();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

TEST_P(SoleMemberOfTwoServersTest, RolledBackStoreThatHadAForwardedViewIsNoWitness) {
  const StorageNode::Image image = GetStorage(1).SaveImage();
  cluster_.BlockMetadataLinks(GetStorage(1));
  network_.BlockTunnels(GetStorage(1).GetName());
  GetStorage(0).Kill();
  const SimulatedPaxosStorage first_machine = MoveToAnotherMachine();
  ASSERT_OK(WriteDisk());
  ASSERT_TRUE(HasReached("storage.forwarded_view"));
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) gateway.PowerOff();
  GetStorage(1).Kill();
  GetStorage(1).RestoreImage(image);
  network_.Heal();
  ReturnToFirstMachine(first_machine);
  GetStorage(1).Start();
  simulation_.RunFor(5s);
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(DescribeProblems(), HasSubstr("a device has returned with older data"));
}

TEST_P(SoleMemberProofTest, RebootedMemberWaitsForEveryStorageServer) {
  CyclePower({&GetStorage(0)});
  EXPECT_FALSE(ListDisks().ok());
  EXPECT_THAT(DescribeProblems(), HasSubstr("wait for storage-0."));
  GetStorage(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
}

TEST_P(SoleMemberProofTest, OrderlyShutdownServesWithoutOneStorageServer) {
  StopAllServersCleanly();
  CyclePower({&GetStorage(0), &GetStorage(1)});
  EXPECT_FALSE(ListDisks().ok());
  GetStorage(1).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ListDisks());
  ASSERT_OK(ReadDisk());
  ASSERT_OK(WriteDisk());
}

TEST_P(SoleMemberProofTest, ImageOfACleanStopIsRefutedWithoutOneStorageServer) {
  StopAllServersCleanly();
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  CyclePower({&GetStorage(0)});
  ASSERT_OK(WriteDisk());
  image_ = image;
  CyclePower({&GetStorage(1)});
  EXPECT_THAT(GetMessage(ListDisks()), HasSubstr("metadata recover"));
}

// An image of the stop would otherwise pass without that server.
TEST_P(SoleMemberProofTest, StartAfterACleanStopWaitsForASecondStorageServer) {
  StopAllServersCleanly();
  GetStorage(0).Start();
  for (int start_count = 0; start_count < 2; ++start_count) {
    GetMetadata(0).Kill();
    GetMetadata(0).Start();
    EXPECT_FALSE(ListDisks().ok());
  }
  GetStorage(1).Start();
  ASSERT_OK(ListDisks());
}

TEST_P(SoleMemberProofTest, KnownBugRunningOwnerWaitsForASecondStorageServer) {
  ASSERT_OK(cluster_.CallAdmin("set_disk", "name: 'disk' copy_count: 3"));
  simulation_.RunFor(30s);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetMetadata(0).Kill();
  GetStorage(1).Kill();
  GetStorage(2).Kill();
  GetMetadata(0).Start();
  const bool is_written = WriteDisk().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_written), "is_written");
  GetStorage(1).Start();
  ASSERT_OK(WriteDisk());
}

TEST_P(SoleMemberProofTest, DeviceThatWasReplacedBeforeThePowerLossIsNotAwaited) {
  GetStorage(1).Kill();
  GetStorage(0).Kill();
  GetStorage(0).Wipe();
  GetStorage(0).Start();
  simulation_.RunFor(2s);
  CyclePower({});
  ASSERT_OK(ListDisks());
}

TEST_P(SoleMemberProofTest, BlankDeviceDoesNotReplaceTheMissingWitness) {
  CyclePower({&GetStorage(0)});
  GetStorage(0).Wipe();
  GetStorage(0).Start();
  simulation_.RunFor(20s);
  EXPECT_FALSE(ListDisks().ok());
}

}  // namespace
}  // namespace petal
