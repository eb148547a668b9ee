#include "unit/blockstore/random_workload.h"

#include <gtest/gtest.h>

#include "blockstore/device_format.h"
#include "blockstore/index/block_index.h"
#include "blockstore/index/layer_groups.h"

namespace petal::blockstore {

// The last 15% of a test device, which tombstones may not take.
constexpr uint64_t kTombstoneReserveBlockCount = 180;

RandomWorkload::RandomWorkload(uint64_t seed, bool uses_intent_log, IndexMode index_mode)
    : host_(seed, kMinDeviceSize + seed % 3 * 100 * kBlockSize),
      random_(host_.GetSimulation().GetRandom()),
      segment_count_(random_.DrawOneOf({1, 2, 6})),
      block_limit_(random_.DrawOneOf({6, 70, 600, 2100})),
      max_write_blocks_(random_.DrawOneOf({1, 4, 64})),
      removal_probability_(random_.DrawOneOf({0.05, 1.0})),
      wait_probability_(random_.DrawOneOf({0.02, 0.2, 0.7})),
      uses_intent_log_(uses_intent_log),
      index_mode_(index_mode) {
  host_.GetOptions() = {
      .max_pending_bytes = random_.DrawOneOf({64 * kKiB, 64 * kMiB}),
      .log_block_count = seed % 7 < 3 ? seed % 7 * 5 + 1 : 0,
      .max_batch_bytes = random_.DrawOneOf<uint64_t>({1, 32 * kKiB, 16 * kMiB, 16 * kMiB}),
      .checkpoint_interval_bytes = random_.DrawOneOf<uint64_t>({0, 0, 4 * kKiB, 32 * kMiB}),
      .image_record_bytes = random_.DrawOneOf<uint64_t>({1, 200, 2 * kKiB}),
      .collection_slice_size = random_.DrawOneOf<uint64_t>({1, 256}),
      .idle_time = 80us,
      .discard_delay = 1ms,
      .log_bytes_per_recovery_thread = seed % 5 == 4 ? kKiB : 32 * kMiB};
  if (uses_intent_log) {
    BlockStoreOptions& options = host_.GetOptions();
    options.max_batch_bytes = std::max(options.max_batch_bytes, 32 * kKiB);
    options.intent_ring_block_count = random_.DrawOneOf({8, 21, 64});
    options.intent_log_entry_batch_count = 1;
    options.intent_log_idle_time = random_.DrawOneOf<Duration>({1ms, 20ms, 20ms});
  }
  if (index_mode == IndexMode::kPaged) {
    host_.GetOptions().max_leaf_bytes = random_.DrawOneOf<uint64_t>({64, 200, 1000, kBlockSize});
  }
  host_.GetDrive().SetNativeDurableWrite(seed % 4 == 3);
  host_.GetDrive().SetDiscardSupport(seed % 2 == 0);
  EXPECT_EQ(host_.Format(), absl::OkStatus());
}

SegmentId RandomWorkload::DrawSegment() {
  const auto number = static_cast<uint32_t>(random_.DrawBelow(segment_count_));
  return {number / 2, number % 2};
}

BlockRange RandomWorkload::DrawBlocks(uint64_t max_count) {
  uint64_t begin = random_.DrawBelow(block_limit_);
  // Index pages start at multiples of 512.
  if (random_.DrawChance(0.3)) begin -= std::min(begin, begin % 512 + random_.DrawBelow(3));
  return {begin, std::min(block_limit_, begin + random_.DrawBetween(1, max_count))};
}

const ModelReplica& RandomWorkload::GetReplica(SegmentId segment) const {
  static const ModelReplica kEmptyReplica;
  const auto replica = model_.replicas.find(segment);
  return replica == model_.replicas.end() ? kEmptyReplica : replica->second;
}

Layer RandomWorkload::DrawLiveLayer(SegmentId segment) {
  const LayerSet& layers = GetReplica(segment).layers;
  if (!layers.snapshots.empty() && random_.DrawChance(0.5)) {
    return random_.DrawElement(layers.snapshots);
  }
  return layers.head + random_.DrawBelow(2);
}

WriteStamp RandomWorkload::DrawStamp(SegmentId segment) {
  const Version last = GetReplica(segment).progress.last;
  const Layer head = GetReplica(segment).layers.head;
  return {{1, last.sequence + 1},
          last,
          (keeps_layer_order_ && !allows_any_end_layer_) || random_.DrawChance(0.9)
              ? head
              : static_cast<Layer>(random_.DrawBelow(head + 2))};
}

void RandomWorkload::RunOperations(uint64_t count) {
  host_.GetStore().EnableDefragmentation();
  if (keeps_replaced_blocks_) host_.GetStore().EnableReplacedBlocks();
  if (uses_commit_pairs_) host_.GetStore().EnableCommitPairs();
  if (index_mode_ == IndexMode::kPaged && random_.DrawChance(0.7)) {
    host_.GetStore().LimitIndexMemory(
        random_.DrawOneOf<uint64_t>({1, 1, 4 * kKiB, 16 * kKiB, kMiB}));
  }
  host_.GetStore().SetIntentLogEnabled(uses_intent_log_ && random_.DrawChance(0.95));
  for (uint64_t i = 0; i < count && !testing::Test::HasFailure(); ++i) {
    const SegmentId segment = DrawSegment();
    const uint64_t choice = random_.DrawBelow(100);
    if (choice < 45) {
      Write(segment);
    } else if (choice < 65) {
      StartRead(segment);
    } else if (choice < 75) {
      Install(segment);
    } else if (choice < 80) {
      SetLayers(segment);
    } else if (choice < 82) {
      SetProperties();
    } else if (choice < 91) {
      SetProgress(segment);
    } else if (choice < 99) {
      Zero(segment);
    } else if (random_.DrawChance(removal_probability_)) {
      host_.GetStore().DeleteReplica(segment);
      RecordMutation([=](ModelStore& model) { model.replicas.erase(segment); });
    }
    if (random_.DrawChance(wait_probability_)) {
      StartWaitDurable();
      host_.GetSimulation().RunFor(random_.DrawDuration(0us, 800us));
    }
  }
}

void RandomWorkload::RecordMutation(Mutation mutation) {
  mutation(model_);
  unconfirmed_mutations_.push_back(std::move(mutation));
}

void RandomWorkload::ConfirmMutations(uint64_t count) {
  EXPECT_GE(count, confirmed_count_);
  for (; confirmed_count_ < count; ++confirmed_count_) {
    unconfirmed_mutations_.front()(confirmed_model_);
    unconfirmed_mutations_.pop_front();
  }
}

bool RandomWorkload::IsLayerOrderError(const Status& status, SegmentId segment, BlockRange blocks,
                                       Layer last_layer) {
  const ModelReplica& replica = GetReplica(segment);
  if (replica.layers.IsLive(last_layer) || highest_layers_[segment] <= last_layer) return false;
  if (absl::IsUnavailable(status)) return index_mode_ == IndexMode::kPaged;
  if (!absl::IsFailedPrecondition(status)) return false;
  // The model then does not know the lost records.
  if (is_damage_allowed_)
    return GetCoverageCounts()["blockstore.leaf_lost"] > initial_lost_leaf_count_;
  const Layer live_layer = GetLayerGroup(replica.layers, last_layer).end - 1;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const auto visible = replica.FindVisible(block, live_layer);
    if (visible != replica.records.end() && visible->second.kind == RecordKind::kLost) return true;
  }
  return false;
}

bool RandomWorkload::CheckOrderRefusal(const Status& status, SegmentId segment,
                                       const Change& change) {
  if (!GetReplica(segment).IsBelowLoggedChange(change.layer, change.blocks, change.kind))
    return IsLayerOrderError(status, segment, change.blocks, change.layer);
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  return true;
}

bool RandomWorkload::CheckAdmission(const Status& status, uint64_t data_block_count) {
  const StoreUsage usage = host_.GetStore().GetUsage();
  if (absl::IsResourceExhausted(status)) {
    // The records of one mutation reserve up to 4 blocks for the log.
    const uint64_t log_block_count = host_.GetOptions().log_block_count == 0 ? 0 : 4;
    EXPECT_GT(usage.used_bytes + (data_block_count + log_block_count) * kBlockSize,
              usage.capacity_bytes);
  } else if (!absl::IsUnavailable(status)) {
    EXPECT_EQ(status, absl::OkStatus());
  }
  EXPECT_TRUE(usage.log_overflow_bytes == 0 || host_.GetOptions().log_block_count != 0);
  EXPECT_LE(usage.used_bytes - usage.log_overflow_bytes - usage.index_bytes, usage.capacity_bytes);
  return status.ok();
}

bool RandomWorkload::OverlapsTrimWithoutGap(SegmentId segment, BlockRange blocks) {
  return std::ranges::any_of(trims_without_gap_[segment],
                             [&](BlockRange trim) { return AreOverlapping(trim, blocks); });
}

void RandomWorkload::Write(SegmentId segment) {
  const WriteStamp stamp = DrawStamp(segment);
  const BlockRange blocks = DrawBlocks(max_write_blocks_);
  if (keeps_layer_order_ && stamp.layer < GetReplica(segment).layers.head &&
      OverlapsTrimWithoutGap(segment, blocks) &&
      !GetReplica(segment).IsBelowLoggedChange(stamp.layer, blocks, ChangeKind::kWrite))
    return;
  const std::string data = MakeBlocks(next_value_, blocks.GetCount());
  const Status status = host_.GetStore().Write(segment, stamp, blocks.begin, AsBytes(data));
  if (CheckOrderRefusal(status, segment,
                        {stamp.version, blocks, stamp.layer, ChangeKind::kWrite}) ||
      !CheckAdmission(status, blocks.GetCount()))
    return;
  RaiseHighestLayer(segment, stamp.layer);
  ModelRecords written;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    written[{block, stamp.layer}] = MakeDataRecord(segment, block, next_value_++);
  }
  RecordMutation([=](ModelStore& model) { model.replicas[segment].Write(stamp, blocks, written); });
}

void RandomWorkload::Zero(SegmentId segment) {
  const WriteStamp stamp = DrawStamp(segment);
  BlockRange blocks = DrawBlocks(random_.DrawChance(removal_probability_ / 4) ? block_limit_ : 8);
  if (random_.DrawChance(0.05)) blocks.end = blocks.begin;
  const Status status = host_.GetStore().Zero(segment, stamp, blocks);
  if (CheckOrderRefusal(status, segment, {stamp.version, blocks, stamp.layer, ChangeKind::kZero}))
    return;
  if (host_.GetOptions().log_block_count != 0 &&
      !CheckAdmission(status, kTombstoneReserveBlockCount))
    return;
  ASSERT_EQ(status, absl::OkStatus());
  RaiseHighestLayer(segment, stamp.layer);
  if (GetReplica(segment).progress.IsComplete()) trims_without_gap_[segment].push_back(blocks);
  RecordMutation([=](ModelStore& model) { model.replicas[segment].Zero(stamp, blocks); });
}

void RandomWorkload::Install(SegmentId segment) {
  const ModelReplica& replica = GetReplica(segment);
  const BlockRange blocks =
      DrawBlocks(random_.DrawChance(removal_probability_ / 4) ? block_limit_ : 8);
  LayerRange layers;
  if (random_.DrawChance(0.3)) layers.begin = DrawLiveLayer(segment);
  if (random_.DrawChance(0.3)) layers.end = layers.begin + random_.DrawBetween(1, 3);
  if (keeps_layer_order_) {
    layers.begin = std::min(layers.begin, replica.layers.head);
    if (!allows_any_end_layer_) {
      layers = {GetLayerGroup(replica.layers, layers.begin).begin,
                GetLayerGroup(replica.layers, layers.end - 1).end};
    }
    if (OverlapsTrimWithoutGap(segment, blocks)) layers.end = LayerRange().end;
  }
  const Layer max_layer = replica.layers.head + (keeps_layer_order_ ? 0 : 1);
  ModelRecords installed;
  for (uint64_t count = random_.DrawBelow(8); count > 0; --count) {
    const uint64_t block = random_.DrawBetween(blocks.begin, blocks.end - 1);
    const Layer layer = random_.DrawBetween(layers.begin, std::min(layers.end - 1, max_layer));
    ModelRecord record = MakeDataRecord(segment, block, next_value_++);
    if (random_.DrawChance(0.2)) {
      record = {};
    } else if (random_.DrawChance(0.2)) {
      const auto existing = replica.records.find({block, layer});
      const bool is_match = existing != replica.records.end() && random_.DrawChance(0.7);
      record = {RecordKind::kDamaged, 0, is_match ? existing->second.checksum : record.checksum};
    }
    installed[{block, layer}] = record;
  }
  RecordSet set;
  for (const auto& [key, record] : installed) {
    set.records.push_back({key.first, key.second, record.kind, record.checksum});
    if (record.kind == RecordKind::kData) set.data += MakeBlocks(record.value);
  }
  const bool log_change = random_.DrawChance(0.5);
  const Status status =
      host_.GetStore().Install(segment, blocks, layers, set.records, AsBytes(set.data), log_change);
  if (IsLayerOrderError(status, segment, blocks, layers.end - 1)) return;
  if (!CheckAdmission(status, set.data.size() / kBlockSize)) return;
  for (const BlockRecord& record : set.records) RaiseHighestLayer(segment, record.layer);
  RecordMutation([=](ModelStore& model) {
    model.replicas[segment].Install(blocks, layers, installed, log_change);
  });
}

void RandomWorkload::SetProgress(SegmentId segment) {
  ReplicaProgress progress = GetReplica(segment).progress;
  if (random_.DrawChance(removal_probability_)) {
    progress.horizon = {1, random_.DrawBetween(progress.horizon.sequence, progress.last.sequence)};
  }
  progress.run_start = {2, next_value_++};
  progress.join_epoch = next_value_++;
  progress.gap.reset();
  if (random_.DrawChance(0.3))
    progress.gap =
        Gap{{3, next_value_}, {4, 5}, next_value_ + 6, static_cast<Gap::Content>(next_value_ % 5)};
  host_.GetStore().SetProgress(segment, progress);
  RecordMutation([=](ModelStore& model) { model.replicas[segment].SetProgress(progress); });
}

void RandomWorkload::SetLayers(SegmentId segment) {
  LayerSet layers = GetReplica(segment).layers;
  if (random_.DrawChance(0.6)) layers.snapshots.push_back(layers.head++);
  std::erase_if(layers.snapshots, [this](Layer) { return random_.DrawChance(0.2); });
  host_.GetStore().SetLayers(segment, layers);
  RecordMutation([=](ModelStore& model) {
    model.replicas[segment].layers = layers;
    model.replicas[segment].EraseHidden();
  });
}

void RandomWorkload::SetProperties() {
  const std::string properties = std::to_string(next_value_++);
  host_.GetStore().SetProperties(properties);
  RecordMutation([=](ModelStore& model) { model.properties = properties; });
}

void RandomWorkload::StartRead(SegmentId segment) {
  const ModelReplica& replica = GetReplica(segment);
  const BlockRange blocks = DrawBlocks(16);
  const Layer layer = DrawLiveLayer(segment);
  std::string expected;
  bool is_damaged = false;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const auto visible = replica.FindVisible(block, layer);
    const ModelRecord record = visible == replica.records.end() ? ModelRecord() : visible->second;
    expected += MakeBlocks(record.value);
    is_damaged |= IsUnreadable(record.kind);
  }
  // Some reads outlast several batches.
  DriveOptions& drive_options = host_.GetDrive().GetOptions();
  const Duration max_latency = drive_options.max_latency;
  if (random_.DrawChance(0.3)) drive_options.max_latency = 20ms;
  host_.GetStore().Read(segment, layer, blocks, [=, this](const Status& status, ByteSpan data) {
    if (is_damage_allowed_ && absl::IsDataLoss(status)) return;
    EXPECT_EQ(status.code(), is_damaged ? StatusCode::kDataLoss : StatusCode::kOk) << status;
    EXPECT_TRUE(!status.ok() || AsStringView(data) == expected);
  });
  drive_options.max_latency = max_latency;
}

void RandomWorkload::StartWaitDurable() {
  const auto wait = uses_intent_log_ && random_.DrawChance(0.95) ? &BlockStore::WaitRecoverable
                                                                 : &BlockStore::WaitDurable;
  (host_.GetStore().*
   wait)([this, count = confirmed_count_ + unconfirmed_mutations_.size()](const Status& status) {
    ASSERT_EQ(status, absl::OkStatus());
    ConfirmMutations(count);
    confirmed_commit_counter_ = host_.GetStore().GetCommitCounter();
  });
}

void RandomWorkload::WaitDurable() {
  StartWaitDurable();
  EXPECT_EQ(host_.WaitDurable(), absl::OkStatus());
}

ModelStore RandomWorkload::ReadStore() {
  const BlockStore& store = host_.GetStore();
  ModelStore actual = {store.GetProperties()};
  for (const SegmentId segment : store.ListReplicas()) {
    ModelReplica& replica = actual.replicas[segment] = {
        store.GetProgress(segment), store.GetLayers(segment), store.GetChanges(segment)};
    const RecordSet set = host_.ReadRecords(segment, {0, kSegmentBlockLimit}).value();
    std::string_view data = set.data;
    for (const BlockRecord& record : set.records) {
      uint64_t value = 0;
      if (record.kind == RecordKind::kData) {
        value = LoadStruct<uint64_t>(AsBytes(data));
        EXPECT_TRUE(data.starts_with(MakeBlocks(value)));
        data.remove_prefix(kBlockSize);
      }
      replica.records.emplace_hint(replica.records.end(), std::pair(record.block, record.layer),
                                   ModelRecord{record.kind, value, record.checksum});
    }
  }
  return actual;
}

bool RandomWorkload::MatchesDespiteDamage(const ModelStore& damaged,
                                          const ModelStore& expected) const {
  ModelStore actual = damaged;
  for (auto& item : actual.replicas) {
    auto& [segment, replica] = item;
    if (!expected.replicas.contains(segment)) return false;
    const ModelRecords& expected_records = expected.replicas.at(segment).records;
    for (auto& [key, record] : replica.records) {
      if (record.kind == RecordKind::kDamaged && expected_records.contains(key) &&
          expected_records.at(key).checksum == record.checksum) {
        record = expected_records.at(key);
      }
    }
    if (GetCoverageCounts()["blockstore.leaf_lost"] > initial_lost_leaf_count_ &&
        replica.ShowsOnlyContentOf(expected.replicas.at(segment))) {
      replica.records = expected_records;
    }
  }
  return actual == expected;
}

void RandomWorkload::CheckRecovery() {
  if (index_mode_ == IndexMode::kPaged && is_damage_allowed_) {
    host_.GetStore().StartMetadataScrub();
    host_.GetSimulation().RunFor(5s);
    ASSERT_EQ(host_.GetStore().GetHealth(), absl::OkStatus());
  }
  ModelStore actual = ReadStore();
  for (auto& [segment, replica] : actual.replicas) replica.EraseHidden();
  while (is_damage_allowed_ ? !MatchesDespiteDamage(actual, confirmed_model_)
                            : actual != confirmed_model_) {
    ASSERT_FALSE(unconfirmed_mutations_.empty()) << "no prefix of the mutations matches the store";
    ConfirmMutations(confirmed_count_ + 1);
  }
  unconfirmed_mutations_.clear();
  model_ = confirmed_model_;
  EXPECT_GE(host_.GetStore().GetCommitCounter(), confirmed_commit_counter_);
}

void RandomWorkload::AdoptLostRecords() {
  BlockStore& store = host_.GetStore();
  for (const SegmentId segment : store.ListReplicas()) {
    ASSERT_EQ(store.Install(segment, {0, kSegmentBlockLimit}, {0, 0}, {}, {}, /*log_change=*/false),
              absl::OkStatus());
    ASSERT_TRUE(host_.ReadRecords(segment, {0, kSegmentBlockLimit}).ok());
    WaitDurable();
  }
  const ModelStore actual = ReadStore();
  ASSERT_TRUE(MatchesDespiteDamage(actual, model_));
  model_ = confirmed_model_ = actual;
  is_damage_allowed_ = false;
}

void RandomWorkload::CheckQuiescentState() {
  host_.GetSimulation().RunFor(1s);
  ASSERT_TRUE(ReadStore() == model_);
  uint64_t used_bytes = 0;
  for (const auto& [segment, replica] : model_.replicas) {
    EXPECT_EQ(host_.GetStore().GetUsedBytes(segment), replica.CountDataBlocks() * kBlockSize);
    used_bytes += replica.CountDataBlocks() * kBlockSize;
    for (int i = 0; i < 4; ++i) CheckQueries(segment);
  }
  const StoreUsage usage = host_.GetStore().GetUsage();
  EXPECT_EQ(usage.used_bytes - usage.log_overflow_bytes - usage.index_bytes, used_bytes);
}

void RandomWorkload::CheckQueries(SegmentId segment) {
  const ModelReplica& replica = GetReplica(segment);
  const BlockRange blocks = DrawBlocks(block_limit_);
  const Layer layer = DrawLiveLayer(segment);
  const uint64_t max_record_count = random_.DrawBelow(random_.DrawOneOf({3, 1000}));
  BlockStore::RangeEnd expected_end = {.end = blocks.begin};
  uint64_t record_count = 0;
  std::vector<std::pair<uint64_t, bool>> expected_blocks;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    record_count += std::distance(replica.records.lower_bound({block, 0}),
                                  replica.records.lower_bound({block + 1, 0}));
    if (block == blocks.begin || record_count <= max_record_count) {
      expected_end = {block + 1, record_count};
    }
    const auto visible = replica.FindVisible(block, layer);
    if (visible == replica.records.end() || visible->second.kind == RecordKind::kZero) continue;
    const bool is_shared = std::ranges::any_of(replica.layers.snapshots, [&](Layer snapshot) {
      return snapshot < layer && replica.FindVisible(block, snapshot) == visible;
    });
    expected_blocks.emplace_back(block, is_shared);
  }
  const IndexPin pin =
      index_mode_ == IndexMode::kPaged ? host_.LoadIndex(segment, blocks).value() : nullptr;
  const auto actual_end =
      host_.GetStore().FindRangeEnd(segment, blocks, Tombstones::kAll, max_record_count);
  EXPECT_EQ(actual_end.end, expected_end.end);
  EXPECT_EQ(actual_end.record_count, expected_end.record_count);
  std::vector<std::pair<uint64_t, bool>> actual_blocks;
  for (const AllocatedExtent& extent : host_.GetStore().GetExtents(segment, layer, blocks)) {
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end; ++block) {
      actual_blocks.emplace_back(block, extent.is_shared);
    }
  }
  EXPECT_EQ(actual_blocks, expected_blocks);
}

}  // namespace petal::blockstore
