#include "storage/replica/clone_records.h"

#include <algorithm>
#include <bit>

#include "blockstore/device_format.h"
#include "protocol/block_masks.h"
#include "protocol/channel.h"
#include "protocol/conversions.h"
#include "storage/repair/lost_records.h"
#include "storage/repair/record_transfer.h"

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

RecordSet MakeWhiteouts(BlockRange blocks, Layer layer) {
  RecordSet whiteouts;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    whiteouts.records.push_back({block, layer, RecordKind::kWhiteout});
  }
  return whiteouts;
}

void PrepareFill(BlockStore& store, SegmentId segment, BlockRange blocks,
                 BlockStore::ReadCallback on_done) {
  // An outdated LayerSet has a lower oldest layer, so it can only add blocks to the mask.
  const LayerSet& layers = store.GetLayers(segment);
  const Layer oldest_layer = layers.snapshots.empty() ? layers.head : layers.snapshots.front();
  uint64_t absent_mask =
      MakeBlockMask(blocks, blocks.begin) & ~GetRecordMask(store, segment, oldest_layer, blocks);
  // These may be absent too. Their records fail the request below, so another replica answers it.
  for (const BlockRange lost : ListLostBlocks(store.ListRecords(segment, blocks)))
    absent_mask |= MakeBlockMask(lost, blocks.begin);
  FillHeader header{{blocks.end, blocks.end}};
  if (absent_mask != 0) {
    header.blocks = GetEnclosingRange(absent_mask, blocks.begin);
    header.blocks.end =
        store.FindRangeEnd(segment, header.blocks, Tombstones::kHidingData, kMaxFillRecordCount)
            .end;
    header.absent_mask = (absent_mask & MakeBlockMask(header.blocks, blocks.begin)) >>
                         (header.blocks.begin - blocks.begin);
  }
  auto on_read = [header, on_done = std::move(on_done)](StatusOr<RecordSet> content) mutable {
    if (!content.ok()) return on_done(content.status(), {});
    if (!ListDamagedRecords(*content).empty()) {
      return on_done(absl::DataLossError("a record is damaged"), {});
    }
    pb::Records message;
    EncodeRecords(*std::move(content), message);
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
  const auto take_block = [&](ByteSpan& data) {
    content.data += AsStringView(std::exchange(data, data.subspan(kBlockSize)).first(kBlockSize));
  };
  auto record = own.records.begin();
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const bool has_base_record =
        record != own.records.end() && record->block == block && record->layer == kBaseLayer;
    if ((header.absent_mask >> (block - blocks.begin) & 1) != 0) {
      if (has_base_record) {
        parent_data = parent_data.subspan(kBlockSize);
      } else {
        content.records.push_back(
            {block, kBaseLayer, RecordKind::kData,
             blockstore::ComputeDataChecksum(segment, block, parent_data.first(kBlockSize))});
        take_block(parent_data);
      }
    }
    for (; record != own.records.end() && record->block == block; ++record) {
      content.records.push_back(*record);
      if (record->kind == RecordKind::kData) take_block(own_data);
    }
  }
  if (record != own.records.end()) return malformed;
  return content;
}

}  // namespace petal
