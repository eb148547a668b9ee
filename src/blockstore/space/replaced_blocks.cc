#include "blockstore/space/replaced_blocks.h"

#include <algorithm>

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
