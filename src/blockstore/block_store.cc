#include "blockstore/block_store.h"

#include "base/coverage.h"
#include "blockstore/argument_checks.h"
#include "blockstore/block_reader.h"
#include "blockstore/hang_detector.h"
#include "blockstore/index/index_collector.h"
#include "blockstore/index/index_flusher.h"
#include "blockstore/index/index_queries.h"
#include "blockstore/index/layer_groups.h"
#include "blockstore/index/layer_order.h"
#include "blockstore/index/orphan_reclaimer.h"
#include "blockstore/index/replica_queries.h"
#include "blockstore/index/snapshot_queries.h"
#include "blockstore/log/checkpointer.h"
#include "blockstore/log/recovery.h"
#include "blockstore/metadata_scrubber.h"
#include "blockstore/replaced_records.h"
#include "blockstore/space/defragmenter.h"
#include "blockstore/space/discarder.h"
#include "blockstore/space/space_manager.h"
#include "blockstore/store_grower.h"
#include "blockstore/superblock.h"

namespace petal {
namespace blockstore {
namespace {

constexpr size_t kMaxPropertiesSize = 2 * kKiB;
// The pace of the checkpoints that no mutation pays for.
constexpr uint64_t kReclaimStepBytes = 64 * kKiB;
constexpr Duration kReclaimInterval = 1ms;
// Such a record is no larger than that of the largest Install.
constexpr size_t kMaxReleasedLocationCount = 4096;

BlockRange ClampRange(BlockRange blocks) {
  return {std::min(blocks.begin, kSegmentBlockLimit), std::min(blocks.end, kSegmentBlockLimit)};
}

// The rings take up to a quarter of the space for overwrites, so they do not lower the capacity.
void ReserveIntentRings(const BlockStoreOptions& options, RecoveredStore& store) {
  const uint64_t reserve_count = CountOverwriteReserve(store.CountDataBlocks());
  if (store.free_space.GetFreeCount() < reserve_count) return;
  const uint32_t block_count = options.intent_ring_block_count.value_or(
      std::min<uint64_t>((reserve_count - kMinOverwriteReserve) / 8, kMaxIntentRingBlockCount));
  store.intent_rings = AllocateIntentRings(store.superblock, block_count, store.free_space);
}

// Each mutation builds one record, applies it to the state and appends it to the log.
class LoggedBlockStore final : public BlockStore, private LeafWriter::Backend {
 public:
  LoggedBlockStore(EventLoop& loop, Device& device, const BlockStoreOptions& options,
                   std::unique_ptr<RecoveredStore> store)
      : loop_(loop),
        options_(options),
        store_(std::move(store)),
        state_(store_->state),
        uuid_(store_->superblock.FormatUuid()),
        hang_detector_(loop, device),
        log_(loop, flush_monitor_, *store_, options,
             [this] { return space_.AllocateOverflowBlock(); }),
        checkpointer_(state_, log_,
                      std::min(options.checkpoint_interval_bytes,
                               store_->superblock.GetLogCapacity() / kMinIntervalsPerRing),
                      options.image_record_bytes),
        reader_(loop, hang_detector_, log_),
        pager_({loop, hang_detector_}, state_, log_, *this, options.max_leaf_bytes),
        space_(loop, store_->superblock, store_->CountDataBlocks(), state_, store_->free_space,
               log_, reader_, pager_, options.max_pending_bytes),
        flusher_(loop, state_, pager_, space_),
        collector_(loop, state_, pager_, options.collection_slice_size, options.collection_interval,
                   [this](RecordType type, SegmentId segment, BlockRange blocks) {
                     CollectSlice(type, segment, blocks);
                   }),
        reclaim_timer_(loop),
        mover_({loop, device}, pager_, store_->free_space, log_,
               [this](SegmentId segment, std::span<const IndexRecord> records) {
                 Relocate(segment, records);
               }),
        discarder_({loop, device}, store_->free_space, space_, log_, MakePacer(),
                   options.discard_delay),
        metadata_scrubber_({loop, device}, *store_, log_, pager_,
                           [this] { UpdateLogReservation(); }) {
    if (options.get_host_counter) host_counter_ = options.get_host_counter(uuid_);
    UpdateLogReservation();
    if (!options.defers_background_work) StartBackgroundWork();
  }

  const std::string& GetUuid() const override { return uuid_; }
  uint64_t GetCommitCounter() const override { return log_.GetAcknowledgedBatchNumber(); }
  const HostCounter* GetHostCounter() const override { return host_counter_; }
  void StartHostCounter(uint64_t boot_id) override {
    if (host_counter_ == nullptr) return;
    host_counter_->BeginBoot(boot_id, GetCommitCounter());
    log_.SetHostCounter(*host_counter_);
  }
  StoreUsage GetUsage() const override { return space_.GetUsage(); }
  bool IsAtPendingLimit() const override { return space_.IsAtPendingLimit(); }
  Status GetHealth() const override { return log_.GetHealth(); }
  Status GetRetriedError() const override { return log_.GetRetriedError(); }
  const std::string& GetProperties() const override { return state_.GetProperties(); }
  void WaitDurable(StatusCallback on_done) override { log_.WaitDurable(std::move(on_done)); }
  void WaitRecoverable(StatusCallback on_done) override {
    log_.WaitRecoverable(std::move(on_done));
  }
  void SetIntentLogEnabled(bool is_enabled) override { log_.SetIntentLogEnabled(is_enabled); }
  bool MayLackCommits() const override { return log_.HasLossMark(); }
  void StartMetadataScrub(ScrubPacer pacer) override {
    metadata_scrubber_.StartPass(std::move(pacer));
  }
  bool IsScrubbingMetadata() const override { return metadata_scrubber_.IsRunning(); }
  uint64_t GetMetadataErrorCount() const override {
    return store_->repairs.size() + metadata_scrubber_.GetErrorCount();
  }
  std::vector<std::pair<SegmentId, BlockRange>> TakeLostRanges() override {
    return pager_.TakeLostRanges();
  }
  void EnableIndexCompaction() override { collector_.EnableCompaction(); }
  void LimitIndexMemory(uint64_t limit_bytes) override { flusher_.SetMemoryLimit(limit_bytes); }
  void EnableDefragmentation() override {
    discarder_.Enable();
    if (!defragmenter_)
      defragmenter_.emplace(state_, pager_, store_->free_space, space_, mover_, MakePacer());
  }
  void EnableReplacedBlocks() override { keeps_replaced_blocks_ = true; }
  void EnableCommitPairs() override {
    if (log_.GetFormatVersion() >= kFormatVersionV07) return;
    log_.RequireBatch(log_.GetOpenBatchNumber() + kCommitSlotCount);
    log_.UpgradeFormat(kFormatVersionV07);
    if (space_.GetLogReservation().GetBlockCount() == 0) return;
    unprotected_log_end_ = log_.GetEnd().position;
    UpdateLogReservation();
  }
  void StartGrowth() override { grower_.Start(); }
  uint64_t GetDefragmentedBytes() const override {
    return defragmenter_ ? defragmenter_->GetMovedBlockCount() * kBlockSize : 0;
  }
  bool HasSpaceForReplica(SegmentId segment) const override {
    return space_.HasSpaceForReplica(segment);
  }

  Duration GetOldestOperationAge() const override {
    const Time now = loop_.GetTime();
    const auto read_start = reader_.GetOldestStart();
    const Duration age =
        now - std::min({log_.GetSubmitTime().value_or(now), read_start ? read_start->time : now,
                        pager_.GetOldestReadTime().value_or(now)});
    return GetRetriedError().ok() ? std::min(age, hang_detector_.GetHangTime()) : age;
  }

  void SetProperties(std::string properties) override {
    PETAL_CHECK(properties.size() <= kMaxPropertiesSize);
    log_.ClearLossMark();
    BeginRecord(record_, RecordType::kSetProperties, {});
    AppendBytes(record_, AsBytes(properties));
    CommitRecord();
    StartBackgroundWork();
  }

  std::vector<SegmentId> ListReplicas() const override {
    std::vector<SegmentId> segments;
    for (const auto& [segment, replica] : state_.GetReplicas()) {
      if (segment.disk != kReservedDiskId && !replica->is_deleted) segments.push_back(segment);
    }
    return segments;
  }
  const ReplicaProgress& GetProgress(SegmentId segment) const override {
    return state_.GetReplica(segment).progress;
  }
  const std::deque<Change>& GetChanges(SegmentId segment) const override {
    return state_.GetReplica(segment).changes;
  }
  const LayerSet& GetLayers(SegmentId segment) const override {
    return state_.GetReplica(segment).layers;
  }
  uint64_t GetUsedBytes(SegmentId segment) const override {
    return state_.GetReplica(segment).GetDataBlockCount() * kBlockSize;
  }

  Status Write(SegmentId segment, const WriteStamp& stamp, uint64_t first_block,
               ByteSpan data) override {
    const uint64_t count = data.size() / kBlockSize;
    const BlockRange blocks = {first_block, first_block + count};
    PETAL_RETURN_IF_ERROR(log_.GetHealth());
    PETAL_RETURN_IF_ERROR(CheckDataSize(data));
    PETAL_RETURN_IF_ERROR(CheckRange(blocks, stamp.layer));
    PETAL_RETURN_IF_ERROR(
        CheckChange(segment, {stamp.version, blocks, stamp.layer, ChangeKind::kWrite}));
    PETAL_RETURN_IF_ERROR(space_.AdmitRecords(segment, blocks, {stamp.layer, stamp.layer + 1},
                                              {count, count}, IsDeferrable(&stamp)));
    BeginWriteRecord(RecordType::kWrite, segment, stamp);
    AppendValues(record_, blocks);
    const std::span<const Location> locations = StoreData(segment, first_block, data);
    for (uint64_t i = 0; i < count; ++i) {
      const ByteSpan block = data.subspan(i * kBlockSize, kBlockSize);
      AppendValues(record_,
                   IndexEntry{locations[i], ComputeDataChecksum(segment, first_block + i, block)});
    }
    CommitRequest(segment, count);
    return absl::OkStatus();
  }

  Status Zero(SegmentId segment, const WriteStamp& stamp, BlockRange blocks) override {
    PETAL_RETURN_IF_ERROR(log_.GetHealth());
    PETAL_RETURN_IF_ERROR(CheckRange(blocks, stamp.layer));
    PETAL_RETURN_IF_ERROR(
        CheckChange(segment, {stamp.version, blocks, stamp.layer, ChangeKind::kZero}));
    PETAL_RETURN_IF_ERROR(space_.AdmitZero(segment, blocks, stamp.layer, IsDeferrable(&stamp)));
    BeginWriteRecord(RecordType::kZero, segment, stamp);
    AppendValues(record_, blocks);
    CommitRequest(segment, 0);
    return absl::OkStatus();
  }

  Status Install(SegmentId segment, BlockRange blocks, LayerRange layers,
                 std::span<const BlockRecord> records, ByteSpan data, bool log_change) override {
    return ReplaceRecords(segment, nullptr, blocks, layers, records, data,
                          log_change ? kLogChangeFlag : 0);
  }

  Status WriteRecords(SegmentId segment, const WriteStamp& stamp, BlockRange blocks,
                      const RecordSet& content) override {
    return ReplaceRecords(segment, &stamp, blocks, {.begin = stamp.layer}, content.records,
                          AsBytes(content.data), 0);
  }

  Status Restore(SegmentId segment, const BlockRecord& record, ByteSpan data) override {
    if (record.block >= kSegmentBlockLimit) return absl::OkStatus();
    const BlockRange blocks = {record.block, record.block + 1};
    PETAL_RETURN_IF_ERROR(pager_.RequestIndex(segment, blocks));
    const std::optional<Layer> layer =
        FindChecksum(pager_.GetView(segment, blocks), record.block,
                     GetLayerGroup(GetLayers(segment), record.layer), record.checksum);
    if (!layer.has_value()) return absl::OkStatus();
    BlockRecord restored = record;
    restored.layer = *layer;
    return Install(segment, blocks, {*layer, *layer + 1}, {&restored, 1}, data,
                   /*log_change=*/false);
  }

  void SetProgress(SegmentId segment, const ReplicaProgress& progress) override {
    if (progress.IsComplete() && !GetProgress(segment).IsComplete())
      collector_.StartCollection(segment);
    const std::deque<Change>& changes = GetChanges(segment);
    const auto first_kept = std::ranges::find_if(
        changes, [&](const Change& change) { return change.version > progress.horizon; });
    checkpointer_.HandleChangesRemoval(segment, first_kept - changes.begin());
    if (progress.gap && progress.gap->delta_cursor != 0) log_.UpgradeFormat();
    BeginRecord(record_, RecordType::kSetProgress, segment);
    AppendProgress(record_, progress);
    AppendValues(record_, static_cast<uint64_t>(changes.end() - first_kept));
    CommitRecord();
  }

  void SetLayers(SegmentId segment, const LayerSet& layers) override {
    if (layers != GetLayers(segment)) collector_.StartCollection(segment);
    const ReplacedBlocks hiding = state_.GetReplica(segment).replaced_blocks.CopyHidingWrites();
    BeginRecord(record_, RecordType::kSetLayers, segment,
                hiding.IsEmpty() ? 0 : RecordHeader::kKeepsReplacedFlag);
    AppendLayers(record_, layers);
    if (!hiding.IsEmpty()) hiding.Encode(record_);
    CommitRecord();
  }

  void DeleteReplica(SegmentId segment) override {
    if (defragmenter_) defragmenter_->HandleReplicaDeletion(segment);
    if (state_.GetReplica(segment).leaves.GetEndBlock() == 0) return RemoveReplica(segment);
    checkpointer_.HandleChangesRemoval(segment, GetChanges(segment).size());
    BeginRecord(record_, RecordType::kClearReplica, segment);
    CommitRecord();
  }

  void SetDamageHandler(DamageHandler handler) override {
    reader_.SetDamageHandler(std::move(handler));
  }
  void Read(SegmentId segment, Layer layer, BlockRange blocks, ReadCallback on_done) override {
    activity_.RecordRequest();
    reader_.Read(segment, pager_, layer, blocks, std::move(on_done));
  }
  void ReadRecords(SegmentId segment, std::span<const BlockRange> ranges, Tombstones tombstones,
                   RecordsCallback on_done) override {
    std::vector<BlockRange> clamped(ranges.size());
    std::ranges::transform(ranges, clamped.begin(), ClampRange);
    activity_.RecordRequest();
    reader_.ReadRecords(segment, pager_, clamped, tombstones, std::move(on_done));
  }
  void ReadReplacedRecords(SegmentId segment, std::vector<BlockRecord> damaged,
                           RecordsCallback on_done) override {
    blockstore::ReadReplacedRecords(reader_, segment, state_.GetReplica(segment),
                                    std::move(damaged), std::move(on_done));
  }
  uint64_t GetKeptBlockCount() const override { return state_.GetKeptBlockCount(); }
  uint64_t GetKeptBlockCount(SegmentId segment) const override {
    return state_.GetReplica(segment).replaced_blocks.GetEntries().size();
  }
  bool NeedsKeptBlocks() const override { return space_.NeedsKeptBlocks(); }
  std::vector<BlockRange> ListReplacedRanges(SegmentId segment, Version last) const override {
    std::vector<BlockRange> ranges;
    for (const auto& write : state_.GetReplica(segment).replaced_blocks.GetWrites()) {
      if (write.version <= last) ranges.push_back(write.blocks);
    }
    return ranges;
  }
  void ReleaseReplacedBlocks(SegmentId segment, Version last,
                             std::span<const uint32_t> kept_checksums) override {
    if (GetKeptBlockCount(segment) == 0) return;
    if (log_.GetFormatVersion() >= kFormatVersionV07) {
      return ReleaseLocations(
          segment, state_.GetReplica(segment).replaced_blocks.ListUnneeded(last, kept_checksums));
    }
    BeginRecord(record_, RecordType::kReleaseReplaced, segment);
    AppendVersion(record_, last);
    CommitRecord();
  }
  std::vector<BlockRecord> ListRecords(SegmentId segment, BlockRange blocks) const override {
    std::vector<BlockRecord> records;
    const auto add_record = [&](uint64_t block, Layer layer, IndexEntry entry) {
      records.push_back({block, layer, entry.GetKind(), entry.checksum});
    };
    VisitRecords(GetView(segment, blocks), ClampRange(blocks), add_record, Tombstones::kHidingData);
    return records;
  }
  std::vector<ZeroRun> ListZeroRuns(SegmentId segment, BlockRange blocks,
                                    size_t max_run_count) const override {
    return blockstore::ListZeroRuns(GetView(segment, blocks), ClampRange(blocks), max_run_count);
  }
  std::vector<BlockRange> ListDamagedBlocks(SegmentId segment) const override {
    return blockstore::ListDamagedBlocks(state_.GetReplica(segment));
  }
  RangeEnd FindRangeEnd(SegmentId segment, BlockRange blocks, Tombstones tombstones,
                        uint64_t max_record_count) const override {
    // A view takes time by its leaves, and most results need few.
    for (uint64_t leaf_count = IndexPager::kPrefixLeafCount, end = 0;; leaf_count *= 4) {
      const BlockRange prefix = GetResidentPrefix(segment, blocks, leaf_count);
      const RangeEnd result =
          blockstore::FindRangeEnd(GetView(segment, prefix), prefix, tombstones, max_record_count);
      if (result.end < prefix.end || prefix.end == blocks.end ||
          std::exchange(end, prefix.end) == prefix.end)
        return result;
    }
  }
  RangeEnd FindLostRunEnd(SegmentId segment, BlockRange blocks) const override {
    blocks = GetResidentPrefix(segment, blocks);
    return blockstore::FindLostRunEnd(GetView(segment, blocks), blocks);
  }
  RecordBounds FindRecordBounds(SegmentId segment) const override {
    return blockstore::FindRecordBounds(state_.GetReplica(segment));
  }
  bool IsIndexResident(SegmentId segment, BlockRange blocks) const override {
    return pager_.IsResident(segment, blocks);
  }
  BlockRange GetIndexPrefix(SegmentId segment, BlockRange blocks) const override {
    return pager_.GetPrefix(segment, blocks);
  }
  void LoadIndex(SegmentId segment, BlockRange blocks, IndexCallback on_done) override {
    pager_.LoadIndex(segment, blocks, std::move(on_done));
  }
  Status RequestIndex(SegmentId segment, BlockRange blocks) override {
    return pager_.RequestIndex(segment, blocks);
  }
  std::vector<AllocatedExtent> GetExtents(SegmentId segment, Layer layer, BlockRange blocks,
                                          Layer head_layer) const override {
    return blockstore::GetExtents(GetView(segment, blocks), GetLayers(segment), layer,
                                  ClampRange(blocks), head_layer);
  }
  ChangedExtents CompareLayers(SegmentId segment, Layer base_layer, Layer layer,
                               BlockRange blocks) const override {
    blocks = GetResidentPrefix(segment, blocks);
    return blockstore::CompareLayers(GetView(segment, blocks), base_layer, layer, blocks);
  }
  SnapshotUsage MeasureSnapshots(SegmentId segment, std::span<const Layer> layers,
                                 uint64_t first_block) const override {
    const BlockRange blocks = GetResidentPrefix(segment, {first_block, kSegmentBlockLimit});
    return blockstore::MeasureSnapshots(GetView(segment, blocks), layers, blocks);
  }

 private:
  IndexView GetView(SegmentId segment, BlockRange blocks) const {
    return pager_.GetView(segment, blocks);
  }
  BlockRange GetResidentPrefix(SegmentId segment, BlockRange blocks,
                               uint64_t max_leaf_count = IndexPager::kPrefixLeafCount) const {
    blocks = ClampRange(blocks);
    const BlockRange prefix =
        pager_.GetResidentPrefix(segment, pager_.GetPrefix(segment, blocks, max_leaf_count));
    PETAL_CHECK(prefix.GetCount() > 0 || blocks.GetCount() == 0);
    return prefix;
  }

  std::vector<Location> AllocateLeafBlocks(uint64_t count, uint64_t replaced_count) override {
    return space_.AllocateLeafBlocks(count, replaced_count);
  }
  void CommitIndexRecord(ByteVector& record) override {
    AppendRecord(record);
    if (LoadStruct<RecordHeader>(record).type != RecordType::kPatchLeaf) space_.DrainFreeQueue();
  }
  void HandleAddedLocations(std::span<const Location> locations) override {
    orphan_reclaimer_.MarkReachable(locations);
  }
  void HandleLostLeaf() override { orphan_reclaimer_.SchedulePass(); }
  void RemoveReplica(SegmentId segment) override {
    checkpointer_.HandleReplicaDeletion(segment);
    BeginRecord(record_, RecordType::kDeleteReplica, segment);
    CommitRecord();
  }

  Status CheckLayers(SegmentId segment, BlockRange blocks, LayerRange layers) {
    return CheckLayerOrder(pager_, segment, state_.GetReplica(segment), blocks, layers);
  }

  Status CheckChange(SegmentId segment, const Change& change) {
    PETAL_RETURN_IF_ERROR(CheckChangeOrder(state_.GetReplica(segment), change));
    return CheckLayers(segment, change.blocks, {change.layer, change.layer + 1});
  }

  bool IsDeferrable(const WriteStamp* stamp) const {
    return keeps_replaced_blocks_ && stamp != nullptr && stamp->is_deferrable;
  }

  void BeginWriteRecord(RecordType type, SegmentId segment, const WriteStamp& stamp) {
    // A write without a watermark comes from no owner.
    const bool keeps_replaced = keeps_replaced_blocks_ && stamp.acknowledged != Version() &&
                                stamp.version > stamp.acknowledged;
    if (keeps_replaced) log_.UpgradeFormat(kFormatVersionV06);
    BeginRecord(record_, type, segment, keeps_replaced ? RecordHeader::kKeepsReplacedFlag : 0);
    AppendStamp(record_, stamp);
  }

  // `stamp` is null for an Install.
  Status ReplaceRecords(SegmentId segment, const WriteStamp* stamp, BlockRange blocks,
                        LayerRange layers, std::span<const BlockRecord> records, ByteSpan data,
                        uint8_t flags) {
    PETAL_RETURN_IF_ERROR(log_.GetHealth());
    PETAL_RETURN_IF_ERROR(CheckInstall(segment, blocks, layers, records, data));
    PETAL_RETURN_IF_ERROR(CheckLayers(segment, blocks, layers));
    const uint64_t damaged_count =
        std::ranges::count(records, RecordKind::kDamaged, &BlockRecord::kind);
    const uint64_t whiteout_count =
        std::ranges::count(records, RecordKind::kWhiteout, &BlockRecord::kind);
    const Replica& replica = state_.GetReplica(segment);
    std::vector<Location> duplicates;
    if (stamp == nullptr && !replica.progress.IsComplete() &&
        log_.GetFormatVersion() >= kFormatVersionV07)
      duplicates = replica.replaced_blocks.ListDuplicates(replica.progress.run_start, records);
    PETAL_RETURN_IF_ERROR(space_.AdmitRecords(segment, blocks, layers,
                                              {records.size(), data.size() / kBlockSize,
                                               damaged_count, whiteout_count, duplicates.size()},
                                              IsDeferrable(stamp)));
    if (stamp != nullptr || whiteout_count > 0) log_.UpgradeFormat(kFormatVersionV06);
    if (damaged_count > 0 && collector_.IsCompactionEnabled()) {
      log_.UpgradeFormat();
      flags |= kMatchLayerGroupFlag;
    }
    stamp == nullptr ? BeginRecord(record_, RecordType::kInstall, segment)
                     : BeginWriteRecord(RecordType::kWriteRecords, segment, *stamp);
    AppendValues(record_, blocks, layers, flags);
    auto next_location = StoreData(segment, blocks.begin, data).begin();
    for (const BlockRecord& record : records) {
      IndexEntry entry;
      if (record.kind == RecordKind::kData) {
        entry = {*next_location++, record.checksum};
      } else if (record.kind == RecordKind::kDamaged) {
        entry = {IndexEntry::kDamagedLocation, record.checksum};
      } else if (record.kind == RecordKind::kWhiteout) {
        entry = {IndexEntry::kWhiteoutLocation};
      } else if (record.kind == RecordKind::kLost) {
        log_.UpgradeFormat(kFormatVersionV06);
        entry = {IndexEntry::kLostLocation, record.checksum};
      }
      AppendValues(record_, IndexRecord{static_cast<uint32_t>(record.block), record.layer, entry});
    }
    CommitRequest(segment, data.size() / kBlockSize);
    ReleaseLocations(segment, std::move(duplicates));
    return absl::OkStatus();
  }

  void ReleaseLocations(SegmentId segment, std::vector<Location> locations) {
    std::ranges::sort(locations);
    for (std::span<const Location> rest = locations; !rest.empty();) {
      const size_t count = std::min<size_t>(rest.size(), kMaxReleasedLocationCount);
      BeginRecord(record_, RecordType::kReleaseLocations, segment);
      AppendArray(record_, rest.first(count));
      CommitRecord();
      rest = rest.subspan(count);
    }
  }

  // Adds whole blocks to the open batch, and returns their locations.
  std::span<const Location> StoreData(SegmentId segment, uint64_t first_block, ByteSpan data) {
    const auto& [locations, is_cold] =
        space_.Allocate(segment, first_block, data.size() / kBlockSize);
    for (size_t i = 0; i < locations.size(); ++i) {
      log_.AddData(locations[i], data.subspan(i * kBlockSize, kBlockSize), is_cold);
    }
    return locations;
  }

  // Commits the record of a Write, Zero or Install that stores `block_count` blocks.
  void CommitRequest(SegmentId segment, uint64_t block_count) {
    CommitRecord();
    activity_.RecordRequest();
    if (defragmenter_) defragmenter_->RecordWrite(segment, block_count);
  }

  void Relocate(SegmentId segment, std::span<const IndexRecord> records) {
    log_.UpgradeFormat();
    BeginRecord(record_, RecordType::kRelocate, segment);
    AppendArray(record_, records);
    CommitRecord();
  }

  BackgroundPacer MakePacer() const { return {loop_, activity_, options_.idle_time}; }

  void CommitRecord() {
    if (!log_.GetHealth().ok()) return;
    AppendRecord(record_);
    pager_.HandleMutation(LoadStruct<RecordHeader>(record_).segment);
  }

  void AppendRecord(ByteVector& unfinished_record) {
    const ByteSpan record = FinishRecord(unfinished_record);
    const bool is_applied = state_.Apply(record, space_.GetFreeQueue());
    PETAL_CHECK(is_applied);
    // Reads of a failed store still settle leaves.
    if (!log_.GetHealth().ok()) return;
    checkpointer_.Advance(record.size() + log_.AppendRecord(record));
    if (log_.GetOpenBytes() >= options_.max_batch_bytes) log_.SealBatch();
    UpdateLogReservation();
    discarder_.HandleMutation();
    flusher_.HandleRecord();
  }

  void StartBackgroundWork() {
    if (std::exchange(has_background_work_, true)) return;
    collector_.ResumeCollections();
    orphan_reclaimer_.ResumePass();
    UpdateLogReservation();
  }

  // Mutations pay for checkpoints, but a full device may get none until its reservation shrinks.
  // Nor may a log wait for them that is damaged, or that overflows without parity records.
  void UpdateLogReservation() {
    space_.GetLogReservation().Update();
    if (!has_background_work_) return;
    const bool is_reclaimable = space_.GetLogReservation().IsReclaimable();
    const bool is_unprotected =
        log_.GetCheckpointState().replay_start.position < unprotected_log_end_;
    if (!(is_reclaimable || is_unprotected || metadata_scrubber_.NeedsCheckpoint()) ||
        !log_.GetHealth().ok())
      return;
    reclaim_timer_.StartIfIdle(kReclaimInterval, [this, is_reclaimable] {
      if (is_reclaimable) MarkCovered("blockstore.log_reservation_reclaimed");
      if (log_.GetOpenBytes() < options_.max_batch_bytes && !IsAtPendingLimit() &&
          (is_reclaimable || space_.HasSpaceForCheckpoint())) {
        checkpointer_.AppendImages(kReclaimStepBytes);
      }
      UpdateLogReservation();
    });
  }

  void CollectSlice(RecordType type, SegmentId segment, BlockRange blocks) {
    if (type == RecordType::kCompact) log_.UpgradeFormat();
    BeginRecord(record_, type, segment);
    AppendValues(record_, blocks);
    CommitRecord();
  }

  EventLoop& loop_;
  const BlockStoreOptions options_;
  HostCounter* host_counter_ = nullptr;
  bool has_background_work_ = false;
  bool keeps_replaced_blocks_ = false;
  // The log before this position may overflow, and has no parity records.
  uint64_t unprotected_log_end_ = 0;
  const std::unique_ptr<RecoveredStore> store_;
  StoreState& state_;
  const std::string uuid_;
  HangDetector hang_detector_;
  // Every write must use it.
  FlushMonitor flush_monitor_{hang_detector_};
  LogWriter log_;
  Checkpointer checkpointer_;
  BlockReader reader_;
  mutable IndexPager pager_;  // A query settles leaves, which changes no answer.
  SpaceManager space_;
  IndexFlusher flusher_;
  ByteVector record_;
  IndexCollector collector_;
  Timer reclaim_timer_;
  ForegroundActivity activity_{log_, reader_};
  BlockMover mover_;
  std::optional<Defragmenter> defragmenter_;
  Discarder discarder_;
  StoreGrower grower_{loop_, flush_monitor_, *store_, log_, space_};
  MetadataScrubber metadata_scrubber_;
  OrphanReclaimer orphan_reclaimer_{loop_, state_, log_, pager_};
};

}  // namespace
}  // namespace blockstore

Task<StatusOr<std::unique_ptr<BlockStore>>> BlockStore::Format(EventLoop& loop, Device& device,
                                                               BlockStoreOptions options) {
  const blockstore::DeviceIo io = {loop, device};
  PETAL_CO_RETURN_IF_ERROR(co_await blockstore::FormatDevice(io, options.log_block_count));
  co_return co_await Open(loop, device, options);
}

Task<StatusOr<std::unique_ptr<BlockStore>>> BlockStore::Open(EventLoop& loop, Device& device,
                                                             BlockStoreOptions options) {
  const blockstore::DeviceIo io = {loop, device};
  PETAL_CO_ASSIGN_OR_RETURN(auto store, co_await blockstore::RecoverStore(io, options));
  if (options.admit_store) {
    Task<Status> admission =
        options.admit_store(store->superblock.FormatUuid(), store->state.GetProperties());
    PETAL_CO_RETURN_IF_ERROR(co_await admission);
  }
  PETAL_CO_RETURN_IF_ERROR(co_await blockstore::CommitRecovery(io, *store));
  // Frames save requests at the price of bytes.
  if (!device.HasBandwidthLimit()) blockstore::ReserveIntentRings(options, *store);
  co_return std::make_unique<blockstore::LoggedBlockStore>(loop, device, options, std::move(store));
}

}  // namespace petal
