#include "blockstore/space/replaced_blocks.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "blockstore/index/block_index.h"

namespace petal::blockstore {
namespace {

// Five varints, and a share of the end marker.
constexpr uint64_t kMaxEncodedWriteSize = 32;
constexpr size_t kMaxUnusedCapacity = 256;

}  // namespace

bool MayBeAbandoned(const ReplicaProgress& progress, Version version) {
  if (progress.IsComplete()) return version > progress.acknowledged && version <= progress.last;
  // The watermark proves nothing about earlier runs, whose writes a sync may still revert.
  return version > progress.acknowledged ||
         (version <= progress.run_start && !progress.gap->has_linear_history);
}

void ReplacedBlocks::AddWrite(Version version, BlockRange blocks, FreeQueue& replaced) {
  const size_t former_count = entries_.size();
  replaced.DrainEntries([this](IndexEntry entry) { entries_.push_back(entry); });
  if (entries_.size() > former_count)
    writes_.push_back({version, blocks, entries_.size() - former_count});
}

ReplacedBlocks ReplacedBlocks::CopyHidingWrites() const {
  ReplacedBlocks result;
  for (const Write& write : writes_) {
    if (write.entry_count == 0) result.writes_.push_back(write);
  }
  return result;
}

void ReplacedBlocks::ReleaseWrites(absl::FunctionRef<bool(Version)> predicate, FreeQueue& freed) {
  size_t write_count = 0;
  IndexEntry* source = entries_.data();
  IndexEntry* target = source;
  for (const Write& write : writes_) {
    const std::span<const IndexEntry> entries(source, write.entry_count);
    source += write.entry_count;
    if (predicate(write.version)) {
      for (const IndexEntry entry : entries) freed.Add(entry);
      continue;
    }
    if (target != entries.data()) std::ranges::copy(entries, target);
    target += write.entry_count;
    writes_[write_count++] = write;
  }
  writes_.resize(write_count);
  entries_.resize(target - entries_.data());
  if (entries_.capacity() > kMaxUnusedCapacity + 8 * entries_.size()) {
    writes_.shrink_to_fit();
    entries_.shrink_to_fit();
  }
}

void ReplacedBlocks::ReleaseLocations(std::span<const Location> locations, FreeQueue& freed) {
  const std::vector<IndexEntry> entries = std::exchange(entries_, {});
  auto entry = entries.begin();
  for (Write write : std::exchange(writes_, {})) {
    const uint64_t former_count = std::exchange(write.entry_count, 0);
    for (uint64_t i = 0; i < former_count; ++i, ++entry) {
      if (std::ranges::binary_search(locations, entry->location)) {
        freed.Add(*entry);
      } else {
        entries_.push_back(*entry);
        ++write.entry_count;
      }
    }
    if (write.entry_count != 0 || former_count == 0) writes_.push_back(write);
  }
}

void ReplacedBlocks::VisitWrites(
    Version last, absl::FunctionRef<void(const Write&, std::span<const IndexEntry>)> visit) const {
  std::span<const IndexEntry> entries = entries_;
  for (const Write& write : writes_) {
    if (write.version <= last) visit(write, entries.first(write.entry_count));
    entries = entries.subspan(write.entry_count);
  }
}

std::vector<Location> ReplacedBlocks::ListUnneeded(Version last,
                                                   std::span<const uint32_t> checksums) const {
  std::vector<Location> locations;
  VisitWrites(last, [&](const Write&, std::span<const IndexEntry> entries) {
    for (const IndexEntry entry : entries) {
      if (!std::ranges::binary_search(checksums, entry.checksum))
        locations.push_back(entry.location);
    }
  });
  return locations;
}

std::vector<Location> ReplacedBlocks::ListDuplicates(Version last,
                                                     std::span<const BlockRecord> records) const {
  if (entries_.empty() || records.empty()) return {};
  absl::flat_hash_map<uint32_t, uint64_t> blocks_by_checksum;
  for (const BlockRecord& record : records) {
    if (record.kind == RecordKind::kData) blocks_by_checksum[record.checksum] = record.block;
  }
  std::vector<Location> locations;
  VisitWrites(last, [&](const Write& write, std::span<const IndexEntry> entries) {
    if (!AreOverlapping(write.blocks, {records.front().block, records.back().block + 1})) return;
    for (const IndexEntry entry : entries) {
      const auto match = blocks_by_checksum.find(entry.checksum);
      if (match != blocks_by_checksum.end() &&
          AreOverlapping(write.blocks, {match->second, match->second + 1}))
        locations.push_back(entry.location);
    }
  });
  return locations;
}

void ReplacedBlocks::Clear() {
  writes_.clear();
  entries_.clear();
}

uint64_t ReplacedBlocks::GetEncodedSize() const {
  return writes_.size() * kMaxEncodedWriteSize + entries_.size() * sizeof(IndexEntry);
}

void ReplacedBlocks::Encode(ByteVector& output) const {
  std::span<const IndexEntry> entries = entries_;
  for (const auto& [version, blocks, entry_count] : writes_) {
    for (const uint64_t value : {entry_count + 1, uint64_t{version.generation}, version.sequence,
                                 blocks.begin, blocks.GetCount()}) {
      AppendVarint(output, value);
    }
    AppendArray(output, entries.first(entry_count));
    entries = entries.subspan(entry_count);
  }
  AppendVarint(output, 0);
}

void ReplacedBlocks::AppendEncoded(ByteReader& reader) {
  while (const uint64_t count_code = reader.ReadVarint()) {
    const Version version = {static_cast<Generation>(reader.ReadVarint()), reader.ReadVarint()};
    const uint64_t first_block = reader.ReadVarint();
    Write write = {version, {first_block, first_block + reader.ReadVarint()}};
    for (uint64_t count = count_code - 1; count > 0 && reader.IsValid(); --count) {
      const auto entry = reader.Read<IndexEntry>();
      if (!entry.HasData()) continue;
      entries_.push_back(entry);
      ++write.entry_count;
    }
    writes_.push_back(write);
  }
}

}  // namespace petal::blockstore
