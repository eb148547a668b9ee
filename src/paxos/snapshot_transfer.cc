#include "paxos/snapshot_transfer.h"

#include <utility>

#include "base/coverage.h"

namespace petal::paxos {
namespace {

constexpr Duration kTransferIdleTimeout = 5s;
constexpr uint64_t kMaxSnapshotBytes = kGiB;

}  // namespace

SnapshotChunk SnapshotSender::ReadChunk(const std::string& address, const Fetch& fetch,
                                        const SnapshotFile& latest) {
  Transfer& transfer = transfers_[address];
  transfer.idle_ticks = 0;
  const auto is_requested = [&](const SnapshotFile& file) {
    return file.bytes != nullptr && file.checksum == fetch.snapshot_checksum() &&
           fetch.snapshot_offset() < file.bytes->size();
  };
  if (!is_requested(transfer.file)) transfer.file = latest;
  if (transfer.file.slot != latest.slot) MarkCovered("paxos.superseded_snapshot_sent");
  SnapshotChunk chunk;
  chunk.set_checksum(transfer.file.checksum);
  chunk.set_size(transfer.file.bytes->size());
  chunk.set_offset(is_requested(transfer.file) ? fetch.snapshot_offset() : 0);
  chunk.set_data(transfer.file.bytes->substr(chunk.offset(), context_.options.page_bytes));
  return chunk;
}

void SnapshotSender::HandleTick() {
  for (auto& [address, transfer] : transfers_) ++transfer.idle_ticks;
  std::erase_if(transfers_, [this](const auto& item) {
    return item.second.idle_ticks > context_.ToTicks(kTransferIdleTimeout);
  });
}

void SnapshotReceiver::DescribeProgress(Fetch& fetch) const {
  fetch.set_snapshot_checksum(checksum_);
  fetch.set_snapshot_offset(bytes_.size());
}

std::optional<std::string> SnapshotReceiver::AddChunk(const SnapshotChunk& chunk) {
  if (chunk.checksum() != checksum_) {
    if (chunk.offset() != 0 || chunk.size() > kMaxSnapshotBytes) return std::nullopt;
    checksum_ = chunk.checksum();
    size_ = chunk.size();
    bytes_.clear();
  }
  if (chunk.offset() != bytes_.size()) return std::nullopt;
  bytes_ += chunk.data();
  if (bytes_.size() < size_) return std::nullopt;
  SnapshotReceiver finished = std::exchange(*this, {});
  if (ComputeChecksum(finished.bytes_) != finished.checksum_) return std::nullopt;
  return std::move(finished.bytes_);
}

}  // namespace petal::paxos
