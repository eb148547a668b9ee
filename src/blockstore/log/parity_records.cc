#include "blockstore/log/parity_records.h"

#include <algorithm>

#include "blockstore/log/log_records.h"

namespace petal::blockstore {
namespace {

constexpr uint32_t kParityRecordSize = sizeof(RecordHeader) + kBlockSize;

// `first_index` is that of the group's first log block.
RecordHeader MakeParityHeader(uint64_t first_index) {
  return {
      .size = kParityRecordSize,
      .type = RecordType::kParity,
      .segment = {static_cast<uint32_t>(first_index >> 32), static_cast<uint32_t>(first_index)}};
}

}  // namespace

// One finished stripe, and the prefix at the checkpoint's start and after a restart.
uint64_t ParityRecordWriter::GetMaxCycleOverhead() const {
  return (5 * parity_.size() + 2) * kParityRecordSize;
}

void ParityRecordWriter::AddLogBlock(uint64_t index, ByteSpan block) {
  AddToParity(block, parity_[index % parity_.size()]);
  if (layout_.GetStripeStart(index + 1) != index + 1) return;
  AddRecords(layout_.GetStripeStart(index), parity_);
  std::ranges::fill(parity_, BlockBytes());
}

// These records may lie in the groups that need them, so no log block holds a part of both copies.
void ParityRecordWriter::AddPrefix(uint64_t index, const StripeParity& parity) {
  const uint64_t stripe_start = layout_.GetStripeStart(index);
  if (index == stripe_start) return;
  AddRecords(stripe_start, parity);
  AppendBytes(records_, MakePaddingRecord(kLogPayloadSize));
  AddRecords(stripe_start, parity);
}

// In this order, no run of `stride` adjacent blocks holds both a stripe's block and its record.
void ParityRecordWriter::AddRecords(uint64_t stripe_start, const StripeParity& parity) {
  for (size_t group_index = 0; group_index < parity.size(); ++group_index) {
    AppendValues(records_, MakeParityHeader(stripe_start + group_index));
    AppendBytes(records_, parity[group_index]);
  }
}

ByteVector MakePaddingRecord(size_t size) {
  ByteVector record;
  BeginRecord(record, RecordType::kPadding, {});
  record.resize(record.size() + size);
  FinishRecord(record);
  return record;
}

std::vector<BlockBytes> FindParityRecords(ByteSpan log_bytes, uint64_t first_index) {
  const RecordHeader header = MakeParityHeader(first_index);
  std::vector<BlockBytes> bodies;
  for (ByteSpan rest = log_bytes;;) {
    rest = {std::ranges::search(rest, GetStructBytes(header)).end(), rest.end()};
    if (rest.size() < kBlockSize) return bodies;
    const auto body = LoadStruct<BlockBytes>(rest);
    if (std::ranges::count(bodies, body) == 0) bodies.push_back(body);
  }
}

}  // namespace petal::blockstore
