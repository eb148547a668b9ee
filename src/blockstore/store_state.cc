#include "blockstore/store_state.h"

#include <numeric>

#include "blockstore/run_in_parallel.h"
#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

uint64_t GetReplicaImageSize(const Replica& replica) {
  constexpr uint64_t kFixedSize = 109;  // A kReplicaImage and an empty kPagesImage.
  constexpr uint64_t kLeavesImageSize = sizeof(RecordHeader) + 2;
  constexpr uint64_t kGapSize = 33;
  constexpr uint64_t kDeltaCursorSize = 20;
  const std::optional<Gap>& gap = replica.progress.gap;
  return kFixedSize + (replica.leaves.GetEndBlock() > 0 ? kLeavesImageSize : 0) +
         (gap ? kGapSize : 0) + (gap && gap->delta_cursor != 0 ? kDeltaCursorSize : 0) +
         replica.layers.snapshots.size() * sizeof(Layer) +
         (replica.changes.empty() ? 0 : sizeof(RecordHeader)) +
         replica.changes.size() * kEncodedChangeSize + replica.index.GetEncodedSize() +
         (replica.replaced_blocks.IsEmpty() ? 0 : sizeof(RecordHeader)) +
         replica.replaced_blocks.GetEncodedSize();
}

std::vector<IndexRecord> ReadIndexRecords(ByteReader& reader) {
  return reader.ReadArray<IndexRecord>(reader.GetRemainingSize() / sizeof(IndexRecord));
}

bool ApplyLeaves(ByteReader& reader, Replica& replica) {
  const uint64_t former_end = replica.leaves.GetEndBlock();
  if (!replica.leaves.ApplyLeaves(reader)) return false;
  if (replica.leaves.GetEndBlock() > former_end && replica.index.GetEncodedSize() > 0) {
    FreeQueue moved_entries;
    replica.index.Erase({former_end, replica.leaves.GetEndBlock()}, {}, moved_entries);
  }
  return true;
}

// The other types come from the background, which also works on the leaves of deleted replicas.
bool CreatesReplica(RecordType type) {
  return type <= RecordType::kSetLayers || type == RecordType::kWriteRecords;
}

// The other types leave the index and the layers alone, or, as kReplicaImage, replace them whole.
bool DependsOnDeferredWrites(RecordType type) {
  return type != RecordType::kWrite && type != RecordType::kSetProgress &&
         type != RecordType::kReplicaImage && type != RecordType::kChangesImage &&
         type != RecordType::kPatchLeaf;
}

void ReleaseAllWrites(Replica& replica, FreeQueue& freed) {
  replica.replaced_blocks.ReleaseWrites([](Version) { return true; }, freed);
}

// A stable radix sort.
void SortByPage(std::vector<IndexRecord>& records) {
  constexpr uint64_t kRadix = 256;
  const uint64_t max_block = std::ranges::max(records, {}, &IndexRecord::block).block;
  std::vector<IndexRecord> sorted(records.size());
  for (int shift = std::countr_zero(kPageBlockCount); max_block >> shift != 0;
       shift += std::countr_zero(kRadix)) {
    std::array<size_t, kRadix> positions = {};
    for (const IndexRecord& record : records) ++positions[(record.block >> shift) % kRadix];
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), size_t{0});
    for (const IndexRecord& record : records) {
      sorted[positions[(record.block >> shift) % kRadix]++] = record;
    }
    records.swap(sorted);
  }
}

}  // namespace

const Replica& StoreState::GetReplica(SegmentId segment) const {
  const auto replica = replica_lookup_.find(segment);
  return replica == replica_lookup_.end() ? empty_replica_ : *replica->second;
}

uint64_t StoreState::EstimateMemorySize() const {
  // A Leaf, and its slot in the directory.
  constexpr uint64_t kLeafMemorySize = 80;
  return EstimateLoggedMemorySize() + change_count_ * sizeof(Change) +
         kept_block_count_ * sizeof(IndexEntry) + replicas_.size() * sizeof(Replica) +
         leaf_totals_.leaf_count * kLeafMemorySize + paged_locations_.GetSize();
}

void StoreState::ApplyLocationChanges(ByteSpan record, FreeQueue& freed) {
  ByteReader reader(record);
  ReplacedBlocks replaced;
  ReadLocationChanges(reader.Read<RecordHeader>().type, reader, freed, replaced);
}

void StoreState::ReadLocationChanges(RecordType type, ByteReader& reader, FreeQueue& freed,
                                     ReplacedBlocks& replaced) {
  if (type == RecordType::kStoreLeaves) {
    reader.ReadBytes(reader.Read<uint32_t>() * sizeof(IndexRecord));
  } else if (type != RecordType::kPatchLeaf && type != RecordType::kFreeOrphans) {
    return;
  }
  paged_locations_.ApplyChanges(reader, freed, replaced);
}

bool StoreState::Apply(ByteSpan record, FreeQueue& freed) {
  ByteReader reader(record);
  const auto header = reader.Read<RecordHeader>();
  if (header.type == RecordType::kSetProperties) {
    properties_ = AsStringView(reader.ReadBytes(reader.GetRemainingSize()));
    return true;
  }
  if (header.type == RecordType::kLocationsImage)
    return paged_locations_.DecodeChunk(reader) && reader.IsValid();
  if (header.type == RecordType::kFreeOrphans) {
    ReplacedBlocks replaced;
    paged_locations_.ApplyChanges(reader, freed, replaced);
    return reader.IsValid();
  }

  const auto [position, is_new] = replica_lookup_.try_emplace(header.segment);
  if (is_new) position->second = (replicas_[header.segment] = std::make_unique<Replica>()).get();
  Replica& replica = *position->second;
  if (!is_new) AddToTotals(header.segment, replica, -1);
  if (DependsOnDeferredWrites(header.type)) ApplyDeferredWrites(replica, freed);
  ReadLocationChanges(header.type, reader, freed, replica.replaced_blocks);
  if (header.type == RecordType::kDeleteReplica) {
    replica.index.Clear({0, kSegmentBlockLimit}, freed);
    ReleaseAllWrites(replica, freed);
    replica_lookup_.erase(position);
    replicas_.erase(header.segment);
    return true;
  }
  const bool is_valid = ApplyToReplica(header, reader, replica, freed);
  AddToTotals(header.segment, replica, 1);
  return is_valid && reader.IsValid() && reader.GetRemainingSize() == 0;
}

void StoreState::FinishReplay(size_t thread_count) {
  std::vector<Replica*> replicas;
  for (const auto& [segment, replica] : replicas_) replicas.push_back(replica.get());
  RunInParallel(thread_count, replicas.size(), [&replicas](size_t, size_t index) {
    FreeQueue freed;
    ApplyDeferredWrites(*replicas[index], freed);
  });
  is_replaying_ = false;
  for (const auto& [segment, replica] : replicas_) AddToTotals(segment, *replica, 1);
}

void StoreState::AddToTotals(SegmentId segment, const Replica& replica, int sign) {
  if (is_replaying_) return;
  data_block_count_ += sign * replica.index.GetDataBlockCount();
  if (segment.disk == kReservedDiskId) {
    reserved_block_count_ += sign * replica.index.GetDataBlockCount();
  }
  unpaged_memory_size_ += sign * replica.index.EstimateMemorySize();
  leaf_totals_.Add(replica.leaves.GetTotals(), sign);
  kept_block_count_ += sign * replica.replaced_blocks.GetEntries().size();
  change_count_ += sign * replica.changes.size();
  image_size_ += sign * GetReplicaImageSize(replica);
}

// Writes to different pages commute, and the sort keeps the order of those to the same page.
void StoreState::ApplyDeferredWrites(Replica& replica, FreeQueue& freed) {
  if (replica.deferred_writes.empty()) return;
  std::vector<IndexRecord> writes = std::exchange(replica.deferred_writes, {});
  size_t tail_size = 0;
  for (const auto& write : replica.deferred_tail) tail_size += write.entry_count;
  const std::vector<IndexRecord> tail(writes.end() - static_cast<ptrdiff_t>(tail_size),
                                      writes.end());
  writes.resize(writes.size() - tail_size);
  if (!writes.empty()) {
    SortByPage(writes);
    replica.index.Write(writes, replica.layers, freed);
  }
  FreeQueue replaced;
  std::span<const IndexRecord> rest = tail;
  for (const auto& [version, blocks, record_count] : std::exchange(replica.deferred_tail, {})) {
    replica.index.Write(rest.first(record_count), replica.layers, replaced);
    replica.replaced_blocks.AddWrite(version, blocks, replaced);
    rest = rest.subspan(record_count);
  }
}

void StoreState::ReleaseFinalWrites(Replica& replica, FreeQueue& freed) {
  const auto is_final = [&](Version version) { return !MayBeAbandoned(replica.progress, version); };
  constexpr auto kVersion = &ReplacedBlocks::Write::version;
  auto& tail = replica.deferred_tail;
  tail.erase(tail.begin(), std::ranges::find_if_not(tail, is_final, kVersion));
  if (std::ranges::any_of(tail, is_final, kVersion)) ApplyDeferredWrites(replica, freed);
  replica.replaced_blocks.ReleaseWrites(is_final, freed);
}

void StoreState::ApplyToIndex(IndexMutation mutation, std::span<const IndexRecord> records,
                              Replica& replica, FreeQueue& freed) {
  mutation.has_gap = !replica.progress.IsComplete();
  const uint64_t paged_end = replica.leaves.GetEndBlock();
  PendingMutation unpaged_part;
  if (mutation.blocks.begin < paged_end) {
    PendingMutation pending = {
        mutation, {records.begin(), records.end()}, replica.layers, ++mutation_sequence_};
    if (mutation.type == RecordType::kWrite && mutation.blocks.end <= paged_end)
      return replica.leaves.AddPendingMutation(std::move(pending));
    replica.leaves.AddPendingMutation(pending.Clip({0, paged_end}));
    if (mutation.blocks.end <= paged_end) return;
    unpaged_part = pending.Clip({paged_end, kSegmentBlockLimit});
    mutation = unpaged_part.mutation;
    records = unpaged_part.records;
  }
  const bool keeps_replaced = mutation.version != Version();
  if (is_replaying_ && mutation.type == RecordType::kWrite) {
    if (keeps_replaced) {
      replica.deferred_tail.push_back({mutation.version, mutation.blocks, records.size()});
    } else if (!replica.deferred_tail.empty()) {
      ApplyDeferredWrites(replica, freed);
    }
    replica.deferred_writes.insert(replica.deferred_writes.end(), records.begin(), records.end());
    return;
  }
  ApplyMutation(WidenCompaction(mutation, {paged_end, kSegmentBlockLimit}), records, replica.layers,
                replica.index, keeps_replaced ? replaced_ : freed);
  replica.replaced_blocks.AddWrite(mutation.version, mutation.blocks, replaced_);
}

// Each stripe is a mutation of its own, which leaves the leaves between them alone.
void StoreState::ApplyRelocation(std::span<const IndexRecord> records, Replica& replica,
                                 FreeQueue& freed) {
  while (!records.empty()) {
    const auto end = std::ranges::find_if(records, [&](const IndexRecord& record) {
      return record.block / kStripeBlocks != records.front().block / kStripeBlocks;
    });
    const std::span<const IndexRecord> stripe = {records.begin(), end};
    const auto [first, last] = std::ranges::minmax(stripe, {}, &IndexRecord::block);
    ApplyToIndex({RecordType::kRelocate, {first.block, last.block + uint64_t{1}}}, stripe, replica,
                 freed);
    records = {end, records.end()};
  }
}

bool StoreState::ApplyLayers(const RecordHeader& header, ByteReader& reader, Replica& replica,
                             FreeQueue& freed) {
  replica.layers = ReadLayers(reader);
  if ((header.flags & RecordHeader::kKeepsReplacedFlag) == 0) return true;
  // A replay may meet the record before the image of the replica's own list.
  ReplacedBlocks hiding;
  hiding.AppendEncoded(reader);
  for (const ReplacedBlocks::Write& write : hiding.GetWrites()) {
    if (!IsValidRange(write.blocks)) return false;
    ApplyToIndex(
        {.type = RecordType::kEraseHidden, .blocks = write.blocks, .version = write.version}, {},
        replica, freed);
  }
  return true;
}

void StoreState::ClearReplica(Replica& replica, FreeQueue& freed) {
  replica.progress = {};
  replica.layers = {};
  replica.changes.clear();
  ReleaseAllWrites(replica, freed);
  replica.is_deleted = true;
  replica.leaves.ClearSummaries();
  ApplyToIndex({RecordType::kDeleteReplica, {0, kSegmentBlockLimit}}, {}, replica, freed);
}

// Recovery applies mutations to replicas whose images are still to come. Their effect on such a
// part may be wrong, and the image then replaces that part whole.
bool StoreState::ApplyToReplica(const RecordHeader& header, ByteReader& reader, Replica& replica,
                                FreeQueue& freed) {
  const RecordType type = header.type;
  if (CreatesReplica(type)) replica.is_deleted = false;
  switch (type) {
    case RecordType::kWrite:
    case RecordType::kZero:
    case RecordType::kWriteRecords:
      return ApplyWrite(header, reader, replica, freed);
    case RecordType::kInstall:
      return ApplyInstall(reader.Read<BlockRange>(), Version(), reader, replica, freed);
    case RecordType::kSetProgress: {
      replica.progress = ReadProgress(reader);
      ReleaseFinalWrites(replica, freed);
      const uint64_t kept_count = std::min(reader.Read<uint64_t>(), replica.changes.size());
      replica.changes.erase(replica.changes.begin(), replica.changes.end() - kept_count);
      return true;
    }
    case RecordType::kSetLayers:
      return ApplyLayers(header, reader, replica, freed);
    case RecordType::kEraseHidden:
    case RecordType::kCompact: {
      const auto blocks = reader.Read<BlockRange>();
      if (!IsValidRange(blocks)) return false;
      ApplyToIndex({type, blocks}, {}, replica, freed);
      return true;
    }
    case RecordType::kRelocate:
      ApplyRelocation(ReadIndexRecords(reader), replica, freed);
      return true;
    case RecordType::kReplicaImage:
      replica = Replica{ReadProgress(reader), ReadLayers(reader)};
      return true;
    case RecordType::kChangesImage:
      while (reader.GetRemainingSize() > 0) {
        const Change& change = replica.changes.emplace_front(ReadChange(reader));
        if (!IsValidRange(change.blocks) || change.kind > ChangeKind::kRepair) return false;
        if (change.kind != ChangeKind::kRepair &&
            change.version.generation == replica.progress.last.generation) {
          replica.highest_change_layer = std::max(replica.highest_change_layer, change.layer);
        }
      }
      return true;
    case RecordType::kPagesImage:
      ReleaseAllWrites(replica, freed);
      return replica.index.DecodePages(reader, freed);
    case RecordType::kReplacedImage:
      replica.replaced_blocks.AppendEncoded(reader);
      return true;
    case RecordType::kReleaseReplaced: {
      const Version last = ReadVersion(reader);
      replica.replaced_blocks.ReleaseWrites([last](Version version) { return version <= last; },
                                            freed);
      return true;
    }
    case RecordType::kReleaseLocations: {
      const auto locations =
          reader.ReadArray<Location>(reader.GetRemainingSize() / sizeof(Location));
      if (!std::ranges::is_sorted(locations)) return false;
      replica.replaced_blocks.ReleaseLocations(locations, freed);
      return true;
    }
    case RecordType::kClearReplica:
      ClearReplica(replica, freed);
      return true;
    case RecordType::kPatchLeaf:
      return replica.leaves.ApplyLeafPatch(reader);
    case RecordType::kLeavesImage:
      replica.is_deleted = reader.Read<uint8_t>() != 0;
      [[fallthrough]];
    case RecordType::kStoreLeaves:
      return ApplyLeaves(reader, replica);
    default:
      return false;
  }
}

bool StoreState::ApplyWrite(const RecordHeader& header, ByteReader& reader, Replica& replica,
                            FreeQueue& freed) {
  const RecordType type = header.type;
  const WriteStamp stamp = ReadStamp(reader);
  const auto blocks = reader.Read<BlockRange>();
  if (!IsValidRange(blocks)) return false;
  const bool keeps_replaced = (header.flags & RecordHeader::kKeepsReplacedFlag) != 0;
  const IndexMutation mutation = {.type = type,
                                  .blocks = blocks,
                                  .layers = {stamp.layer},
                                  .version = keeps_replaced ? stamp.version : Version()};
  if (type == RecordType::kWriteRecords) {
    if (!ApplyInstall(blocks, mutation.version, reader, replica, freed)) return false;
  } else if (type == RecordType::kZero) {
    ApplyToIndex(mutation, {}, replica, freed);
  } else if (reader.GetRemainingSize() != blocks.GetCount() * sizeof(IndexEntry)) {
    return false;
  } else {
    written_records_.clear();
    for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
      written_records_.push_back(
          {static_cast<uint32_t>(block), stamp.layer, reader.Read<IndexEntry>()});
    }
    ApplyToIndex(mutation, written_records_, replica, freed);
  }
  const bool has_snapshot = stamp.layer > replica.layers.head || !replica.layers.snapshots.empty();
  if (keeps_replaced && has_snapshot) replica.replaced_blocks.AddHidingWrite(stamp.version, blocks);
  if (replica.changes.empty() ||
      replica.changes.back().version.generation != stamp.version.generation) {
    replica.highest_change_layer = 0;
  }
  replica.highest_change_layer = std::max(replica.highest_change_layer, stamp.layer);
  replica.progress.last = stamp.version;
  replica.progress.acknowledged = stamp.acknowledged;
  replica.changes.push_back({stamp.version, blocks, stamp.layer,
                             type == RecordType::kZero ? ChangeKind::kZero : ChangeKind::kWrite});
  ReleaseFinalWrites(replica, freed);
  return true;
}

bool StoreState::ApplyInstall(BlockRange blocks, Version version, ByteReader& reader,
                              Replica& replica, FreeQueue& freed) {
  const auto layers = reader.Read<LayerRange>();
  const auto flags = reader.Read<uint8_t>();
  const std::vector<IndexRecord> records = ReadIndexRecords(reader);
  if (!IsValidRange(blocks)) return false;

  ApplyToIndex({.type = RecordType::kInstall,
                .blocks = blocks,
                .layers = layers,
                .flags = flags,
                .version = version},
               records, replica, freed);
  if ((flags & kLogChangeFlag) != 0) {
    replica.changes.push_back({replica.progress.last, blocks, layers.begin, ChangeKind::kRepair});
  }
  return true;
}

}  // namespace petal::blockstore
