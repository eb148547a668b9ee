// Writes and trims in a lower layer than an earlier change of their blocks.

#include <gtest/gtest-spi.h>

#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class LayerOrderTest : public StoreFixture {
 protected:
  // Layer 1 is a snapshot, and the trim of block 5 leaves no tombstone.
  void TrimHoleInLayer2() {
    GetStore().SetLayers(kSegment, {.head = 2, .snapshots = {1}});
    ASSERT_EQ(GetStore().Zero(kSegment, MakeStamp(2), {5, 6}), absl::OkStatus());
  }

  void DropChanges() {
    ReplicaProgress progress = GetStore().GetProgress(kSegment);
    progress.horizon = progress.last;
    GetStore().SetProgress(kSegment, progress);
  }
};

TEST_F(LayerOrderTest, WriteBelowATrimIsRefused) {
  host.GetOptions().checkpoint_interval_bytes = 0;
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  TrimHoleInLayer2();
  // The later rounds have the trim only in an image.
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Write(4, MakeBlocks(1, 2), /*layer=*/1).code(), StatusCode::kFailedPrecondition);
    EXPECT_EQ(ReadValue(5, /*layer=*/2), 0);
    ASSERT_EQ(WriteDurably(6, MakeBlocks(1), /*layer=*/1), absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
  EXPECT_EQ(WriteDurably(5, MakeBlocks(1), /*layer=*/2), absl::OkStatus());
}

TEST_F(LayerOrderTest, ChangeBelowACompactedRecordIsRefused) {
  GetStore().EnableIndexCompaction();
  ASSERT_EQ(WriteDurably(4, MakeBlocks(1), /*layer=*/1), absl::OkStatus());
  ASSERT_EQ(WriteDurably(5, MakeBlocks(2), /*layer=*/3), absl::OkStatus());
  GetStore().SetLayers(kSegment, {.head = 4});
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(Write(5, MakeBlocks(3), /*layer=*/2).code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(GetStore().Zero(kSegment, MakeStamp(2), {5, 6}).code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(ReadValue(5, /*layer=*/4), 2);
}

// After a recovery of the metadata, a new owner may continue in a lower layer.
TEST_F(LayerOrderTest, WriteOfALaterGenerationReplacesATrim) {
  TrimHoleInLayer2();
  ASSERT_EQ(GetStore().Write(kSegment, {{2, 1}, {}, /*layer=*/1}, 5, AsBytes(MakeBlocks(1))),
            absl::OkStatus());
  EXPECT_EQ(ReadValue(5, /*layer=*/2), 1);
}

TEST_F(LayerOrderTest, KnownBugWriteBelowAForgottenTrimBecomesVisible) {
  TrimHoleInLayer2();
  DropChanges();
  Write(5, MakeBlocks(1), /*layer=*/1).IgnoreError();
  const std::optional<uint64_t> value = ReadValue(5, /*layer=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 0), "value");
}

// The source's lost record stands for a record in layer 2, which the copy does not show.
TEST_F(LayerOrderTest, KnownBugWriteBelowACopiedLostRecordBecomesVisible) {
  GetStore().SetLayers(kSegment, {.head = 2});
  const BlockRecord lost = {5, 0, RecordKind::kLost};
  ASSERT_EQ(GetStore().Install(kSegment, {5, 6}, {}, {&lost, 1}, {}, /*log_change=*/false),
            absl::OkStatus());
  Write(5, MakeBlocks(1), /*layer=*/1).IgnoreError();
  const std::optional<uint64_t> value = ReadValue(5, /*layer=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, std::nullopt), "value");
}

}  // namespace
}  // namespace petal::blockstore
