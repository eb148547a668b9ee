// A flatten beside a recovery of the parent, changes of owner and damage.

#include <array>

#include "simulation/cluster/backup_command.h"
#include "simulation/scenarios/clone_scenario.h"
#include "simulation/scenarios/frame_editor.h"

namespace petal {
namespace {

// The parent's first stripe was trimmed while right_ was away.
class FlattenAfterRecoveryTest : public CloneTest {
 protected:
  using Content = std::vector<uint8_t>;
  using CloneTest::CloneTest;

  Status PrepareImage() override {
    PETAL_RETURN_IF_ERROR(TakeOffline(*right_));
    return RunRequest({RequestKind::kWriteZeroes, 0, kStripeSize});
  }

  // Continues from right_, so that the first stripe has data again.
  void RecoverParent() {
    ASSERT_OK(Detach("clone"));
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    StorageNode& spare = *FindReplica("spare");
    for (StorageNode* node : {left_, &spare}) node->Kill();
    right_->Start();
    simulation_.RunFor(20s);
    ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' includes_clones: true"));
  }

  // Leaves a cancelled flatten whose position is beyond the first stripe.
  void FlattenFirstStripes() {
    CorruptBlock(*left_, /*write=*/1, 4 * kStripeSize);
    ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'clone'"));
    simulation_.RunFor(2s);
    ASSERT_OK(Detach("clone"));
    ASSERT_GT(ShowDisk().flatten().done_bytes(), kStripeSize);
    ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'clone' action: CANCEL"));
    ASSERT_OK(Attach("clone"));
  }

  // The History does not know the parent's content after the recovery.
  Content ReadFirstStripe(const std::string& name) {
    const auto disks = GetGateway(1).ListDisks();
    Content content(kStripeSize);
    std::optional<Status> result;
    (*std::ranges::find(disks, name, &Disk::GetName))->Read(0, content, [&](const Status& status) {
      result = status;
    });
    PETAL_CHECK(simulation_.RunUntil([&] { return result.has_value(); }, 30s) && result->ok());
    return content;
  }
};

TEST_F(FlattenAfterRecoveryTest, FlattenCopiesTheHolesThatItHadPassed) {
  ASSERT_NO_FATAL_FAILURE(FlattenFirstStripes());
  ASSERT_NO_FATAL_FAILURE(RecoverParent());
  ASSERT_OK(Attach("clone"));
  const Content expected = ReadFirstStripe("clone");
  ASSERT_NE(expected, Content(kStripeSize));
  ASSERT_OK(Flatten());
  EXPECT_TRUE(ReadFirstStripe("clone") == expected);
}

TEST_F(FlattenAfterRecoveryTest, FlattenKeepsWhatATombstoneShows) {
  for (const std::string name : {"written", "trimmed"}) {
    const RequestKind kind = name == "written" ? RequestKind::kWrite : RequestKind::kWriteZeroes;
    ASSERT_OK(Send({kind, 0, kStripeSize / 2}));
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'clone' snapshot: '" + name + "'"));
  }
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(RecoverParent());
  std::map<std::string, Content> expected;
  for (const std::string name : {"clone", "clone@written", "clone@trimmed"}) {
    ASSERT_OK(Attach(name));
    expected[name] = ReadFirstStripe(name);
  }
  ASSERT_OK(Flatten());
  for (const auto& [name, content] : expected)
    EXPECT_TRUE(ReadFirstStripe(name) == content) << name;
}

TEST_F(FlattenAfterRecoveryTest, IncrementHasWhatATombstoneShows) {
  ASSERT_OK(Send({RequestKind::kWrite, 0, kStripeSize}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'clone' snapshot: 'written'"));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, kBlockSize, kStripeSize}));
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(RecoverParent());
  ASSERT_OK(CreateAttachedSnapshot("recovered"));
  const Content expected = ReadFirstStripe("clone@recovered");
  ASSERT_NE(Content(expected.begin() + kBlockSize, expected.end()),
            Content(kStripeSize - kBlockSize));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'restored' parent: 'clone@written'"));
  BackupCommand command(simulation_, cluster_);
  command.StartExport("clone", "written", "recovered");
  ASSERT_OK(command.WaitForResult());
  command.StartImport("restored");
  ASSERT_OK(command.WaitForResult());
  ASSERT_OK(Attach("restored"));
  EXPECT_TRUE(ReadFirstStripe("restored") == expected);
}

class ParentRecoveryDuringUpgradeTest : public FlattenAfterRecoveryTest {
 protected:
  ParentRecoveryDuringUpgradeTest()
      : FlattenAfterRecoveryTest(
            {.storage_count = 6, .cluster = {.max_feature_level = kFeatureLevelV06}}) {}
};

TEST_F(ParentRecoveryDuringUpgradeTest, FlattenIsRefusedUntilTheUpgradeAndThenStartsAgain) {
  ASSERT_NO_FATAL_FAILURE(FlattenFirstStripes());
  StorageNode& spare = *FindReplica("spare");
  ASSERT_NO_FATAL_FAILURE(RecoverParent());
  ASSERT_OK(Attach("clone"));
  const Content expected = ReadFirstStripe("clone");
  ASSERT_NE(expected, Content(kStripeSize));
  EXPECT_EQ(Flatten().code(), StatusCode::kFailedPrecondition);
  ASSERT_TRUE(ReadFirstStripe("clone") == expected);

  for (StorageNode* node : {left_, &spare}) node->Wipe();
  for (SimulatedNode* node : cluster_.ListNodes()) {
    node->Kill();
    node->SetMaxFeatureLevel(kMaxFeatureLevel);
    node->Start();
    simulation_.RunFor(5s);
  }
  ASSERT_EQ(cluster_.CallAdmin("get_status")->status().feature_level(), kMaxFeatureLevel);
  ASSERT_OK(Flatten());
  EXPECT_TRUE(ReadFirstStripe("clone") == expected);
}

class FlattenDuringUpgradeTest : public CloneTest {
 protected:
  FlattenDuringUpgradeTest()
      : CloneTest({.storage_count = 6, .cluster = {.max_feature_level = kFeatureLevelV06}}) {}
};

TEST_F(FlattenDuringUpgradeTest, SpareGetsNoFill) {
  // The spare of an empty segment would become current.
  ASSERT_OK(Send({RequestKind::kWrite, kStripeSize - kBlockSize, 2 * kBlockSize}));
  homes_[0]->Kill();
  ASSERT_OK(ChangeBlocks(0));
  StartFlatten();
  simulation_.RunFor(5s);
  EXPECT_FALSE(HasReached("client.fill"));
  ASSERT_OK(ChangeBlocks(1));
  homes_[0]->Start();
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(ReadWithoutEachServer());
}

class FlattenTest : public CloneTest {
 protected:
  // Starts the flatten of "large", which both gateways share.
  void StartFlattenOfSharedClone() {
    constexpr uint64_t kSize = 64 * kMiB;
    ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
    for (uint64_t offset = kDiskSize; offset < kSize; offset += kStripeSize)
      ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
    ASSERT_OK(CreateClone("disk@large", "large"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0' shared: true"));
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      for (const GatewayNode& gateway : cluster_.GetGatewayNodes())
        network_.SetLinkLatency(gateway.GetName(), node.GetName(), 3ms);
    }
    StartFlatten("large");
  }

  void ReadUntilTheFlattenEnds(size_t gateway_index) {
    if (command_.GetTaskCount() == 0) return;
    GetGateway(gateway_index)
        .SubmitRequest("large", kReadFirstBlock, [this, gateway_index](const Status& status) {
          if (!status.ok()) return;
          ++read_counts_[gateway_index];
          ReadUntilTheFlattenEnds(gateway_index);
        });
  }

  std::array<size_t, 2> read_counts_{};
};

TEST_F(FlattenTest, SharedDiskKeepsThePositionOfEachOwner) {
  ASSERT_NO_FATAL_FAILURE(StartFlattenOfSharedClone());
  for (size_t round = 0; round < 100 && command_.GetTaskCount() != 0; ++round) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(round % 2), "large", kReadFirstBlock));
    simulation_.RunFor(50ms);
  }
  ASSERT_OK(flatten_result_);
}

TEST_F(FlattenTest, SharedDiskAdvancesWhileBothGatewaysReadWithoutAPause) {
  ASSERT_NO_FATAL_FAILURE(StartFlattenOfSharedClone());
  for (const size_t gateway_index : {0, 1}) ReadUntilTheFlattenEnds(gateway_index);
  ASSERT_OK(WaitForFlatten());
  EXPECT_THAT(read_counts_, testing::Each(testing::Gt(3)));
}

// The parameter is the disk on which both gateways have requests.
class BusySharedDiskTest : public CloneTest, public testing::WithParamInterface<const char*> {
 protected:
  void ReadUntilStopped(size_t gateway_index) {
    if (is_stopped_) return;
    GetGateway(gateway_index)
        .SubmitRequest(GetParam(), kReadFirstBlock, [this, gateway_index](const Status& status) {
          if (!status.ok()) return;
          ++read_counts_[gateway_index];
          ReadUntilStopped(gateway_index);
        });
  }

  bool is_stopped_ = false;
  std::array<size_t, 2> read_counts_{};
};

INSTANTIATE_TEST_SUITE_P(Disks, BusySharedDiskTest, testing::Values("disk", "clone"));

TEST_P(BusySharedDiskTest, SnapshotsSucceedAndBothGatewaysContinue) {
  for (const GatewayNode& gateway : cluster_.GetGatewayNodes()) {
    ASSERT_OK(cluster_.CallAdmin("attach_disk", fmt::format("name: '{}' gateway: '{}' shared: true",
                                                            GetParam(), gateway.GetName())));
  }
  // The release is then requested before the segments are handed over.
  for (const StorageNode& server : cluster_.GetStorageNodes()) {
    for (const MetadataNode& node : cluster_.GetMetadataNodes())
      network_.SetLinkLatency(server.GetName(), node.GetName(), 10ms);
  }
  for (const size_t gateway_index : {0, 1}) ReadUntilStopped(gateway_index);
  simulation_.RunFor(1s);
  for (int index = 0; index < 10; ++index) {
    read_counts_ = {};
    EXPECT_TRUE(cluster_
                    .CallAdmin("create_snapshot",
                               fmt::format("disk: '{}' snapshot: 's{}'", GetParam(), index), 1s)
                    .ok())
        << "snapshot " << index;
    simulation_.RunFor(500ms);
    EXPECT_THAT(read_counts_, testing::Each(testing::Gt(0)));
  }
  is_stopped_ = true;
  simulation_.RunFor(1s);
}

// A successor of the gateway has such a fill if its view predates the end of the flatten.
TEST_F(FlattenTest, FillBehindATrimIsDroppedAfterTheUnlink) {
  // The clone then needs no data of its parent.
  ASSERT_OK(Send({RequestKind::kWrite, 0, kDiskSize}));
  network_.GetOptions().window_size = 2 * kDiskSize;
  for (const StorageNode* node : {left_, right_})
    network_.SetLinkLatency(node->GetName(), "gateway-1", 5ms);
  GetCoverageCounts().clear();
  StartFlatten();
  // The first two reads list the extents of the segments.
  ASSERT_TRUE(
      simulation_.RunUntil([] { return GetCoverageCounts()["client.parent_read"] > 2; }, 1s));
  simulation_.RunFor(4ms);
  // The trim waits for the parent's extents, and the first fill for the trim.
  for (StorageNode* node : {left_, right_}) node->Pause();
  GetGateway(1).SubmitRequest("clone", {RequestKind::kWriteZeroes, 0, kStripeSize});
  const Generation generation = homes_[0]->GetStores().front()->GetProgress({2, 0}).last.generation;
  EditFrames(network_, FrameType::kRequest, [=](const std::string& host, std::string& frame) {
    pb::Request request;
    if (host != "gateway-1" || !ParseMessage(GetFrameBody(frame), request) ||
        !request.has_gateway_heartbeat()) {
      return;
    }
    request.Clear();
    pb::OwnerRequest& step = *request.mutable_owner_request();
    step.set_disk(2);
    step.set_generation(generation);
    step.set_flatten_block(kDiskSize / kBlockSize);
    for (const auto action : {pb::OwnerRequest::ADVANCE_FLATTEN, pb::OwnerRequest::UNLINK_PARENT}) {
      step.set_action(action);
      const FrameHeader header{static_cast<uint32_t>(request.ByteSizeLong()), FrameType::kRequest};
      frame += AsStringView(GetStructBytes(header));
      request.AppendToString(&frame);
    }
  });
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(ReadExports());
  EXPECT_TRUE(HasReached("client.fill_after_unlink"));
}

TEST_F(FlattenTest, FillThatWaitsForADamagedBlockReleasesItsStripe) {
  ASSERT_OK(CreateAttachedSnapshot("empty"));
  ASSERT_OK(Send(kWriteFirstBlock));
  const RequestId write = cluster_.GetHistory().GetRequestCount();
  ASSERT_OK(Send({RequestKind::kWrite, kBlockSize}));
  homes_[0]->Kill();
  ASSERT_OK(Send({RequestKind::kWrite, kBlockSize}));
  CorruptFirstBlock(*homes_[1], write);
  StartFlatten();
  for (int round = 0; round < 20; ++round) {
    simulation_.RunFor(170ms);
    ASSERT_OK(Send({RequestKind::kRead, kBlockSize}, "clone", 1s));
  }
  EXPECT_EQ(ShowDisk().parent(), "disk@image");
  homes_[0]->Start();
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(ReadWithoutEachServer());
}

}  // namespace
}  // namespace petal
