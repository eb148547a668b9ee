#include "blockstore/argument_checks.h"

#include <fmt/core.h>

#include "blockstore/block_store.h"
#include "blockstore/log/log_records.h"

namespace petal::blockstore {

Status CheckRange(BlockRange blocks, Layer layer) {
  if (IsValidRange(blocks) && layer < LayerRange().end) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("blocks [{}, {}) of layer {} are out of range", blocks.begin, blocks.end, layer));
}

Status CheckDataSize(ByteSpan data) {
  if (data.size() % kBlockSize == 0 && data.size() <= BlockStore::kMaxTransferBlocks * kBlockSize) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format("{} bytes are not 0 to {} whole blocks",
                                                data.size(), BlockStore::kMaxTransferBlocks));
}

Status CheckInstall(SegmentId segment, BlockRange blocks, LayerRange layers,
                    std::span<const BlockRecord> records, ByteSpan data) {
  PETAL_RETURN_IF_ERROR(CheckRange(blocks, 0));
  PETAL_RETURN_IF_ERROR(CheckDataSize(data));
  if (std::ranges::count(records, RecordKind::kData, &BlockRecord::kind) * kBlockSize !=
      data.size()) {
    return absl::InvalidArgumentError("the data size does not match the number of data records");
  }
  const BlockRecord* previous = nullptr;
  for (const BlockRecord& record : records) {
    if (record.block < blocks.begin || record.block >= blocks.end || record.layer < layers.begin ||
        record.layer >= layers.end || record.kind > RecordKind::kLost ||
        (previous != nullptr &&
         std::tie(previous->block, previous->layer) >= std::tie(record.block, record.layer))) {
      return absl::InvalidArgumentError(fmt::format(
          "the record of block {}, layer {} is out of range or order", record.block, record.layer));
    }
    previous = &record;
    if (record.kind != RecordKind::kData) continue;
    if (ComputeDataChecksum(segment, record.block, data.first(kBlockSize)) != record.checksum) {
      return absl::DataLossError(fmt::format("block {} does not match its checksum", record.block));
    }
    data = data.subspan(kBlockSize);
  }
  return absl::OkStatus();
}

}  // namespace petal::blockstore
