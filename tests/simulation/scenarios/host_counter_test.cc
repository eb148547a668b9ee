// Nothing that a start from an old image does erases the evidence in host memory.

#include <gmock/gmock.h>

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class HostCounterTest : public MirrorScenario {
 protected:
  using Images = std::pair<StorageNode::Image, StorageNode::Image>;

  explicit HostCounterTest(const ClusterConfig& config = {.storage_count = 2})
      : MirrorScenario(config) {}

  Images SaveImages() { return {left_->SaveImage(), right_->SaveImage()}; }

  // The machines do not reboot.
  void RestartFromImages(const Images& images) {
    for (StorageNode* node : {left_, right_}) node->Kill();
    left_->RestoreImage(images.first);
    right_->RestoreImage(images.second);
    for (StorageNode* node : {left_, right_}) node->Start();
    simulation_.RunFor(1s);
  }

  void StopMetadataServers() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  }

  void StartAllNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    simulation_.RunFor(10s);
  }

  void WriteRepeatedly() {
    for (int count = 0; count < 20; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
  }
};

TEST_F(HostCounterTest, StartFromOneImageDoesNotHideANewerImage) {
  StopMetadataServers();
  const Images older_images = SaveImages();
  WriteRepeatedly();
  const Images newer_images = SaveImages();
  WriteRepeatedly();
  CrashOwner();
  RestartFromImages(older_images);
  RestartFromImages(newer_images);
  StartAllNodes();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(HostCounterTest, LatestDataIsProvenAfterAStartFromAnImage) {
  StopMetadataServers();
  const Images old_images = SaveImages();
  WriteRepeatedly();
  CrashOwner();
  simulation_.RunFor(1s);
  for (StorageNode* node : {left_, right_}) node->Kill();
  const Images latest_images = SaveImages();
  RestartFromImages(old_images);
  RestartFromImages(latest_images);
  left_->Kill();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
}

TEST_F(HostCounterTest, RegisteredImageDoesNotHideANewerImageFromARecovery) {
  StopMetadataServers();
  const Images older_images = SaveImages();
  for (int count = 0; count < 10; ++count) WriteRepeatedly();
  const Images newer_images = SaveImages();
  WriteRepeatedly();
  CrashOwner();
  RestartFromImages(older_images);
  StartAllNodes();
  StopMetadataServers();
  RestartFromImages(newer_images);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Wipe();
  MetadataNode& member = cluster_.GetMetadataNodes()[0];
  EXPECT_THAT(GetMessage(RunMetadataRecovery(cluster_, member, {})),
              testing::HasSubstr("older data than it acknowledged"));
}

// Each step of a collection is a commit.
class BackgroundCommitTest : public HostCounterTest {
 protected:
  BackgroundCommitTest()
      : HostCounterTest(
            {.storage_count = 2,
             .block_store = {.collection_slice_size = 1, .collection_interval = 200ms}}) {}
};

TEST_F(BackgroundCommitTest, SlowStartDoesNotRaiseTheCounterOfAnImage) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 8388608 slot_count: 32"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-0'"));
  const DiskRequest write{RequestKind::kWrite, 0, 8 * kMiB};
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "other", write));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'other' snapshot: 'old'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "other", write));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'other' gateway: 'gateway-0'"));
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'other' snapshot: 'old'"));
  simulation_.RunFor(100ms);
  StopMetadataServers();
  const Images images = SaveImages();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  CrashOwner();
  for (StorageNode* node : {left_, right_}) {
    node->Kill();
    node->RestoreImage(node == left_ ? images.first : images.second);
    // The server starts only once this second drive has opened.
    node->AddDrive(64 * kMiB);
    node->GetDrives().back()->SetHung(true);
    node->Start();
  }
  simulation_.RunFor(10s);
  for (StorageNode* node : {left_, right_}) node->GetDrives().back()->SetHung(false);
  StartAllNodes();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace petal
