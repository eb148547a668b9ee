#include "storage/replica/clone_records.h"

#include <algorithm>
#include <bit>

#include "blockstore/device_format.h"
#include "protocol/block_masks.h"
#include "protocol/channel.h"
#include "protocol/conversions.h"
#include "protocol/feature_level.h"
#include "protocol/fill_rules.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/replica.h"

namespace petal {
namespace {

constexpr uint64_t kMaxFillRecordCount = 128;

}  // namespace

uint64_t GetRecordMask(const BlockStore& store, SegmentId segment, Layer layer, BlockRange blocks) {
  uint64_t mask = 0;
  for (const AllocatedExtent& extent : store.GetExtents(segment, layer, blocks)) {
    mask |= MakeBlockMask(extent.blocks, blocks.begin);
  }
  return mask;
}

std::vector<AllocatedExtent> AddWhiteoutsForHoles(const std::vector<AllocatedExtent>& extents,
                                                  BlockRange blocks) {
  std::vector<AllocatedExtent> result;
  uint64_t hole_begin = blocks.begin;
  const auto end_hole = [&](uint64_t end) {
    if (hole_begin < end)
      result.push_back({.blocks = {hole_begin, end}, .is_shared = true, .is_whiteout = true});
  };
  for (const AllocatedExtent& extent : extents) {
    end_hole(extent.blocks.begin);
    result.push_back(extent);
    hole_begin = extent.blocks.end;
  }
  end_hole(blocks.end);
  return result;
}

RecordSet MakeWhiteouts(BlockRange blocks, Layer layer) {
  RecordSet whiteouts;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    whiteouts.records.push_back({block, layer, RecordKind::kWhiteout});
  }
  return whiteouts;
}

void PrepareFill(const Replica& replica, BlockRange blocks, BlockStore::ReadCallback on_done) {
  BlockStore& store = replica.GetStore().GetBlocks();
  const SegmentId segment = replica.GetId();
  // An outdated LayerSet has a lower oldest layer, so it can only add blocks to the mask.
  const LayerSet& layers = store.GetLayers(segment);
  const Layer oldest_layer = layers.snapshots.empty() ? layers.head : layers.snapshots.front();
  uint64_t absent_mask =
      MakeBlockMask(blocks, blocks.begin) & ~GetRecordMask(store, segment, oldest_layer, blocks);
  const FeatureLevel feature_level = replica.GetStore().GetContext().node.feature_level;
  const bool fills_tombstones = feature_level >= kFeatureLevelV07;
  for (const BlockRecord& record : store.ListRecords(segment, blocks)) {
    // A lost block may be absent too. It fails the request below, so another replica answers it. A
    // tombstone shows the parent, which `disk recover` may have given data there.
    if (record.kind == RecordKind::kLost || (record.kind == RecordKind::kZero && fills_tombstones))
      absent_mask |= MakeBlockMask({record.block, record.block + 1}, blocks.begin);
  }
  FillHeader header{{blocks.end, blocks.end}};
  // A gateway before 0.7.0 would send the additional blocks although it may send none.
  const SegmentConfig& config = replica.GetView().config;
  const bool may_skip = MaySkipFill(config) || !MaySendFill(config, feature_level);
  if (absent_mask != 0 || !may_skip) {
    header.blocks = may_skip ? GetEnclosingRange(absent_mask, blocks.begin) : blocks;
    header.blocks.end =
        store.FindRangeEnd(segment, header.blocks, Tombstones::kHidingData, kMaxFillRecordCount)
            .end;
    header.absent_mask = (absent_mask & MakeBlockMask(header.blocks, blocks.begin)) >>
                         (header.blocks.begin - blocks.begin);
  }
  auto on_read = [header, fills_tombstones,
                  on_done = std::move(on_done)](StatusOr<RecordSet> content) mutable {
    if (!content.ok()) return on_done(content.status(), {});
    if (!ListDamagedRecords(*content).empty()) {
      return on_done(absl::DataLossError("a record is damaged"), {});
    }
    pb::Records message;
    EncodeRecords(*std::move(content), message);
    message.set_fills_tombstones(fills_tombstones);
    std::string reply(AsStringView(GetStructBytes(header)));
    message.AppendToString(&reply);
    // Only a single block can get here, with the records of deleted snapshots.
    if (sizeof(IoRequest) + reply.size() + kBlockSize > Channel::kMaxClientFrameSize) {
      return on_done(absl::UnavailableError("hidden records are yet to be freed"), {});
    }
    on_done(absl::OkStatus(), AsBytes(reply));
  };
  store.ReadRecords(segment, {&header.blocks, 1}, Tombstones::kHidingData, std::move(on_read));
}

StatusOr<RecordSet> DecodeFill(SegmentId segment, BlockRange blocks, ByteSpan payload) {
  Status malformed = absl::InvalidArgumentError("malformed fill");
  if (payload.size() < sizeof(FillHeader)) return malformed;
  const auto header = LoadStruct<FillHeader>(payload);
  payload = payload.subspan(sizeof(header));
  const size_t parent_size = std::popcount(header.absent_mask) * kBlockSize;
  pb::Records message;
  if (header.blocks != blocks || parent_size > payload.size() ||
      !ParseMessage(payload.first(payload.size() - parent_size), message)) {
    return malformed;
  }
  PETAL_ASSIGN_OR_RETURN(const RecordSet own, DecodeRecords(message));

  RecordSet content;
  ByteSpan parent_data = payload.last(parent_size);
  ByteSpan own_data = AsBytes(own.data);
  const auto take_block = [](ByteSpan& data) {
    return std::exchange(data, data.subspan(kBlockSize)).first(kBlockSize);
  };
  auto record = own.records.begin();
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const bool is_absent = (header.absent_mask >> (block - blocks.begin) & 1) != 0;
    const ByteSpan parent_block = is_absent ? take_block(parent_data) : ByteSpan();
    const auto add_parent_block = [&](Layer layer) {
      content.records.push_back({block, layer, RecordKind::kData,
                                 blockstore::ComputeDataChecksum(segment, block, parent_block)});
      content.data += AsStringView(parent_block);
    };
    const bool has_base_record =
        record != own.records.end() && record->block == block && record->layer == kBaseLayer;
    if (is_absent && !has_base_record) add_parent_block(kBaseLayer);
    for (; record != own.records.end() && record->block == block; ++record) {
      if (is_absent && record->kind == RecordKind::kZero && message.fills_tombstones()) {
        add_parent_block(record->layer);
        continue;
      }
      content.records.push_back(*record);
      if (record->kind == RecordKind::kData) content.data += AsStringView(take_block(own_data));
    }
  }
  if (record != own.records.end()) return malformed;
  return content;
}

Status StoreFill(BlockStore& store, SegmentId segment, const WriteStamp& stamp, BlockRange blocks,
                 RecordSet content) {
  if (!store.GetProgress(segment).IsComplete()) {
    // A merge from this replica replaces each block only from its lowest record up.
    std::vector<BlockRecord> tombstones;
    for (uint64_t block = blocks.begin; block < blocks.end; ++block)
      tombstones.push_back({block, kBaseLayer, RecordKind::kZero});
    content.records = UniteRecords(content.records, tombstones);
  }
  return store.WriteRecords(segment, stamp, blocks, content);
}

}  // namespace petal
