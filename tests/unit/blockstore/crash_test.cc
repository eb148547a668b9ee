// Seeded tests against the reference model. PETAL_FIRST_SEED and PETAL_SEED_COUNT choose the seeds.

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/coverage.h"
#include "blockstore/device_format.h"
#include "simulation/checker/stored_leaves.h"
#include "unit/blockstore/log_locations.h"
#include "unit/blockstore/random_workload.h"

namespace petal::blockstore {
namespace {

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void RunSeeds(uint64_t default_count, void (*run_seed)(RandomWorkload&),
              bool uses_intent_log = false,
              RandomWorkload::IndexMode index_mode = RandomWorkload::IndexMode::kResident) {
  GetCoverageCounts().clear();
  const uint64_t first_seed = GetEnvironmentNumber("PETAL_FIRST_SEED", 0);
  const uint64_t end_seed = first_seed + GetEnvironmentNumber("PETAL_SEED_COUNT", default_count);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomWorkload workload(seed, uses_intent_log, index_mode);
    run_seed(workload);
  }
}

void ExpectCovered(std::initializer_list<std::string> names) {
  if (testing::Test::HasFailure()) return;
  for (const std::string& name : names) {
    EXPECT_GT(GetCoverageCounts()["blockstore." + name], 0) << name;
  }
}

void RunCrashSeed(RandomWorkload& workload) {
  StoreHost& host = workload.GetHost();
  Random& random = host.GetSimulation().GetRandom();
  const bool is_long = random.DrawChance(0.05);
  for (int round = 0; round < 16 && !testing::Test::HasFailure(); ++round) {
    workload.RunOperations(random.DrawBelow(is_long ? 800 : random.DrawOneOf({4, 30, 150})));
    if (random.DrawChance(0.1)) workload.CheckQuiescentState();
    host.GetSimulation().RunFor(random.DrawDuration(0us, 600us));
    Status status;
    do {
      host.Crash(random.DrawOneOf({CrashKind::kKill, CrashKind::kPowerLoss}));
      status = host.Open(random.DrawChance(0.4) ? random.DrawDuration(0ms, 4ms) : 10s);
    } while (absl::IsDeadlineExceeded(status));
    ASSERT_EQ(status, absl::OkStatus());
    workload.CheckRecovery();
  }
  workload.CheckQuiescentState();
}

TEST(CrashTest, RecoversAPrefixWithEveryConfirmedMutation) {
  RunSeeds(200, RunCrashSeed);
  ExpectCovered({"torn_batch_dropped", "checkpoint_finished", "checkpoint_resumed", "device_full",
                 "waiting_for_freed_blocks", "changes_removed_during_image",
                 "replica_deleted_during_image", "hidden_records_collected",
                 "damaged_record_keeps_data", "superseded_images_skipped", "log_overflow",
                 "stripe_defragmented", "move_abandoned", "discard", "log_reservation_reclaimed"});
}

TEST(CrashTest, RecoversEveryMutationThatTheIntentLogConfirmed) {
  RunSeeds(200, RunCrashSeed, /*uses_intent_log=*/true);
  ExpectCovered({"frame_recovered", "torn_batch_dropped", "checkpoint_resumed", "device_full",
                 "log_overflow", "stripe_defragmented", "discard"});
  EXPECT_EQ(GetCoverageCounts()["blockstore.frame_may_be_lost"], 0);
}

TEST(CrashTest, PagedIndexRecoversAPrefixWithEveryConfirmedMutation) {
  for (const bool uses_intent_log : {true, false}) {
    RunSeeds(uses_intent_log ? 50 : 150, RunCrashSeed, uses_intent_log,
             RandomWorkload::IndexMode::kPaged);
  }
  ExpectCovered({"leaf_created", "leaf_split", "leaves_merged", "leaf_kept_in_log",
                 "pending_mutation_recovered", "pending_mutation_saved",
                 "leaf_beyond_image_ignored", "paged_replica_removed", "checkpoint_resumed",
                 "superseded_images_skipped", "device_full", "log_overflow", "stripe_defragmented",
                 "hidden_records_collected"});
}

// The log begins with writes that keep nothing, as after an upgrade.
void RunReplacedBlocksSeed(RandomWorkload& workload) {
  workload.RunOperations(40);
  workload.KeepReplacedBlocks();
  RunCrashSeed(workload);
}

TEST(CrashTest, RecoversAPrefixWhileItKeepsReplacedBlocks) {
  using enum RandomWorkload::IndexMode;
  for (const RandomWorkload::IndexMode index_mode : {kResident, kPaged}) {
    RunSeeds(60, RunReplacedBlocksSeed, /*uses_intent_log=*/index_mode == kResident, index_mode);
    ExpectCovered({"replaced_blocks_saved", "checkpoint_resumed", "device_full", "log_overflow"});
  }
}

// The crashes also interrupt the change from single commit blocks to pairs.
void RunCommitPairSeed(RandomWorkload& workload) {
  workload.RunOperations(10);
  workload.UseCommitPairs();
  RunCrashSeed(workload);
}

TEST(CrashTest, RecoversAPrefixWithCommitPairs) {
  for (const bool uses_intent_log : {false, true}) {
    RunSeeds(100, RunCommitPairSeed, uses_intent_log);
    ExpectCovered({"torn_batch_dropped", "invalid_confirmation", "log_overflow"});
  }
}

void RunCommitDamageSeed(RandomWorkload& workload) {
  StoreHost& host = workload.GetHost();
  Random& random = host.GetSimulation().GetRandom();
  workload.UseCommitPairs();
  workload.RunOperations(0);
  workload.WaitDurable();
  for (int round = 0; round < 16 && !testing::Test::HasFailure(); ++round) {
    workload.RunOperations(random.DrawBelow(30));
    host.GetSimulation().RunFor(random.DrawDuration(0us, 600us));
    host.Crash(CrashKind::kPowerLoss);
    const uint64_t offset = (kSuperblockCount + random.DrawBelow(kCommitSlotCount)) * kBlockSize;
    random.DrawChance(0.5) ? host.GetDrive().MakeUnreadable(offset)
                           : host.GetDrive().FlipBit(offset + random.DrawBelow(kBlockSize));
    ASSERT_EQ(host.Open(), absl::OkStatus());
    workload.CheckRecovery();
  }
}

TEST(CrashTest, PowerLossBesideADamagedCommitBlockLosesNothing) {
  for (const bool uses_intent_log : {false, true}) {
    RunSeeds(100, RunCommitDamageSeed, uses_intent_log);
    ExpectCovered({"torn_batch_dropped"});
  }
}

void RunLogDamageSeed(RandomWorkload& workload) {
  StoreHost& host = workload.GetHost();
  Random& random = host.GetSimulation().GetRandom();
  workload.UseCommitPairs();
  for (int round = 0; round < 16 && !testing::Test::HasFailure(); ++round) {
    workload.RunOperations(random.DrawBelow(random.DrawOneOf({4, 30, 400})));
    workload.WaitDurable();
    const std::vector<Location> locations = ListLogLocations(host);
    const Location location = locations.empty() ? 0 : random.DrawElement(locations);
    const auto read_block = [&] { return *host.GetDrive().CopyImage().at(location); };
    const auto log_block = read_block();
    if (random.DrawChance(0.5)) workload.RunOperations(random.DrawBelow(30));
    host.Crash(CrashKind::kPowerLoss);
    if (location != 0 && read_block() == log_block) {
      const uint64_t offset = uint64_t{location} * kBlockSize;
      const uint64_t size = random.DrawOneOf({kLogPayloadOffset, kBlockSize});
      random.DrawChance(0.3) ? host.GetDrive().MakeUnreadable(offset)
                             : host.GetDrive().FlipBit(offset + random.DrawBelow(size));
    }
    ASSERT_EQ(host.Open(), absl::OkStatus());
    workload.CheckRecovery();
    // If the replay has skipped the damaged block, the next round would add a second one.
    BlockStore& store = host.GetStore();
    if (store.GetMetadataErrorCount() > 0) continue;
    store.StartMetadataScrub();
    ASSERT_TRUE(host.GetSimulation().RunUntil([&] { return !store.IsScrubbingMetadata(); }, 10s));
  }
}

TEST(CrashTest, DamageToAnyLogBlockLosesNothing) {
  using enum RandomWorkload::IndexMode;
  for (const RandomWorkload::IndexMode index_mode : {kResident, kPaged}) {
    RunSeeds(50, RunLogDamageSeed, /*uses_intent_log=*/index_mode == kResident, index_mode);
    ExpectCovered({"log_overflow", "parity_record_used"});
  }
}

// Whatever the device does, Open fails or no block has older data.
void RunDamageSeed(RandomWorkload& workload) {
  StoreHost& host = workload.GetHost();
  Random& random = host.GetSimulation().GetRandom();
  workload.AllowDamage();
  host.GetDrive().GetOptions() = {.lost_write_probability = random.DrawOneOf({0.0, 0.02}),
                                  .misdirected_write_probability = random.DrawOneOf({0.0, 0.02})};
  workload.RunOperations(random.DrawBelow(200));
  host.GetSimulation().RunFor(1s);
  host.GetDrive().GetOptions() = {};
  workload.SetProperties();
  workload.WaitDurable();
  host.Crash(CrashKind::kPowerLoss);

  const DriveImage image = host.GetDrive().CopyImage();
  const uint64_t block_count = random.DrawChance(0.5) ? image.size() : 8;
  const uint64_t location =
      std::next(image.begin(), random.DrawBelow(std::min(block_count, image.size())))->first;
  if (random.DrawChance(0.8)) {
    host.GetDrive().FlipBit(location * kBlockSize + random.DrawBelow(random.DrawOneOf({64, 4096})));
  } else {
    host.GetDrive().MakeUnreadable(location * kBlockSize);
  }
  const Status status = host.Open();
  MarkCovered(status.ok() ? "blockstore.damage_tolerated" : "blockstore.damage_refused");
  if (absl::IsDataLoss(status)) return;
  ASSERT_EQ(status, absl::OkStatus());
  workload.CheckRecovery();

  const std::vector<StoredLeaf> leaves = FindStoredLeaves(host.GetDrive());
  if (leaves.empty()) return;
  DestroyLeaf(host.GetDrive(), random.DrawElement(leaves));
  // The cache would otherwise restore the leaf.
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  workload.CheckRecovery();
}

TEST(CrashTest, DamageOfAPagedIndexNeverYieldsOlderData) {
  RunSeeds(300, RunDamageSeed, /*uses_intent_log=*/false, RandomWorkload::IndexMode::kPaged);
  ExpectCovered({"damage_tolerated", "damage_refused", "leaf_repaired", "leaf_lost"});
}

// Each round destroys leaves while the store is down, and interrupts what follows by more crashes.
void RunLeafLossSeed(RandomWorkload& workload) {
  StoreHost& host = workload.GetHost();
  Random& random = host.GetSimulation().GetRandom();
  workload.KeepLayerOrder();
  for (int round = 0; round < 4 && !testing::Test::HasFailure(); ++round) {
    workload.RunOperations(random.DrawBelow(200));
    host.Crash(random.DrawOneOf({CrashKind::kKill, CrashKind::kPowerLoss}));
    const double loss_probability = random.DrawOneOf({0.1, 1.0});
    for (const StoredLeaf& leaf : FindStoredLeaves(host.GetDrive())) {
      if (random.DrawChance(loss_probability)) DestroyLeaf(host.GetDrive(), leaf);
    }
    ASSERT_EQ(host.Open(), absl::OkStatus());
    workload.AllowDamage();
    workload.CheckRecovery();
    workload.AdoptLostRecords();
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    workload.CheckRecovery();
    if (random.DrawChance(0.3)) workload.CheckQuiescentState();
    // The next operations and their crash overlap the search for orphans.
    host.GetSimulation().RunFor(random.DrawDuration(170ms, 200ms));
  }
  workload.CheckQuiescentState();
}

TEST(CrashTest, LostLeavesNeitherChangeOtherBlocksNorLeakSpace) {
  RunSeeds(60, RunLeafLossSeed, /*uses_intent_log=*/false, RandomWorkload::IndexMode::kPaged);
  ExpectCovered({"leaf_lost", "lost_leaf_replaced", "orphans_freed", "pending_mutation_recovered",
                 "checkpoint_finished", "hidden_records_collected"});
}

TEST(CrashTest, MutationsInAnyLayerShowNoWrongContentOverLostLeaves) {
  const auto run_seed = [](RandomWorkload& workload) {
    workload.AllowAnyEndLayer();
    RunLeafLossSeed(workload);
  };
  RunSeeds(60, run_seed, /*uses_intent_log=*/false, RandomWorkload::IndexMode::kPaged);
}

TEST(CrashTest, DamageNeverYieldsOlderData) {
  RunSeeds(400, RunDamageSeed);
  ExpectCovered({"damage_tolerated", "damage_refused", "superblock_repaired"});
}

}  // namespace
}  // namespace petal::blockstore
