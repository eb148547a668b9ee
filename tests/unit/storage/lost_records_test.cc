#include "storage/repair/lost_records.h"

#include <gtest/gtest.h>

#include "blockstore/version_bound.h"

namespace petal {
namespace {

// The target has lost block 0, and its change log starts at (3, 90). The witness left at (3, 10).
class LostRecordsTest : public testing::Test {
 protected:
  enum class Outcome { kData, kHole, kUnproven, kLost };

  static constexpr BlockRange kBlocks = {0, 1};
  static constexpr BlockRecord kData = {0, 1, RecordKind::kData, 77};

  void SetVersionBound(Version version) {
    target_.records.records = {{0, 0, RecordKind::kLost, EncodeVersionBound(version)}};
  }

  // Makes the witness rejoin at the target's last version.
  void SkipWrites(Version base, Gap::Content content = Gap::Content::kUnknown) {
    witness_.progress = {.last = target_.progress.last,
                         .run_start = target_.progress.last,
                         .gap = Gap{.base = base, .watermark = base, .content = content}};
  }

  Outcome Resolve(UnprovenContent unproven_content = UnprovenContent::kReject) {
    const ResolvedRecords result = ResolveLostRecords(target_, witness_, config_, unproven_content);
    target_.records.records = result.records;
    if (result.records.empty()) return Outcome::kHole;
    if (result.records.front().kind == RecordKind::kLost)
      return result.unproven.empty() ? Outcome::kLost : Outcome::kUnproven;
    EXPECT_EQ(result.records, (std::vector<BlockRecord>{{0, 1, RecordKind::kDamaged, 77}}));
    return Outcome::kData;
  }

  SegmentConfig config_ = {.generation = 3, .base = {2, 5}};
  RecordBatch target_ = {
      .ranges = {kBlocks},
      .progress = {.last = {3, 100}, .acknowledged = {3, 99}, .horizon = {3, 90}},
      .layers = {.head = 1}};
  RecordBatch witness_ = {.ranges = {kBlocks},
                          .progress = {.last = {3, 10}},
                          .layers = {.head = 1},
                          .records = {.records = {kData}}};
};

TEST_F(LostRecordsTest, WitnessMustReachTheVersionBound) {
  SetVersionBound({3, 11});
  EXPECT_EQ(Resolve(), Outcome::kUnproven);
  EXPECT_EQ(Resolve(UnprovenContent::kAccept), Outcome::kData);
  SetVersionBound({3, 10});
  EXPECT_EQ(Resolve(), Outcome::kData);
}

TEST_F(LostRecordsTest, AcknowledgedWriteShowsThatTheWitnessIsOutdated) {
  SetVersionBound({3, 100});
  target_.changes = {{{3, 100}, kBlocks, 1}};
  EXPECT_EQ(Resolve(), Outcome::kUnproven);
  target_.progress.acknowledged = {3, 100};
  EXPECT_EQ(Resolve(UnprovenContent::kAccept), Outcome::kLost);
}

TEST_F(LostRecordsTest, AbandonedWriteOfTheWitnessIsNotRestored) {
  SetVersionBound({2, 1});
  witness_.progress.last = {2, 6};
  witness_.changes = {{{2, 6}, kBlocks, 1}};
  EXPECT_EQ(Resolve(), Outcome::kUnproven);
  SkipWrites({2, 6});
  witness_.changes.clear();
  witness_.progress.horizon = {3, 100};
  EXPECT_EQ(Resolve(), Outcome::kUnproven);
}

TEST_F(LostRecordsTest, HoleIsTreatedLikeData) {
  SetVersionBound({3, 50});
  witness_.records = {};
  SkipWrites({3, 0});
  EXPECT_EQ(Resolve(), Outcome::kUnproven);
  SetVersionBound({2, 1});
  EXPECT_EQ(Resolve(), Outcome::kHole);
}

TEST_F(LostRecordsTest, NewReplicaSuppliesNoHoleAndTakesTheLostRecord) {
  SetVersionBound({3, 1});
  witness_.records = {};
  for (const Version base : {Version(), Version{3, 0}}) {
    SkipWrites(base, Gap::Content::kOnlyRun);
    EXPECT_EQ(Resolve(), Outcome::kLost);
  }
}

TEST_F(LostRecordsTest, SpareWithoutARecordLowersTheVersionBound) {
  const RecordBatch peer = witness_;
  SetVersionBound({3, 50});
  SkipWrites(Version(), Gap::Content::kOnlyRun);
  witness_.records = {};
  witness_.progress.run_start = {3, 10};
  witness_.progress.horizon = {3, 90};
  EXPECT_EQ(Resolve(), Outcome::kLost);
  witness_ = peer;
  EXPECT_EQ(Resolve(), Outcome::kData);
}

TEST_F(LostRecordsTest, SpareWithATombstoneRestoresAHole) {
  SetVersionBound({3, 50});
  SkipWrites(Version(), Gap::Content::kOnlyRun);
  witness_.records = {};
  witness_.zero_runs = {{kBlocks, 1}};
  witness_.progress.run_start = {3, 10};
  witness_.progress.horizon = {3, 90};
  EXPECT_EQ(Resolve(), Outcome::kHole);
}

TEST_F(LostRecordsTest, UniformPartEndsAtEachDifferenceOfTheInput) {
  witness_.ranges = {{0, 95}};
  witness_.records.records = {{10, 1, RecordKind::kData, 77}};
  witness_.zero_runs = {{{20, 25}, 1}};
  witness_.changes = {{{3, 5}, {30, 35}, 1}};
  witness_.progress.gap = Gap{.copy_cursor = 45, .delta_cursor = 40};
  target_.changes = {{{3, 95}, {50, 55}, 1}};
  target_.progress.gap = Gap{.copy_cursor = 65, .delta_cursor = 60};
  std::vector<uint64_t> ends;
  for (uint64_t block = 0; block < 100; ends.push_back(block))
    block = FindUniformEnd(target_, witness_, {block, 100});
  EXPECT_EQ(ends, (std::vector<uint64_t>{10, 11, 20, 25, 30, 35, 40, 45, 50, 55, 60, 65, 95, 100}));
}

}  // namespace
}  // namespace petal
