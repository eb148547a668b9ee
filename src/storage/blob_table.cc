#include "storage/blob_table.h"

#include "protocol/geometry.h"

namespace petal {
namespace {

// They hold the value's size in 32 bits, the value, and padding.
BlockRange GetKeyBlocks(uint64_t key) {
  return {key * BlockStore::kMaxTransferBlocks, (key + 1) * BlockStore::kMaxTransferBlocks};
}

StatusOr<std::string> DecodeValue(ByteSpan data) {
  const auto size = LoadStruct<uint32_t>(data);
  if (size > data.size() - sizeof(size)) return absl::DataLossError("a stored value is truncated");
  return std::string(AsStringView(data.subspan(sizeof(size), size)));
}

}  // namespace

Status BlobTable::PutValue(uint32_t key, std::string_view value) {
  BlockRange unused_blocks = GetKeyBlocks(key);
  if (!value.empty()) {
    std::string data(AsStringView(GetStructBytes(static_cast<uint32_t>(value.size()))));
    data += value;
    const uint64_t block_count = DivideRoundingUp(data.size(), kBlockSize);
    data.resize(block_count * kBlockSize);
    PETAL_RETURN_IF_ERROR(store_.Write(segment_, {}, unused_blocks.begin, AsBytes(data)));
    unused_blocks.begin += block_count;
  }
  PETAL_RETURN_IF_ERROR(store_.Zero(segment_, {}, unused_blocks));
  // This empties the change log.
  store_.SetProgress(segment_, {});
  return absl::OkStatus();
}

Future<StatusOr<std::string>> BlobTable::ReadValue(uint32_t key) {
  Future<StatusOr<std::string>> value(loop_);
  BlockRange blocks = GetKeyBlocks(key % kKeyCount);
  blocks.end = blocks.begin + std::max<size_t>(1, store_.ListRecords(segment_, blocks).size());
  store_.Read(segment_, 0, blocks,
              [set_value = value.GetSetter()](const Status& status, ByteSpan data) {
                set_value(status.ok() ? DecodeValue(data) : status);
              });
  return value;
}

std::set<uint32_t> BlobTable::ListKeys() const {
  std::set<uint32_t> keys;
  for (const BlockRecord& record : store_.ListRecords(segment_, {0, kSegmentBlockLimit})) {
    keys.insert(record.block / BlockStore::kMaxTransferBlocks);
  }
  return keys;
}

}  // namespace petal
