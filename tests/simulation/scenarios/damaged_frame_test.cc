#include <gtest/gtest-spi.h>

#include <set>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The whole site loses power while its last writes are only in the intent logs.
class DamagedFrameTest : public MirrorScenarioWithServers<2> {
 protected:
  void SetUp() override {
    MirrorScenario::SetUp();
    WriteSeries();
    ASSERT_TRUE(HasReached("blockstore.frame_written"));
  }

  void WriteSeries() {
    for (int i = 0; i < 40; ++i) ASSERT_OK(RunRequest(kWriteFirstBlock));
  }

  // Writes the first block until a write has changed only the four blocks of its frame on each
  // drive.
  void WriteFrameAndLosePower() {
    for (int i = 0; frame_locations_[left_].size() != 4 || frame_locations_[right_].size() != 4;
         ++i) {
      ASSERT_LT(i, 20);
      std::map<const StorageNode*, DriveImage> images;
      for (const StorageNode* node : {left_, right_}) images[node] = node->SaveImage().front();
      ASSERT_OK(RunRequest(kWriteFirstBlock));
      simulation_.RunFor(3ms);
      for (auto& [node, image] : images) {
        frame_locations_[node].clear();
        for (const auto& [location, block] : node->GetDrives().front()->CopyImage()) {
          if (image[location] != block) frame_locations_[node].push_back(location);
        }
      }
    }
    CrashOwner();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
  }

  // The blocks 0 and 1 are the frame's first copy, and 3 and 2 its second.
  void DestroyFrameBlocks(const StorageNode& node, const std::set<size_t>& indexes) {
    for (const size_t index : indexes)
      node.GetDrives().front()->MakeUnreadable(frame_locations_[&node].at(index) * kBlockSize);
  }

  void StartAllButRight() {
    GetGateway(0).Start();
    left_->Start();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(10s);
  }

  std::map<const StorageNode*, std::vector<uint64_t>> frame_locations_;
};

TEST_F(DamagedFrameTest, UnreadableEndOfEveryRequestNeedsNoWitness) {
  ASSERT_NO_FATAL_FAILURE(WriteFrameAndLosePower());
  for (const StorageNode* node : {left_, right_}) DestroyFrameBlocks(*node, {1, 3});
  StartAllButRight();
  ASSERT_OK(ReadEachCopy());
  EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
}

TEST_F(DamagedFrameTest, LatePeerRestoresAFrameThatOneServerHasLostTwice) {
  ASSERT_NO_FATAL_FAILURE(WriteFrameAndLosePower());
  DestroyFrameBlocks(*left_, {0, 1, 2, 3});
  StartAllButRight();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("metadata.store_rolled_back"));
}

TEST_F(DamagedFrameTest, ReadWaitsIfEveryCopyOfAnAcknowledgedFrameIsLost) {
  ASSERT_NO_FATAL_FAILURE(WriteFrameAndLosePower());
  for (const StorageNode* node : {left_, right_}) DestroyFrameBlocks(*node, {0, 3});
  right_->Start();
  StartAllButRight();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 20s).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(DamagedFrameTest, KnownBugOtherBlocksWaitForALostFrame) {
  ASSERT_NO_FATAL_FAILURE(WriteFrameAndLosePower());
  for (const StorageNode* node : {left_, right_}) DestroyFrameBlocks(*node, {0, 3});
  right_->Start();
  StartAllButRight();
  const Status status = RunRequest({RequestKind::kRead, kBlockSize}, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_F(DamagedFrameTest, OnlyCopyWritesNoFrameUntilItsPeerIsCurrent) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  GetCoverageCounts().clear();
  WriteSeries();
  EXPECT_FALSE(HasReached("blockstore.frame_written"));
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  WriteSeries();
  GetCoverageCounts().clear();
  WriteSeries();
  // More than one server can write.
  EXPECT_GT(GetCoverageCounts()["blockstore.frame_written"], 45);
}

}  // namespace
}  // namespace petal
