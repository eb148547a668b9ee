// Nothing that a start from an old image does erases the evidence in host memory.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class HostCounterTest : public MirrorScenario {
 protected:
  using Images = std::pair<StorageNode::Image, StorageNode::Image>;

  HostCounterTest() : MirrorScenario({.storage_count = 2}) {}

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

}  // namespace
}  // namespace petal
