// Expected failures. Each test fails once its bug is fixed; journal/ describes the causes.

#include <gtest/gtest-spi.h>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

void ExpectKnownTimeout(const Status& status) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

class MirrorBugTest : public MirrorScenario {
 protected:
  explicit MirrorBugTest(size_t storage_count = 3)
      : MirrorScenario({.storage_count = storage_count}) {}

  // Calls `on_frame` with the body of each frame of `type` that any node sends from now on.
  void ObserveFrames(FrameType type, std::function<void(ByteSpan)> on_frame) {
    network_.GetOptions().filter_output = [type, on_frame = std::move(on_frame)](
                                              const std::string&, std::string& bytes) {
      if (bytes.size() < sizeof(FrameHeader)) return std::string();
      const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
      const ByteSpan body = AsBytes(bytes).subspan(sizeof(header));
      if (body.size() < header.body_size) return std::string();
      if (header.type == type) on_frame(body);
      return std::exchange(bytes, {});
    };
  }
};

template <size_t kStorageCount>
class LostMajorityTest : public MirrorBugTest {
 protected:
  LostMajorityTest() : MirrorBugTest(kStorageCount) {}

  // `node` announces its stop, but keeps running. The followers fail when the leader contacts the
  // survivor.
  void LoseMajorityDuringBypass(StorageNode& node) {
    ObserveFrames(FrameType::kRequest, [](ByteSpan body) {
      pb::Request request;
      if (ParseMessage(body, request) && request.has_seal()) MarkCovered("test.seal_sent");
    });
    node.GetServer()->HandOver([] {});
    ASSERT_TRUE(simulation_.RunUntil(
        [] { return HasReached("test.seal_sent") || HasReached("metadata.survivor_pinged"); },
        10s));
    for (MetadataNode& member : cluster_.GetMetadataNodes()) {
      if (&member != cluster_.FindLeader()) member.Kill();
    }
    simulation_.RunFor(1s);
  }

  void RestoreMajority() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    ASSERT_OK(ReadDisk());
  }
};

using LostMajorityWithTwoServersTest = LostMajorityTest<2>;
using LostMajorityWithFourServersTest = LostMajorityTest<4>;

TEST_F(LostMajorityWithTwoServersTest, SegmentServesAfterAnUnfinishedBypass) {
  ASSERT_NO_FATAL_FAILURE(LoseMajorityDuringBypass(*right_));
  ASSERT_OK(WriteDisk());
  RestoreMajority();
}

TEST_F(LostMajorityWithFourServersTest, KnownBugSealedSegmentWaitsForTheMetadataMajority) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_NO_FATAL_FAILURE(LoseMajorityDuringBypass(*FindReplica("spare")));
  ExpectKnownTimeout(WriteDisk());
  RestoreMajority();
}

class GatewayWithoutLeaderTest : public MirrorScenario {
 protected:
  GatewayWithoutLeaderTest() : MirrorScenario({.storage_count = 3}) {}

  // Neither gateway-0 nor `left_` reaches a metadata server when `right_` falls silent.
  Status WriteAfterFailure() {
    cluster_.BlockMetadataLinks(GetGateway(0));
    cluster_.BlockMetadataLinks(*left_);
    right_->Pause();
    return RunRequest(kWriteFirstBlock, 15s);
  }
};

TEST_F(GatewayWithoutLeaderTest, FailoverCompletesDuringTheMetadataPartition) {
  ASSERT_OK(WriteAfterFailure());
  ASSERT_OK(ReadDisk());
}

class TwoServersDuringUpgradeTest : public MirrorScenario {
 protected:
  TwoServersDuringUpgradeTest()
      : MirrorScenario({.storage_count = 2, .cluster = {.max_feature_level = kMinFeatureLevel}}) {}
};

TEST_F(TwoServersDuringUpgradeTest, WriteBypassesAHungDrive) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(330ms);
    ASSERT_OK(RunRequest(kWriteFirstBlock, 20ms));
  }
  right_->GetDrives().front()->SetHung(false);
  ASSERT_OK(WriteDisk());
}

TEST_F(TwoServersDuringUpgradeTest, RecoveredDriveCountsWithoutALeader) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  right_->GetDrives().front()->SetHung(false);
  simulation_.RunFor(200ms);
  ASSERT_EQ(RunRequest(kWriteFirstBlock, 10s).code(), StatusCode::kDeadlineExceeded);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(TwoServersDuringUpgradeTest, KnownBugWriteWaitsForAHungDriveWithoutALeader) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  simulation_.RunFor(1s);
  ExpectKnownTimeout(RunRequest(kWriteFirstBlock, 30s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(WriteDisk());
}

using SharedDiskRecoveryBugTest = RecoveryScenario;

TEST_F(SharedDiskRecoveryBugTest, KnownBugMetadataRecoveryAbortsAStoredWrite) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(WriteDisk());
  StorageNode& replica = *ListReplicas("current").front();
  DestroyMetadata(cluster_.FindLeader()->SaveImage());
  // Only the other replica stores the write before the recovery fences both.
  replica.Kill();
  const auto result = std::make_shared<Status>(absl::DeadlineExceededError("no answer"));
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite},
                              [result](const Status& status) { *result = status; });
  simulation_.RunFor(100ms);
  replica.Start();
  // The recovery needs gateway-0, as a witness of the restarted server.
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
  // The recovered disk has no owner, and gateway-1 acquires it first.
  GetGateway(0).Pause();
  StartMetadata();
  ASSERT_OK(ReadDisk(1));
  GetGateway(0).Start();
  ASSERT_OK(ReadDisk());
  ASSERT_FALSE(HasReached("client.unresolved_write"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(*result, absl::OkStatus()), "another gateway took over");
}

}  // namespace
}  // namespace petal
