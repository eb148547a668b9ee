#include "blockstore/log/recovery.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/coverage.h"
#include "blockstore/heap_prefault.h"
#include "blockstore/log/intent_recovery.h"
#include "blockstore/log/parity_table.h"
#include "blockstore/log/replay_filter.h"
#include "blockstore/run_in_parallel.h"
#include "blockstore/space/free_space_builder.h"
#include "blockstore/superblock.h"

namespace petal::blockstore {
namespace {

struct StoredCommit : CommitBlock {
  CommitMode mode = CommitMode::kSingle;
};

// A slot's status is NotFound if its content is invalid, and DataLoss if it cannot be read.
using CommitSlots = std::array<StatusOr<StoredCommit>, kCommitSlotCount>;

// The most data blocks that are read at once to verify the last batch.
constexpr size_t kVerifyBlockCount = 256;
// Each thread holds its own bitmap of the device for a moment.
constexpr uint64_t kMaxThreadCount = 8;

Task<CommitSlots> ReadCommitSlots(DeviceIo io, const Superblock& superblock) {
  CommitSlots slots;
  const BlockBuffer buffer(1);
  const MutableByteSpan block = buffer.GetBlocks(0);
  for (Location i = 0; i < kCommitSlotCount; ++i) {
    const Status status = co_await io.Read(kSuperblockCount + i, block);
    if (!status.ok()) {
      slots[i] = absl::DataLossError("cannot read a commit block: " + GetMessage(status));
      continue;
    }
    const std::optional<Commit> commit = DecodeCommit(superblock, block);
    const CommitMode mode = GetCommitMode(block);
    if (!commit.has_value() || mode > CommitMode::kPair ||
        kSuperblockCount + i - commit->GetLocation(mode) >= Commit::GetCopyCount(mode)) {
      slots[i] = absl::NotFoundError("invalid commit block");
      continue;
    }
    const ByteSpan tail = block.subspan(kLogPayloadOffset, commit->end.position % kLogPayloadSize);
    slots[i] = StoredCommit{
        {*commit, ByteVector(tail.begin(), tail.end()), GetOverflowLinks(block)}, mode};
  }
  co_return slots;
}

// Returns whether every block matches its checksum. One that cannot be read counts as
// `accepts_read_error`.
Task<bool> VerifyData(DeviceIo io, const Superblock& superblock,
                      std::span<const DataReference> references, bool accepts_read_error) {
  for (const DataReference& reference : references) {
    if (reference.entry.location >= superblock.block_count) co_return false;
  }
  const BlockBuffer buffer(std::min(references.size(), kVerifyBlockCount));
  bool is_intact = true;
  while (is_intact && !references.empty()) {
    std::vector<Future<Status>> results;
    for (size_t i = 0; i < std::min(references.size(), kVerifyBlockCount); ++i) {
      results.push_back(io.Read(references[i].entry.location, buffer.GetBlocks(i)));
    }
    for (size_t i = 0; i < results.size(); ++i) {
      Future<Status>& result = results[i];
      const Status status = co_await result;
      const DataReference& reference = references[i];
      is_intact &= !status.ok()
                       ? accepts_read_error
                       : ComputeDataChecksum(reference.segment, reference.block,
                                             buffer.GetBlocks(i)) == reference.entry.checksum;
    }
    references = references.subspan(results.size());
  }
  co_return is_intact;
}

// Returns whether all log blocks and data of the batch that `last` ends have reached the device.
Task<StatusOr<bool>> IsBatchComplete(DeviceIo io, const Superblock& superblock,
                                     const CommitBlock& last) {
  std::vector<DataReference> references;
  const RecordVisitor visitor = [&references](uint64_t, ByteSpan record) {
    ListDataReferences(record, references);
    return true;
  };
  const LogCursor begin = last.commit.batch_begin;
  const StatusOr<LogLayout> layout =
      co_await LogLayout::Load(io, superblock, last.commit, last.overflow_links, begin);
  Status status = layout.status();
  if (status.ok()) status = co_await ReadLog(io, *layout, begin, last, visitor);
  // A read error is no sign of a torn write, so it drops no batch that may be acknowledged.
  const bool may_be_acknowledged = !last.commit.NeedsConfirmation();
  if (absl::IsUnavailable(status) && may_be_acknowledged)
    co_return absl::DataLossError(status.message());
  if (!status.ok()) co_return false;
  co_return co_await VerifyData(io, superblock, references, may_be_acknowledged);
}

// Returns the slots of the commit `sequence`.
std::span<const StatusOr<StoredCommit>> GetSlots(const CommitSlots& slots, uint64_t sequence,
                                                 CommitMode mode) {
  return std::span(slots).subspan(Commit{.sequence = sequence}.GetLocation(mode) - kSuperblockCount,
                                  Commit::GetCopyCount(mode));
}

// Returns the commit of the last batch that is complete or may have been confirmed. It sets
// `has_dropped_batch` if that is not the newest one, which requires `may_drop_batch`.
Task<StatusOr<StoredCommit>> FindLastCommit(DeviceIo io, const Superblock& superblock,
                                            const CommitSlots& slots, bool may_drop_batch,
                                            bool& has_dropped_batch) {
  const Status damaged = absl::DataLossError("the latest commit blocks are damaged");
  const auto newest_slot = std::ranges::max_element(slots, {}, [](const auto& slot) {
    return slot.ok() ? std::optional(slot->commit.sequence) : std::nullopt;
  });
  if (!newest_slot->ok()) co_return damaged;
  const StoredCommit& newest = **newest_slot;
  const uint64_t sequence = newest.commit.sequence;
  const CommitMode next_mode =
      newest.mode == CommitMode::kSingle ? CommitMode::kSingle : CommitMode::kPair;
  const auto next_slots = GetSlots(slots, sequence + 1, next_mode);
  // One slot that keeps its earlier content proves that the batch was not acknowledged.
  if (std::ranges::none_of(next_slots, [](const auto& slot) { return slot.ok(); })) {
    // A crash tears one commit at most. Two invalid ones may hide an acknowledged batch.
    if (next_mode == CommitMode::kSingle && !GetSlots(slots, sequence + 2, next_mode)[0].ok())
      co_return damaged;
    if (newest.commit.NeedsConfirmation()) {
      // The next commit, whether torn or damaged, was written after this batch was durable.
      MarkCovered("blockstore.invalid_confirmation");
      co_return newest;
    }
    if (absl::IsDataLoss(next_slots[0].status())) co_return next_slots[0].status();
  }
  if (!may_drop_batch) co_return newest;
  PETAL_CO_ASSIGN_OR_RETURN(const bool is_complete,
                            co_await IsBatchComplete(io, superblock, newest));
  if (is_complete) co_return newest;

  MarkCovered("blockstore.torn_batch_dropped");
  const auto previous = std::ranges::find_if(slots, [&](const auto& slot) {
    return slot.ok() && slot->commit.sequence == sequence - 1 &&
           slot->commit.end == newest.commit.batch_begin;
  });
  if (previous == slots.end())
    co_return absl::DataLossError("the commit block before the torn batch is damaged");
  spdlog::warn("dropping batch {} of a device, which is incomplete and {}",
               newest.commit.batch_number,
               newest.commit.NeedsConfirmation() ? "was not acknowledged"
                                                 : "is the last of an earlier release");
  has_dropped_batch = true;
  co_return *previous;
}

// Sets `store.last`, and the fields that describe its blocks.
Task<Status> LoadLastCommit(DeviceIo io, bool may_drop_batch, RecoveredStore& store) {
  const CommitSlots slots = co_await ReadCommitSlots(io, store.superblock);
  PETAL_CO_ASSIGN_OR_RETURN(const StoredCommit last,
                            co_await FindLastCommit(io, store.superblock, slots, may_drop_batch,
                                                    store.has_dropped_batch));
  store.last = {last.commit, last.log_tail, last.overflow_links};
  store.commit_mode = last.mode;
  // A commit also writes parity of the batch before it.
  store.unconfirmed_parity_position = last.commit.batch_begin.position;
  for (const StatusOr<StoredCommit>& slot : slots) {
    if (slot.ok() && slot->commit.sequence + 1 == last.commit.sequence)
      store.unconfirmed_parity_position = slot->commit.batch_begin.position;
  }
  Location location = last.commit.GetLocation(last.mode);
  for (const StatusOr<StoredCommit>& copy : GetSlots(slots, last.commit.sequence, last.mode)) {
    if (!copy.ok() || copy->commit.checksum != last.commit.checksum) {
      EncodeCommit(store.superblock, last.commit, last.log_tail,
                   store.missing_commit_copy[location], last.mode, last.overflow_links);
    }
    ++location;
  }
  co_return absl::OkStatus();
}

Task<Status> WriteBlock(DeviceIo io, Location location, const BlockBytes& block) {
  const BlockBuffer buffer(1);
  std::ranges::copy(block, buffer.GetBlocks(0).begin());
  co_return co_await io.WriteDurably(location, buffer.GetBlocks(0));
}

Task<Status> WriteRepairs(DeviceIo io, const BlockRepairs& repairs) {
  for (const auto& repair : repairs) {
    PETAL_CO_RETURN_IF_ERROR(co_await WriteBlock(io, repair.first, repair.second));
  }
  co_return absl::OkStatus();
}

Task<Status> RewriteSuperblocks(DeviceIo io, Superblock superblock) {
  BlockBytes block;
  EncodeSuperblock(superblock, block);
  // One at a time, because a power loss may leave the block that is being written unreadable.
  for (Location location = 0; location < kSuperblockCount; ++location) {
    PETAL_CO_RETURN_IF_ERROR(co_await WriteBlock(io, location, block));
  }
  co_return absl::OkStatus();
}

// Advances `store.last` by an empty batch.
Task<Status> WriteEmptyCommit(DeviceIo io, RecoveredStore& store) {
  Commit& commit = store.last.commit;
  commit.BeginNextBatch();
  commit.checkpoint.last_overflow_location = store.log_layout.GetLastOverflowLocation();
  store.last.overflow_links = store.log_layout.GetLastOverflowLinks();
  const CommitMode mode = commit.ChooseMode(store.commit_mode, store.superblock.version);
  store.commit_mode = mode;
  const Location copy_count = Commit::GetCopyCount(mode);
  const BlockBuffer buffer(copy_count);
  for (Location i = 0; i < copy_count; ++i) {
    EncodeCommit(store.superblock, commit, store.last.log_tail, buffer.GetBlocks(i), mode,
                 store.last.overflow_links);
  }
  co_return co_await io.WriteDurably(commit.GetLocation(mode), buffer.GetBlocks(0, copy_count));
}

Task<Status> RewriteLogParity(DeviceIo io, RecoveredStore& store, uint64_t begin_position) {
  // A scrub may have left bad sectors before the start of the replay.
  const uint64_t begin_index =
      std::max(store.log_layout.GetStripeStart(begin_position / kLogPayloadSize),
               store.last.commit.checkpoint.replay_start.position / kLogPayloadSize);
  PETAL_CO_ASSIGN_OR_RETURN(
      store.log_parity, co_await WriteLogParity(io, store.log_layout, begin_index,
                                                store.last.commit.end.position / kLogPayloadSize));
  co_return absl::OkStatus();
}

// The parity that the last two batches or a dropped one have changed may be torn or outdated. An
// earlier release updates none.
Task<Status> RefreshLogParity(DeviceIo io, RecoveredStore& store) {
  store.log_parity.resize(store.log_layout.GetParityStride());
  if (!store.log_layout.GetParityLocation(0).has_value()) co_return absl::OkStatus();
  const Commit& commit = store.last.commit;
  uint64_t position = commit.checkpoint.replay_start.position;
  if (commit.NeedsConfirmation()) position = std::max(position, store.unconfirmed_parity_position);
  co_return co_await RewriteLogParity(io, store, position);
}

// Writes the parity of the whole log if it is missing or has another stride.
Task<Status> UpgradeLogParity(DeviceIo io, RecoveredStore& store) {
  const bool has_new_table = AddParityTable(store);
  const uint64_t stride = store.superblock.ChooseParityStride();
  if (!store.log_layout.GetParityLocation(0).has_value() ||
      (!has_new_table && store.superblock.parity_stride == stride)) {
    co_return absl::OkStatus();
  }
  store.log_layout.SetParityStride(stride);
  store.log_parity.resize(stride);
  PETAL_CO_RETURN_IF_ERROR(
      co_await RewriteLogParity(io, store, store.last.commit.checkpoint.replay_start.position));
  if (has_new_table) {
    PETAL_CO_RETURN_IF_ERROR(co_await WriteParityTable(io, store.superblock, store.parity_table));
  }
  store.superblock.parity_stride = stride;
  co_return co_await RewriteSuperblocks(io, store.superblock);
}

Task<> LoadCheckpointPrefixParity(DeviceIo io, RecoveredStore& store) {
  const Commit& commit = store.last.commit;
  const LogLayout& layout = store.log_layout;
  const uint64_t begin_index = commit.checkpoint.replay_start.position / kLogPayloadSize;
  const uint64_t end_index = commit.checkpoint.next_replay_start.position / kLogPayloadSize;
  if (store.superblock.version < kFormatVersionV07 ||
      commit.checkpoint.phase == CheckpointPhase::kIdle ||
      layout.GetStripeStart(commit.end.position / kLogPayloadSize) >= begin_index) {
    co_return;
  }
  store.checkpoint_prefix_parity = co_await ComputeStripeParity(io, layout, begin_index, end_index);
}

Task<Status> ReplayLog(DeviceIo io, RecoveredStore& store, size_t thread_count) {
  const CheckpointState& checkpoint = store.last.commit.checkpoint;
  StatusOr<LogLayout> layout = co_await LogLayout::Load(
      io, store.superblock, store.last.commit, store.last.overflow_links, checkpoint.replay_start);
  if (!layout.ok()) co_return layout.status();
  store.log_layout = *std::move(layout);
  co_await LoadParityTable(io, store);
  store.log_layout.SetParityLocations(store.parity_table.parity_locations);
  const ImageStart start = co_await FindReplayStart(io, store.log_layout, checkpoint);
  const bool skips_images = start.cursor != checkpoint.replay_start;
  if (skips_images) MarkCovered("blockstore.superseded_images_skipped");
  ReplayFilter filter(checkpoint, start.segment);
  FreeQueue freed;  // Unused: the free space is rebuilt from the final index.
  const RecordVisitor visitor = [&](uint64_t position, ByteSpan record) {
    const auto header = LoadStruct<RecordHeader>(record);
    if (skips_images && position == start.cursor.position &&
        (header.type != RecordType::kReplicaImage || header.segment != start.segment)) {
      return false;
    }
    freed.Drain([](Location) {});
    if (filter.IsNeeded(position, header)) return store.state.Apply(record, freed);
    store.state.ApplyLocationChanges(record, freed);
    return true;
  };
  // The index takes about as much memory as the log of its checkpoint.
  const uint64_t index_size = std::min(checkpoint.image_end - checkpoint.replay_start.position,
                                       store.superblock.GetLogCapacity() / 2);
  const HeapPrefault prefault(index_size * 15 / 16, thread_count / 2);
  store.state.BeginReplay();
  const Status status =
      co_await ReadLog(io, store.log_layout, start.cursor, store.last, visitor, &store.repairs);
  store.state.FinishReplay(thread_count);
  co_return status;
}

bool IsValidCheckpoint(const CheckpointState& checkpoint, const StoreState& state) {
  if (!checkpoint.IsWithinReplica()) return true;
  if (checkpoint.phase == CheckpointPhase::kLeaves) {
    return checkpoint.next_page_index < state.GetReplica(checkpoint.segment).leaves.GetEndBlock();
  }
  return checkpoint.phase <= CheckpointPhase::kPages &&
         state.GetReplicas().contains(checkpoint.segment) &&
         checkpoint.unsaved_change_count <= state.GetReplica(checkpoint.segment).changes.size() &&
         checkpoint.next_page_index < kPageIndexLimit;
}

// Returns nullopt if a location is outside the data area or is used twice.
std::optional<FreeSpaceMap> FindFreeSpace(const RecoveredStore& store, size_t thread_count) {
  const Superblock& superblock = store.superblock;
  std::vector<const Replica*> replicas;
  for (const auto& [segment, replica] : store.state.GetReplicas())
    replicas.push_back(replica.get());
  // Each builder takes memory by the size of the device, and only unpaged records are its work.
  const uint64_t unpaged_count =
      store.state.GetDataBlockCount() - store.state.GetPagedLocations().GetCount();
  thread_count = std::min<uint64_t>(
      thread_count, 1 + 2 * kMaxThreadCount * unpaged_count / superblock.block_count);
  std::deque<FreeSpaceBuilder> builders;
  while (builders.size() < thread_count) {
    builders.emplace_back(superblock.GetFirstDataLocation(), superblock.block_count);
  }
  RunInParallel(thread_count, replicas.size(), [&](size_t thread_index, size_t index) {
    FreeSpaceBuilder& builder = builders[thread_index];
    replicas[index]->index.ForEachEntryChunk([&](auto entries) { builder.AddUsed(entries); });
    builder.AddUsed(replicas[index]->replaced_blocks.GetEntries());
    for (const PendingMutation& pending : replicas[index]->leaves.GetPendingMutations()) {
      for (const IndexRecord& record : pending.records) builder.AddUsed({&record.entry, 1});
    }
  });
  store.state.GetPagedLocations().ForEachGroup(
      [&](uint64_t group_index, uint64_t bits) { builders[0].AddUsedGroup(group_index, bits); });
  for (const LogLayout::OverflowBlock& block : store.log_layout.GetOverflowBlocks()) {
    const IndexEntry entry = {block.location};
    builders[0].AddUsed({&entry, 1});
  }
  for (uint64_t index = 0; index < superblock.CountInnerParityBlocks(); ++index) {
    const IndexEntry entry = {static_cast<Location>(superblock.parity_location + index)};
    builders[0].AddUsed({&entry, 1});
  }
  for (size_t i = 1; i < thread_count; ++i) builders[0].Merge(builders[i]);
  return std::move(builders[0]).Finish();
}

// Fails with Unavailable if the device cannot read the log.
Task<Status> LoadStore(DeviceIo io, const BlockStoreOptions& options, bool may_drop_batch,
                       RecoveredStore& store) {
  std::optional<Location> damaged_location;
  PETAL_CO_ASSIGN_OR_RETURN(store.superblock, co_await LoadSuperblock(io, damaged_location));
  if (options.on_uuid) options.on_uuid(store.superblock.FormatUuid());
  if (damaged_location.has_value()) {
    MarkCovered("blockstore.superblock_repaired");
    EncodeSuperblock(store.superblock, store.repairs[*damaged_location]);
  }
  PETAL_CO_RETURN_IF_ERROR(co_await LoadLastCommit(io, may_drop_batch, store));
  co_await ReadIntentLog(io, store);
  OverlayDevice overlay(io.device, store.frame_blocks);
  const DeviceIo replay_io = {io.loop, overlay};
  const Commit& commit = store.last.commit;
  const uint64_t replay_size = commit.end.position - commit.checkpoint.replay_start.position;
  const size_t thread_count =
      std::clamp<uint64_t>(replay_size / options.log_bytes_per_recovery_thread, 1, kMaxThreadCount);
  PETAL_CO_RETURN_IF_ERROR(co_await ReplayLog(replay_io, store, thread_count));
  std::optional<FreeSpaceMap> free_space = FindFreeSpace(store, thread_count);
  if (!IsValidCheckpoint(commit.checkpoint, store.state) || !free_space.has_value()) {
    co_return absl::DataLossError("the log describes an inconsistent state");
  }
  store.free_space = *std::move(free_space);
  ReserveParityTable(store);
  co_return absl::OkStatus();
}

}  // namespace

Task<StatusOr<std::unique_ptr<RecoveredStore>>> RecoverStore(DeviceIo io,
                                                             const BlockStoreOptions& options) {
  // A killed process leaves writes in the device's cache. Nothing may be built on them until they
  // are durable.
  PETAL_CO_RETURN_IF_ERROR(co_await io.Flush());
  auto store = std::make_unique<RecoveredStore>();
  const Status status = co_await LoadStore(io, options, /*may_drop_batch=*/true, *store);
  if (status.ok()) co_return store;
  if (absl::IsUnavailable(status)) co_return absl::DataLossError(status.message());
  if (!store->has_dropped_batch) co_return status;
  // The batch may be durable and damaged. A torn successor can then have reused the log before it.
  store = std::make_unique<RecoveredStore>();
  const Status retry_status = co_await LoadStore(io, options, /*may_drop_batch=*/false, *store);
  if (!retry_status.ok()) co_return status;
  MarkCovered("blockstore.damaged_batch_kept");
  spdlog::warn("keeping batch {} of a device with its damage, because the log before it is lost",
               store->last.commit.batch_number);
  co_return store;
}

Task<Status> CommitRecovery(DeviceIo io, RecoveredStore& store) {
  PETAL_CO_RETURN_IF_ERROR(co_await WriteFrameBlocks(io, store));
  PETAL_CO_RETURN_IF_ERROR(co_await WriteRepairs(io, store.repairs));
  // Otherwise the next commit would overwrite all but one valid commit block.
  PETAL_CO_RETURN_IF_ERROR(co_await WriteRepairs(io, store.missing_commit_copy));
  // Both steps precede the commits, after which a further recovery would take the parity as valid.
  PETAL_CO_RETURN_IF_ERROR(co_await RefreshLogParity(io, store));
  if (store.parity_table.table_locations.empty() &&
      std::exchange(store.superblock.parity_table_location, 0) != 0) {
    PETAL_CO_RETURN_IF_ERROR(co_await RewriteSuperblocks(io, store.superblock));
  }
  // A dropped batch is replaced in its own slot, because a torn write to the next would confirm it.
  // The outcome of the intent log needs two commit blocks too, like any acknowledged batch.
  if (store.has_dropped_batch || store.has_read_intent_log) {
    PETAL_CO_RETURN_IF_ERROR(co_await WriteEmptyCommit(io, store));
  }
  // Confirms the last batch. That ends its verification, so all free locations can be reused.
  PETAL_CO_RETURN_IF_ERROR(co_await WriteEmptyCommit(io, store));
  const Status parity_status = co_await UpgradeLogParity(io, store);
  if (!parity_status.ok()) {
    spdlog::warn("the log of a device has no parity until its next start: {}",
                 GetMessage(parity_status));
    store.log_layout.SetParityLocations({});
  }
  co_await LoadCheckpointPrefixParity(io, store);
  if (ReserveSpareParity(store)) co_return co_await RewriteSuperblocks(io, store.superblock);
  co_return absl::OkStatus();
}

}  // namespace petal::blockstore
