// Seeded tests that a store keeps exactly the data which its unacknowledged writes have replaced.

#include <gtest/gtest.h>

#include <map>

#include "base/coverage.h"
#include "blockstore/device_format.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {
namespace {

constexpr uint32_t kSegmentCount = 3;
constexpr uint64_t kBlockLimit = 250;

class ReplacingWorkload {
 public:
  explicit ReplacingWorkload(uint64_t seed)
      : host_(seed, kMinDeviceSize), random_(host_.GetSimulation().GetRandom()) {
    host_.GetOptions() = {
        .log_block_count = random_.DrawOneOf<uint64_t>({0, 0, 2}),
        .max_batch_bytes = random_.DrawOneOf<uint64_t>({1, 16 * kMiB}),
        .checkpoint_interval_bytes = random_.DrawOneOf<uint64_t>({0, 4 * kKiB, 32 * kMiB}),
        .image_record_bytes = random_.DrawOneOf<uint64_t>({1, 2 * kKiB}),
        .max_leaf_bytes = random_.DrawOneOf<uint64_t>({64, 200, kBlockSize}),
        .idle_time = 80us,
        .discard_delay = 1ms};
    host_.GetDrive().SetDiscardSupport(true);
    EXPECT_EQ(host_.Format(), absl::OkStatus());
  }

  void RunRound() {
    BlockStore& store = host_.GetStore();
    store.EnableReplacedBlocks();
    store.EnableDefragmentation();
    if (is_paged_) store.LimitIndexMemory(1);
    for (uint64_t count = random_.DrawBelow(100); count > 0; --count) {
      Mutate({1, static_cast<uint32_t>(random_.DrawBelow(kSegmentCount))});
      if (random_.DrawChance(0.3)) host_.GetSimulation().RunFor(random_.DrawDuration(0us, 2ms));
    }
    ASSERT_EQ(host_.WaitDurable(), absl::OkStatus());
    if (random_.DrawChance(0.8)) {
      ASSERT_EQ(host_.Restart(), absl::OkStatus());
    }
    host_.GetSimulation().RunFor(1s);
    for (const auto& [segment, replica] : replicas_) CheckKeptBlocks(segment, replica);
  }

 private:
  struct ReplacedValue {
    uint64_t sequence = 0;
    uint64_t block = 0;
    uint64_t value = 0;
  };
  struct ExpectedReplica {
    uint64_t last_sequence = 0;
    uint64_t watermark = 0;
    std::map<uint64_t, uint64_t> values;
    std::vector<ReplacedValue> replaced_values;
  };

  void Mutate(SegmentId segment) {
    BlockStore& store = host_.GetStore();
    ExpectedReplica& replica = replicas_[segment];
    uint64_t watermark = replica.watermark;
    if (random_.DrawChance(watermark_probability_))
      watermark = random_.DrawBetween(watermark, replica.last_sequence);
    const WriteStamp stamp = {{1, replica.last_sequence + 1}, {1, watermark}};
    const bool is_trim = random_.DrawChance(0.1);
    const uint64_t first_block = random_.DrawBelow(kBlockLimit);
    const uint64_t count = random_.DrawBetween(1, is_trim ? 100 : random_.DrawOneOf({1, 4, 64}));
    const BlockRange blocks = {first_block, std::min(first_block + count, kBlockLimit)};
    const Status status = is_trim
                              ? store.Zero(segment, stamp, blocks)
                              : store.Write(segment, stamp, first_block,
                                            AsBytes(MakeBlocks(next_value_, blocks.GetCount())));
    if (status.ok()) {
      ++replica.last_sequence;
      for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
        if (const auto replaced = replica.values.extract(block))
          replica.replaced_values.push_back({replica.last_sequence, block, replaced.mapped()});
        if (!is_trim) replica.values[block] = next_value_++;
      }
    } else {
      ASSERT_TRUE(absl::IsUnavailable(status) || absl::IsResourceExhausted(status)) << status;
      if (replica.last_sequence == 0) return;
      ReplicaProgress progress = store.GetProgress(segment);
      progress.acknowledged = stamp.acknowledged;
      store.SetProgress(segment, progress);
    }
    replica.watermark = watermark;
    std::erase_if(replica.replaced_values,
                  [&](const ReplacedValue& each) { return each.sequence <= watermark; });
  }

  void CheckKeptBlocks(SegmentId segment, const ExpectedReplica& replica) {
    EXPECT_EQ(host_.GetStore().GetKeptBlockCount(segment), replica.replaced_values.size());
    std::vector<BlockRecord> damaged;
    std::string expected;
    for (const auto& [sequence, block, value] : replica.replaced_values) {
      const std::string data = MakeBlocks(value);
      damaged.push_back(
          {block, 0, RecordKind::kDamaged, ComputeDataChecksum(segment, block, AsBytes(data))});
      expected += data;
    }
    std::optional<std::string> actual;
    host_.GetStore().ReadReplacedRecords(
        segment, damaged, [&](const StatusOr<RecordSet>& records) { actual = records->data; });
    host_.GetSimulation().RunUntil([&] { return actual.has_value(); }, 10s);
    EXPECT_TRUE(actual == expected);
  }

  StoreHost host_;
  Random& random_;
  const bool is_paged_ = random_.DrawChance(0.5);
  const double watermark_probability_ = random_.DrawOneOf({0.05, 0.8});
  std::map<SegmentId, ExpectedReplica> replicas_;
  uint64_t next_value_ = 1;
};

TEST(RandomReplacedBlocksTest, StoreKeepsExactlyTheBlocksOfUnacknowledgedWrites) {
  GetCoverageCounts().clear();
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    ReplacingWorkload workload(seed);
    for (int round = 0; round < 12 && !HasFailure(); ++round) workload.RunRound();
  }
  for (const std::string name :
       {"replaced_blocks_saved", "waiting_for_freed_blocks", "log_overflow", "checkpoint_resumed",
        "pending_mutation_recovered", "pending_mutation_saved", "superseded_images_skipped"}) {
    EXPECT_GT(GetCoverageCounts()["blockstore." + name], 0) << name;
  }
}

}  // namespace
}  // namespace petal::blockstore
