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

  Status ListDisks() { return cluster_.CallAdmin("list_disks", "", 5s).status(); }
  Status Trust(const std::string& names) {
    return cluster_.CallAdmin("trust_servers", "names: [" + names + "]", 5s).status();
  }
  std::string DescribeProblems() {
    const pb::AdminResponse response = cluster_.CallAdmin("get_status").value();
    return fmt::format("{}", fmt::join(response.status().problems(), "\n"));
  }

  std::optional<MetadataNode::Image> image_;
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

class SoleMemberProofTest : public StateProofTest {
 protected:
  SoleMemberProofTest() : StateProofTest(/*metadata_count=*/1) {}
};

INSTANTIATE_TEST_SUITE_P(ServerCounts, SoleMemberProofTest, ::testing::Values(3));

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
