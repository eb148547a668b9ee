#include "blockstore/index/leaf_directory.h"

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

// The image of a leaf without its delta, and that of a pending mutation without its arrays.
constexpr uint64_t kLeafImageSize = sizeof(LeafHeader) + 8;
constexpr uint64_t kMutationImageSize = 52;

void AppendPendingMutation(ByteVector& output, const PendingMutation& pending) {
  const IndexMutation& mutation = pending.mutation;
  AppendValues(output, mutation.type, mutation.blocks, mutation.layers, mutation.flags,
               uint8_t{mutation.has_gap});
  AppendVersion(output, mutation.version);
  AppendValues(output, static_cast<uint32_t>(pending.records.size()));
  AppendArray(output, std::span<const IndexRecord>(pending.records));
  AppendLayers(output, pending.live_layers);
}

PendingMutation ReadPendingMutation(ByteReader& reader) {
  const IndexMutation mutation = {reader.Read<RecordType>(),   reader.Read<BlockRange>(),
                                  reader.Read<LayerRange>(),   reader.Read<uint8_t>(),
                                  reader.Read<uint8_t>() != 0, ReadVersion(reader)};
  const auto records = reader.ReadArray<IndexRecord>(reader.Read<uint32_t>());
  return {mutation, {records.begin(), records.end()}, ReadLayers(reader)};
}

}  // namespace

void Leaf::AppendDelta(ByteSpan patches) {
  if (patches.empty()) return;
  delta_.reset(static_cast<uint8_t*>(std::realloc(delta_.release(), delta_size_ + patches.size())));
  PETAL_CHECK(delta_ != nullptr);
  std::memcpy(&delta_[delta_size_], patches.data(), patches.size());
  delta_size_ += patches.size();
}

PendingMutation PendingMutation::Clip(BlockRange blocks) const {
  PendingMutation part = {mutation, {}, live_layers, sequence};
  blocks = part.mutation.blocks = IntersectRanges(mutation.blocks, blocks);
  for (const IndexRecord& record : records) {
    if (record.block >= blocks.begin && record.block < blocks.end) part.records.push_back(record);
  }
  return part;
}

void LeafDirectory::Totals::Add(const Totals& other, int sign) {
  leaf_count += sign * other.leaf_count;
  stored_leaf_count += sign * other.stored_leaf_count;
  damaged_leaf_count += sign * other.damaged_leaf_count;
  delta_size += sign * other.delta_size;
  data_block_count += sign * other.data_block_count;
  pending_request_count += sign * other.pending_request_count;
  pending_data_block_count += sign * other.pending_data_block_count;
  pending_image_size += sign * other.pending_image_size;
}

uint64_t LeafDirectory::Totals::GetImageSize() const {
  return leaf_count * kLeafImageSize + delta_size + pending_image_size;
}

void LeafDirectory::CountLeaf(const Leaf& leaf, int sign) {
  totals_.Add({1, leaf.header.address.IsStored() ? 1U : 0U,
               leaf.header.summary.HasFlag(LeafSummary::kDamageFlag) ? 1U : 0U,
               leaf.GetDelta().size(), leaf.header.summary.data_block_count},
              sign);
}

void LeafDirectory::CountPendingMutation(const PendingMutation& pending, int sign) {
  if (pending.mutation.type != RecordType::kDeleteReplica) totals_.pending_request_count += sign;
  for (const IndexRecord& record : pending.records) {
    if (record.entry.HasData()) totals_.pending_data_block_count += sign;
  }
  totals_.pending_image_size +=
      sign * (kMutationImageSize + pending.records.size() * sizeof(IndexRecord) +
              pending.live_layers.snapshots.size() * sizeof(Layer));
}

bool LeafDirectory::HasPendingMutation(BlockRange blocks) const {
  return std::ranges::any_of(pending_, [blocks](const PendingMutation& pending) {
    return AreOverlapping(pending.mutation.blocks, blocks);
  });
}

void LeafDirectory::AddPendingMutation(PendingMutation pending) {
  if (pending.mutation.blocks.GetCount() == 0) return;
  CountPendingMutation(pending, 1);
  pending_.push_back(std::move(pending));
}

void LeafDirectory::RemovePendingMutations(BlockRange blocks) {
  for (size_t i = pending_.size(); i-- > 0;) {
    if (!AreOverlapping(pending_[i].mutation.blocks, blocks)) continue;
    const PendingMutation removed = std::move(pending_[i]);
    pending_.erase(pending_.begin() + i);
    CountPendingMutation(removed, -1);
    for (const BlockRange rest :
         {BlockRange{blocks.end, kSegmentBlockLimit}, BlockRange{0, blocks.begin}}) {
      if (!AreOverlapping(removed.mutation.blocks, rest)) continue;
      CountPendingMutation(*pending_.insert(pending_.begin() + i, removed.Clip(rest)), 1);
    }
  }
}

void LeafDirectory::ClearSummaries() {
  for (const auto& [first_block, leaf] : leaves_) leaf->header.summary = {};
  totals_.data_block_count = totals_.damaged_leaf_count = 0;
}

void LeafDirectory::EncodeLeafPatch(uint64_t first_block, const LeafSummary& summary,
                                    ByteSpan patches, ByteVector& output) {
  AppendValues(output, static_cast<uint32_t>(first_block), summary);
  AppendBytes(output, patches);
}

bool LeafDirectory::ApplyLeafPatch(ByteReader& reader) {
  const auto first_block = reader.Read<uint32_t>();
  const auto summary = reader.Read<LeafSummary>();
  const ByteSpan patches = reader.ReadBytes(reader.GetRemainingSize());
  if (first_block >= end_block_) return true;
  const auto [blocks, leaf] = FindLeaf(first_block);
  CountLeaf(*leaf, -1);
  leaf->header.summary = summary;
  leaf->AppendDelta(patches);
  CountLeaf(*leaf, 1);
  RemovePendingMutations(blocks);
  return blocks.begin == first_block;
}

void LeafDirectory::EncodeLeaf(BlockRange blocks, const LeafHeader& header, ByteSpan delta,
                               ByteVector& output) {
  AppendVarint(output, blocks.GetCount());
  AppendVarint(output, blocks.begin);
  AppendValues(output, header);
  AppendVarint(output, delta.size());
  AppendBytes(output, delta);
}

uint64_t LeafDirectory::EncodeImage(uint64_t first_block, size_t min_size,
                                    ByteVector& output) const {
  BlockRange blocks = FindLeaf(first_block).blocks;
  VisitLeaves({first_block, end_block_}, [&](const LeafEntry& entry) {
    EncodeLeaf(entry.blocks, entry.leaf->header, entry.leaf->GetDelta(), output);
    blocks.end = entry.blocks.end;
    return output.size() < min_size;
  });
  FinishLeaves(output);
  for (const PendingMutation& pending : pending_) {
    if (!AreOverlapping(pending.mutation.blocks, blocks)) continue;
    MarkCovered("blockstore.pending_mutation_saved");
    AppendPendingMutation(output, pending.Clip(blocks));
  }
  return blocks.end;
}

bool LeafDirectory::ApplyLeaves(ByteReader& reader) {
  std::vector<std::pair<uint32_t, std::unique_ptr<Leaf>>> added;
  BlockRange blocks;
  while (const uint64_t block_count = reader.ReadVarint()) {
    const uint64_t first_block = reader.ReadVarint();
    if (added.empty()) blocks = {first_block, first_block};
    if (first_block != blocks.end || !IsValidRange({first_block, first_block + block_count}))
      return false;
    blocks.end += block_count;
    Leaf& leaf =
        *added.emplace_back(first_block, std::make_unique<Leaf>(reader.Read<LeafHeader>())).second;
    leaf.AppendDelta(reader.ReadBytes(reader.ReadVarint()));
  }
  if (!IsLeafBoundary(blocks.begin) || !IsLeafBoundary(blocks.end)) return false;
  if (blocks.begin > end_block_) {
    MarkCovered("blockstore.leaf_beyond_image_ignored");
    reader.ReadBytes(reader.GetRemainingSize());
    return true;
  }
  auto position = leaves_.lower_bound(blocks.begin);
  for (; position != leaves_.end() && position->first < blocks.end;
       position = leaves_.erase(position)) {
    CountLeaf(*position->second, -1);
  }
  for (auto& [first_block, leaf] : added) {
    CountLeaf(*leaf, 1);
    position = std::next(leaves_.emplace_hint(position, first_block, std::move(leaf)));
  }
  end_block_ = std::max(end_block_, blocks.end);
  RemovePendingMutations(blocks);
  while (reader.GetRemainingSize() > 0)
    AddPendingMutation(ReadPendingMutation(reader).Clip(blocks));
  return true;
}

}  // namespace petal::blockstore
