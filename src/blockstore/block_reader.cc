#include "blockstore/block_reader.h"

#include <fmt/core.h>

#include "base/coverage.h"
#include "blockstore/index_queries.h"
#include "blockstore/log_records.h"

namespace petal::blockstore {

// The most buffer blocks that finished requests keep for reuse.
constexpr uint64_t kMaxSpareBlockCount = 1024;

std::optional<BlockReader::Start> BlockReader::GetOldestStart() const {
  if (requests_.empty()) return std::nullopt;
  return requests_.front().start;
}

void BlockReader::Read(SegmentId segment, const BlockIndex& index, Layer layer, BlockRange blocks,
                       BlockStore::ReadCallback on_done) {
  Request& request = CreateRequest(segment);
  request.on_data = std::move(on_done);
  if (IsValidRange(blocks) && blocks.GetCount() <= BlockStore::kMaxTransferBlocks) {
    request.slots.resize(blocks.GetCount());
    index.VisitPages(blocks, [&](const IndexPage& page, uint64_t base, const BlockMask& mask) {
      mask.ForEach([&](uint32_t offset) {
        const uint64_t block = base + offset;
        request.slots[block - blocks.begin] = {block, page.FindVisible(offset, layer)};
      });
      return true;
    });
  } else {
    request.status = absl::InvalidArgumentError(
        fmt::format("cannot read blocks [{}, {}) in one request", blocks.begin, blocks.end));
  }
  StartRequest(request);
}

void BlockReader::ReadRecords(SegmentId segment, const BlockIndex& index,
                              std::span<const BlockRange> ranges,
                              BlockStore::RecordsCallback on_done) {
  Request& request = CreateRequest(segment);
  request.on_records = std::move(on_done);
  for (const BlockRange blocks : ranges) {
    VisitRecords(index, blocks, [&](uint64_t block, Layer layer, IndexEntry entry) {
      request.records.push_back({block, layer, entry.GetKind(), entry.checksum});
      if (entry.HasData()) request.slots.push_back({block, entry});
    });
  }
  StartRequest(request);
}

BlockReader::Request& BlockReader::CreateRequest(SegmentId segment) {
  if (spare_requests_.empty()) spare_requests_.emplace_back(*this, loop_);
  requests_.splice(requests_.end(), spare_requests_, spare_requests_.begin());
  Request& request = requests_.back();
  spare_block_count_ -= request.buffer.GetBlockCount();
  request.position = std::prev(requests_.end());
  request.start = {loop_.GetTime(), log_.GetOpenBatchNumber()};
  request.segment = segment;
  request.status = log_.GetHealth();
  request.slots.clear();
  return request;
}

void BlockReader::StartRequest(Request& request) {
  std::vector<Slot>& slots = request.slots;
  if (!request.status.ok()) slots.clear();
  if (request.buffer.GetBlockCount() < slots.size()) request.buffer = BlockBuffer(slots.size());
  uint32_t extent_count = 0;  // The slots before `i` that are adjacent on the device.
  const auto read_extent = [&](uint32_t end_index) {
    if (extent_count > 0) ReadSlots(request, end_index - extent_count, extent_count);
    extent_count = 0;
  };
  for (uint32_t i = 0; i < slots.size(); ++i) {
    const IndexEntry entry = slots[i].entry;
    if (!entry.HasData()) {
      read_extent(i);
      std::ranges::fill(request.buffer.GetBlocks(i), 0);
    } else if (const ByteSpan pending = log_.FindPendingData(entry.location); !pending.empty()) {
      read_extent(i);
      std::copy(pending.begin(), pending.end(), request.buffer.GetBlocks(i).begin());
    } else {
      if (i > 0 && slots[i - 1].entry.location + 1 != entry.location) read_extent(i);
      ++extent_count;
    }
  }
  read_extent(slots.size());
  if (request.pending_read_count == 0) {
    request.timer.Start(Duration::zero(), [&request] { request.reader.FinishRequest(request); });
  }
}

void BlockReader::ReadSlots(Request& request, uint32_t first_index, uint32_t count) {
  ++request.pending_read_count;
  // The captures fit in the callback's inline storage.
  device_.Read(request.slots[first_index].entry.location * kBlockSize,
               request.buffer.GetBlocks(first_index, count),
               [&request, first_index, count](const Status& status) {
                 request.reader.FinishSlots(request, first_index, count, status);
               });
}

void BlockReader::FinishSlots(Request& request, uint32_t first_index, uint32_t count,
                              const Status& status) {
  if (!status.ok() && count > 1) {
    MarkCovered("blockstore.read_retried_by_block");
    for (uint32_t i = 0; i < count; ++i) ReadSlots(request, first_index + i, 1);
  } else if (!status.ok()) {
    request.slots[first_index].has_read_error = true;
  }
  if (--request.pending_read_count == 0) FinishRequest(request);
}

void BlockReader::FinishRequest(Request& request) {
  // The callback may destroy this object, so the request lives on the stack meanwhile.
  std::list<Request> finished;
  finished.splice(finished.end(), requests_, request.position);
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  Status status = request.status.ok() ? log_.GetHealth() : request.status;
  if (request.on_data) {
    if (status.ok()) status = VerifySlots(request);
    const ByteSpan data = request.buffer.GetBlocks(0, status.ok() ? request.slots.size() : 0);
    std::exchange(request.on_data, nullptr)(status, data);
  } else {
    request.on_records(status.ok() ? StatusOr<RecordSet>(TakeRecords(request)) : status);
    return;
  }
  const uint64_t block_count = request.buffer.GetBlockCount();
  if (lifetime.expired() || spare_block_count_ + block_count > kMaxSpareBlockCount) return;
  spare_block_count_ += block_count;
  spare_requests_.splice(spare_requests_.begin(), finished);
}

bool BlockReader::IsIntact(const Request& request, size_t slot_index) {
  const Slot& slot = request.slots[slot_index];
  if (!slot.entry.HasData()) return slot.entry.GetKind() == RecordKind::kZero;
  return !slot.has_read_error &&
         ComputeDataChecksum(request.segment, slot.block, request.buffer.GetBlocks(slot_index)) ==
             slot.entry.checksum;
}

Status BlockReader::VerifySlots(const Request& request) {
  for (size_t i = 0; i < request.slots.size(); ++i) {
    if (IsIntact(request, i)) continue;
    return absl::DataLossError(fmt::format(
        "block {} of segment {} of disk {} is {}", request.slots[i].block, request.segment.index,
        request.segment.disk, request.slots[i].has_read_error ? "unreadable" : "damaged"));
  }
  return absl::OkStatus();
}

RecordSet BlockReader::TakeRecords(Request& request) {
  RecordSet result = {.records = std::move(request.records)};
  result.data.reserve(request.slots.size() * kBlockSize);
  size_t slot_index = 0;
  for (BlockRecord& record : result.records) {
    if (record.kind != RecordKind::kData) continue;
    if (IsIntact(request, slot_index)) {
      result.data += AsStringView(request.buffer.GetBlocks(slot_index));
    } else {
      record.kind = RecordKind::kDamaged;
    }
    ++slot_index;
  }
  return result;
}

}  // namespace petal::blockstore
