#include "blockstore/block_reader.h"

#include <fmt/core.h>

#include "base/coverage.h"
#include "blockstore/index/index_queries.h"
#include "blockstore/log/log_records.h"

namespace petal::blockstore {

// The most buffer blocks that finished requests keep for reuse.
constexpr uint64_t kMaxSpareBlockCount = 1024;

// One device read may include this many consecutive unneeded blocks, which overwrites have left
// within an extent. They cost about as much as another read.
constexpr uint32_t kMaxGapBlockCount = 4;

std::optional<BlockReader::Start> BlockReader::GetOldestStart() const {
  if (requests_.empty()) return std::nullopt;
  return requests_.front().start;
}

void BlockReader::Read(SegmentId segment, IndexPager& pager, Layer layer, BlockRange blocks,
                       BlockStore::ReadCallback on_done) {
  Request& request = CreateRequest(segment);
  request.on_data = std::move(on_done);
  request.pending_lookup_count = 1;
  if (!IsValidRange(blocks) || blocks.GetCount() > BlockStore::kMaxTransferBlocks) {
    return FinishLookup(
        request, absl::InvalidArgumentError(fmt::format(
                     "cannot read blocks [{}, {}) in one request", blocks.begin, blocks.end)));
  }
  request.slots.resize(blocks.GetCount());
  // The captures fit in the callback's inline storage.
  const auto fill_slots = [&request, layer, first_block = static_cast<uint32_t>(blocks.begin)](
                              const IndexView& index, BlockRange part) {
    index.VisitPages(part, [&](const IndexPage& page, uint64_t base, const BlockMask& mask) {
      mask.ForEach([&](uint32_t offset) {
        const uint64_t block = base + offset;
        request.slots[block - first_block] = {block, page.FindVisible(offset, layer)};
      });
      return true;
    });
  };
  pager.VisitIndex(segment, blocks, fill_slots,
                   [this, &request](const Status& status) { FinishLookup(request, status); });
}

void BlockReader::ReadRecords(SegmentId segment, IndexPager& pager,
                              std::span<const BlockRange> ranges, Tombstones tombstones,
                              BlockStore::RecordsCallback on_done) {
  Request& request = CreateRequest(segment);
  request.on_records = std::move(on_done);
  request.status = log_.GetHealth();
  request.pending_lookup_count = ranges.size() + 1;
  const auto add_records = [&request, tombstones](const IndexView& index, BlockRange part) {
    const auto add_record = [&request](uint64_t block, Layer layer, IndexEntry entry) {
      request.records.push_back({static_cast<uint32_t>(block), layer, entry});
    };
    VisitRecords(index, part, add_record, tombstones);
  };
  for (const BlockRange blocks : ranges) {
    pager.VisitIndex(segment, blocks, add_records,
                     [this, &request](const Status& status) { FinishLookup(request, status); });
  }
  FinishLookup(request, absl::OkStatus());
}

void BlockReader::ReadLocations(std::span<const Location> locations,
                                BlockStore::ReadCallback on_done) {
  Request& request = CreateRequest({});
  request.on_data = std::move(on_done);
  request.verifies_data = false;
  for (const Location location : locations) request.slots.push_back({.entry = {location}});
  StartRequest(request);
}

void BlockReader::FinishLookup(Request& request, const Status& status) {
  request.status.Update(status);
  if (--request.pending_lookup_count > 0) return;
  // Leaves arrive in any order.
  if (!std::ranges::is_sorted(request.records, {}, &IndexRecord::block)) {
    std::ranges::stable_sort(request.records, {}, &IndexRecord::block);
  }
  for (const IndexRecord& record : request.records) {
    if (record.entry.HasData()) request.slots.push_back({record.block, record.entry});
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
  request.transfer_time = request.start.time;
  request.segment = segment;
  request.status = absl::OkStatus();
  request.verifies_data = true;
  request.slots.clear();
  return request;
}

void BlockReader::StartRequest(Request& request) {
  std::vector<Slot>& slots = request.slots;
  if (!request.status.ok()) slots.clear();
  for (Slot& slot : slots) {
    slot.is_on_device = slot.entry.HasData() && log_.FindPendingData(slot.entry.location).empty();
  }
  const uint32_t block_count = AssignBufferIndexes(slots);
  if (request.buffer.GetBlockCount() < block_count) request.buffer = BlockBuffer(block_count);
  Transfer direct_transfer;
  Transfer displaced_transfer;
  for (uint32_t i = 0; i < slots.size(); ++i) {
    const Slot& slot = slots[i];
    const MutableByteSpan block = request.buffer.GetBlocks(slot.buffer_index);
    if (!slot.entry.HasData()) {
      std::ranges::fill(block, 0);
    } else if (!slot.is_on_device) {
      std::memcpy(block.data(), log_.FindPendingData(slot.entry.location).data(), kBlockSize);
    } else {
      Transfer& transfer = slot.buffer_index == i ? direct_transfer : displaced_transfer;
      const uint32_t distance = slot.buffer_index - transfer.buffer_index;
      const bool follows_gap = i > 0 && slot.buffer_index == i && slots[i - 1].buffer_index >= i;
      if (uint64_t{transfer.location} + distance == slot.entry.location &&
          (distance == transfer.count || follows_gap)) {
        transfer.count = distance + 1;
      } else {
        StartTransfer(request,
                      std::exchange(transfer, {slot.entry.location, slot.buffer_index, 1}));
      }
    }
  }
  StartTransfer(request, direct_transfer);
  StartTransfer(request, displaced_transfer);
  if (!ContinueReading(request)) {
    request.timer.Start(Duration::zero(), [&request] { request.reader.FinishRequest(request); });
  }
}

uint32_t BlockReader::AssignBufferIndexes(std::span<Slot> slots) {
  // Returns the next slot that one read can cover together with slot `first`; else the next slot.
  const auto find_next = [slots](uint32_t first) {
    const size_t end = std::min<size_t>(first + kMaxGapBlockCount + 2, slots.size());
    for (uint32_t i = first + 1; slots[first].is_on_device && i < end; ++i) {
      if (slots[i].is_on_device &&
          slots[i].entry.location == uint64_t{slots[first].entry.location} + (i - first)) {
        return i;
      }
    }
    return first + 1;
  };
  uint32_t block_count = slots.size();
  for (uint32_t i = 0; i < slots.size();) {
    slots[i].buffer_index = i;
    for (const uint32_t next = find_next(i++); i < next; ++i) slots[i].buffer_index = block_count++;
  }
  return block_count;
}

void BlockReader::StartTransfer(Request& request, Transfer transfer) {
  if (transfer.count == 0) return;
  if (slow_errors_.Overlaps(transfer.location, transfer.count)) {
    SplitTransfer(request, transfer);
  } else {
    SubmitTransfer(request, transfer);
  }
}

bool BlockReader::ContinueReading(Request& request) {
  while (request.pending_read_count == 0 && !request.separate_transfers.empty()) {
    const Transfer transfer = request.separate_transfers.back();
    request.separate_transfers.pop_back();
    request.transfer_time = loop_.GetTime();
    Slot& slot = FindSlot(request, transfer.buffer_index);
    slot.is_read_separately = true;
    slot.has_read_error =
        slow_errors_.SkipRead(transfer.location, slot.entry.checksum, request.transfer_time);
    if (!slot.has_read_error) SubmitTransfer(request, transfer);
  }
  return request.pending_read_count != 0;
}

void BlockReader::SubmitTransfer(Request& request, Transfer transfer) {
  ++request.pending_read_count;
  // The captures fit in the callback's inline storage.
  device_.Read(
      transfer.location * kBlockSize,
      request.buffer.GetBlocks(transfer.buffer_index, transfer.count),
      [&request, index = transfer.buffer_index, count = transfer.count](const Status& status) {
        request.reader.FinishTransfer(request, index, count, status);
      });
}

BlockReader::Slot& BlockReader::FindSlot(Request& request, uint32_t buffer_index) {
  return *std::ranges::find(request.slots, buffer_index, &Slot::buffer_index);
}

void BlockReader::SplitTransfer(Request& request, Transfer transfer) {
  for (const Slot& slot : request.slots) {
    if (slot.buffer_index >= transfer.buffer_index &&
        slot.buffer_index < transfer.buffer_index + transfer.count) {
      request.separate_transfers.push_back({slot.entry.location, slot.buffer_index, 1});
    }
  }
}

void BlockReader::FinishTransfer(Request& request, uint32_t buffer_index, uint32_t count,
                                 const Status& status) {
  if (!status.ok()) {
    HandleReadError(request, FindSlot(request, buffer_index), count);
  } else if (!slow_errors_.IsEmpty()) {
    slow_errors_.RecordSuccess(FindSlot(request, buffer_index).entry.location, count);
  }
  FinishRead(request);
}

void BlockReader::HandleReadError(Request& request, Slot& first, uint32_t count) {
  const Location location = first.entry.location;
  // A controller's reset fails all reads in flight, which tells nothing about their blocks.
  const bool is_concurrent_error = count == 1 && !first.is_read_separately &&
                                   last_error_time_ >= request.transfer_time &&
                                   last_error_location_ != location;
  last_error_time_ = loop_.GetTime();
  last_error_location_ = location;
  if (!is_concurrent_error) {
    slow_errors_.RecordError(location, count, first.entry.checksum, request.transfer_time,
                             last_error_time_);
  }
  if (count > 1 || is_concurrent_error) {
    MarkCovered("blockstore.read_retried_by_block");
    return SplitTransfer(request, {location, first.buffer_index, count});
  }
  first.has_read_error = true;
  if (on_damage_) ProbeDevice(request, first);
}

void BlockReader::ProbeDevice(Request& request, Slot& slot) {
  ++request.pending_read_count;
  device_.Read(0, request.buffer.GetBlocks(slot.buffer_index),
               [&request, &slot](const Status& status) {
                 slot.is_device_failing = !status.ok();
                 request.reader.FinishRead(request);
               });
}

void BlockReader::FinishRead(Request& request) {
  --request.pending_read_count;
  if (!ContinueReading(request)) FinishRequest(request);
}

void BlockReader::FinishRequest(Request& request) {
  // The callback may destroy this object, so the request lives on the stack meanwhile.
  std::list<Request> finished;
  finished.splice(finished.end(), requests_, request.position);
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  for (uint32_t i = 0; i < request.slots.size(); ++i) {
    const uint32_t buffer_index = request.slots[i].buffer_index;
    if (buffer_index == i) continue;
    std::memcpy(request.buffer.GetBlocks(i).data(), request.buffer.GetBlocks(buffer_index).data(),
                kBlockSize);
  }
  Status status = request.status;
  if (request.on_data) {
    if (status.ok() && request.verifies_data) status = VerifySlots(request);
    const ByteSpan data = request.buffer.GetBlocks(0, status.ok() ? request.slots.size() : 0);
    std::exchange(request.on_data, nullptr)(status, data);
  } else {
    status.Update(log_.GetHealth());
    request.on_records(status.ok() ? StatusOr<RecordSet>(TakeRecords(request)) : status);
    return;
  }
  const uint64_t block_count = request.buffer.GetBlockCount();
  if (lifetime.expired() || spare_block_count_ + block_count > kMaxSpareBlockCount) return;
  spare_block_count_ += block_count;
  spare_requests_.splice(spare_requests_.begin(), finished);
}

bool BlockReader::VerifySlot(const Request& request, size_t slot_index) {
  const Slot& slot = request.slots[slot_index];
  if (!slot.entry.HasData()) return !IsUnreadable(slot.entry.GetKind());
  const bool is_intact =
      !slot.has_read_error &&
      ComputeDataChecksum(request.segment, slot.block, request.buffer.GetBlocks(slot_index)) ==
          slot.entry.checksum;
  if (!is_intact && !slot.is_device_failing && on_damage_ &&
      request.segment.disk != kReservedDiskId)
    on_damage_(slot.entry.location, slot.entry.checksum);
  return is_intact;
}

Status BlockReader::VerifySlots(const Request& request) {
  Status status;
  for (size_t i = 0; i < request.slots.size(); ++i) {
    if (VerifySlot(request, i) || !status.ok()) continue;
    status = absl::DataLossError(fmt::format(
        "block {} of segment {} of disk {} is {}", request.slots[i].block, request.segment.index,
        request.segment.disk, request.slots[i].has_read_error ? "unreadable" : "damaged"));
  }
  return status;
}

RecordSet BlockReader::TakeRecords(Request& request) {
  RecordSet result;
  for (const auto& [block, layer, entry] : request.records) {
    result.records.push_back({block, layer, entry.GetKind(), entry.checksum});
  }
  result.data.reserve(request.slots.size() * kBlockSize);
  size_t slot_index = 0;
  for (BlockRecord& record : result.records) {
    if (record.kind != RecordKind::kData) continue;
    if (VerifySlot(request, slot_index)) {
      result.data += AsStringView(request.buffer.GetBlocks(slot_index));
    } else {
      record.kind = RecordKind::kDamaged;
      result.has_read_error = result.has_read_error || request.slots[slot_index].has_read_error;
    }
    ++slot_index;
  }
  return result;
}

}  // namespace petal::blockstore
