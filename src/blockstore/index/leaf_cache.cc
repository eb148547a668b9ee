#include "blockstore/index/leaf_cache.h"

#include "blockstore/index/layer_groups.h"
#include "blockstore/index/leaf_codec.h"

namespace petal::blockstore {

// A CachedLeaf with its list node, and the root of its index.
constexpr uint64_t kCachedLeafOverhead = 200;
// Bounds the time that a full cache spends on decoding. A sparse leaf takes over 100 KiB.
constexpr uint64_t kAdmittedBytesPerMiss = 2 * kKiB;
constexpr Duration kEvictionRetryDelay = 100ms;
constexpr uint64_t kMinLargeLeafSize = 32 * kKiB;
constexpr uint64_t kMaxSizePerDataBlock = kKiB;
constexpr Duration kLargeLeafRetention = 1s;

// Returns whether `cached` may have lost records below many snapshots. Decoding it again for each
// step of its restoration would take far longer than the steps.
static bool IsLargeDamagedLeaf(const CachedLeaf& cached) {
  return cached.size >=
             kMinLargeLeafSize + kMaxSizePerDataBlock * cached.index.GetDataBlockCount() &&
         (cached.is_lost || cached.entry.leaf->header.summary.HasFlag(LeafSummary::kDamageFlag));
}

void LeafCache::SetLimit(uint64_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  if (size_ > limit_bytes_)
    eviction_timer_.StartIfIdle(Duration::zero(), [this] { EvictLeaves(); });
}

bool LeafCache::AdmitLeaf(SegmentId segment, BlockRange blocks) {
  if (size_ < limit_bytes_ / 16 * 15 || IsPinned(segment, blocks)) return true;
  if (recent_misses_.size() <= leaves_.size() / 4) recent_misses_.resize(leaves_.size() / 2 + 1);
  // absl::Hash differs between processes, and a simulator seed must replay exactly.
  constexpr uint64_t kMultiplier = 0xff51afd7ed558ccd;
  const uint64_t hash =
      ((uint64_t{segment.disk} << 32 | segment.index) * kMultiplier + blocks.begin + 1) *
      kMultiplier;
  admission_credit_ += kAdmittedBytesPerMiss;
  if (std::exchange(recent_misses_[(hash >> 32) % recent_misses_.size()], hash) != hash ||
      admission_credit_ * leaves_.size() < size_) {
    return false;
  }
  admission_credit_ = 0;
  return true;
}

std::optional<BlockIndex> LeafCache::DecodeRecords(const LeafEntry& entry, ByteSpan block,
                                                   BlockRange needed) {
  BlockIndex index;
  ByteReader reader(block);
  const bool is_valid =
      block.empty() || ApplyPatch(reader, entry.blocks, needed, index, replaced_entries_);
  return is_valid && ApplyDelta(entry, needed, index) ? std::optional(std::move(index))
                                                      : std::nullopt;
}

bool LeafCache::ApplyDelta(const LeafEntry& entry, BlockRange needed, BlockIndex& index) {
  bool is_valid = true;
  for (ByteReader reader(entry.leaf->GetDelta()); is_valid && reader.GetRemainingSize() > 0;) {
    is_valid = ApplyPatch(reader, entry.blocks, needed, index, replaced_entries_);
  }
  replaced_entries_.Drain([](Location) {});
  return is_valid;
}

bool LeafCache::InsertLostLeaf(SegmentId segment, const LeafEntry& entry,
                               const LayerSet& live_layers) {
  const LeafSummary& summary = entry.leaf->header.summary;
  BlockRange blocks = entry.blocks;
  // The deletion of a replica clears the summary, while earlier reads may still wait for the leaf.
  if (summary.HasFlag(LeafSummary::kRecordFlag))
    blocks = IntersectRanges(blocks, {0, summary.last_record_block + uint64_t{1}});
  BlockIndex index;
  for (Layer layer = 0; layer <= summary.highest_layer;
       layer = GetLayerGroup(live_layers, layer).end) {
    index.PutLostRecords(blocks, layer, entry.leaf->header.version_bound);
  }
  if (!ApplyDelta(entry, entry.blocks, index)) return false;
  InsertLeaf(segment, entry, std::move(index));
  entry.leaf->cached->is_lost = true;
  return true;
}

bool LeafCache::InsertLeaf(SegmentId segment, const LeafEntry& entry, ByteSpan block) {
  std::optional<BlockIndex> index = DecodeRecords(entry, block, entry.blocks);
  if (index.has_value()) InsertLeaf(segment, entry, std::move(*index));
  return index.has_value();
}

void LeafCache::InsertLeaf(SegmentId segment, const LeafEntry& entry, BlockIndex index) {
  leaves_.push_back({.index = std::move(index), .segment = segment, .entry = entry});
  leaves_.back().position = std::prev(leaves_.end());
  entry.leaf->cached = &leaves_.back();
  UpdateSize(leaves_.back());
}

BlockIndex LeafCache::RemoveLeaf(Leaf& leaf) {
  CachedLeaf* const cached = std::exchange(leaf.cached, nullptr);
  if (cached == nullptr) return {};
  BlockIndex index = std::move(cached->index);
  size_ -= cached->size;
  leaves_.erase(cached->position);
  return index;
}

void LeafCache::UpdateSize(CachedLeaf& cached) {
  size_ -= std::exchange(cached.size, cached.index.EstimateMemorySize() + kCachedLeafOverhead);
  size_ += cached.size;
  SetLimit(limit_bytes_);
}

IndexPin LeafCache::PinBlocks(SegmentId segment, BlockRange blocks) {
  if (pins_.size() == pins_.capacity()) RemoveExpiredPins();
  IndexPin pin = std::make_shared<BlockRange>(blocks);
  pins_.emplace_back(segment, pin);
  return pin;
}

bool LeafCache::IsPinned(SegmentId segment, BlockRange blocks) const {
  return std::ranges::any_of(pins_, [&](const auto& entry) {
    const IndexPin pin = entry.first == segment ? entry.second.lock() : nullptr;
    return pin != nullptr && AreOverlapping(*pin, blocks);
  });
}

void LeafCache::RemoveExpiredPins() {
  std::erase_if(pins_, [](const auto& entry) { return entry.second.expired(); });
}

void LeafCache::EvictLeaves() {
  RemoveExpiredPins();
  // A lower limit can take many thousand evictions.
  constexpr size_t kMaxStepCount = 512;
  const bool visits_all_leaves = 2 * leaves_.size() <= kMaxStepCount;
  for (size_t count = std::min(2 * leaves_.size(), kMaxStepCount);
       count > 0 && size_ > limit_bytes_; --count) {
    CachedLeaf& cached = leaves_.front();
    if (IsLargeDamagedLeaf(cached) && (cached.is_referenced || cached.min_eviction_time == Time()))
      cached.min_eviction_time = loop_.GetTime() + kLargeLeafRetention;
    if (std::exchange(cached.is_referenced, false) || loop_.GetTime() < cached.min_eviction_time ||
        IsPinned(cached.segment, cached.entry.blocks)) {
      leaves_.splice(leaves_.end(), leaves_, leaves_.begin());
    } else {
      RemoveLeaf(*cached.entry.leaf);
    }
  }
  if (size_ <= limit_bytes_) return;
  retry_timer_.StartIfIdle(visits_all_leaves ? kEvictionRetryDelay : 1ms,
                           [this] { EvictLeaves(); });
}

}  // namespace petal::blockstore
