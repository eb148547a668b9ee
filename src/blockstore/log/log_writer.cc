#include "blockstore/log/log_writer.h"

#include "base/coverage.h"

namespace petal::blockstore {

// A few durable writes save the flush and its two thread wake-ups. Many would each wait for the
// medium, where one flush covers them all.
constexpr size_t kMaxDurableWriteCount = 4;
constexpr Duration kRetryDelay = 100ms;

LogWriter::LogWriter(EventLoop& loop, Device& device, RecoveredStore& store,
                     AllocateFunction allocate_overflow_block)
    : loop_(loop),
      device_(device),
      superblock_(store.superblock),
      layout_(store.log_layout),
      free_space_(store.free_space),
      allocate_overflow_block_(std::move(allocate_overflow_block)),
      durable_commit_(store.last.commit),
      open_commit_(store.last.commit),
      log_parity_(store.log_parity),
      log_tail_(store.last.log_tail),
      submit_timer_(loop),
      waiter_timer_(loop) {
  OpenBatch();
}

void LogWriter::OpenBatch() {
  open_commit_.BeginNextBatch();
  ++open_commit_.batch_number;
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  batches_.splice(batches_.end(), spare_batches_, spare_batches_.begin());
}

void LogWriter::AppendRecord(ByteSpan record) {
  Batch& batch = batches_.back();
  batch.size += record.size();
  pending_bytes_ += record.size();
  LogCursor& end = open_commit_.end;
  while (!record.empty()) {
    const size_t size = std::min(record.size(), kLogPayloadSize - log_tail_.size());
    AppendBytes(log_tail_, record.first(size));
    record = record.subspan(size);
    if (log_tail_.size() == kLogPayloadSize) AppendLogBlock();
    end.position += size;
  }
  RequireBatch(GetOpenBatchNumber());
}

void LogWriter::AppendLogBlock() {
  LogCursor& end = open_commit_.end;
  const uint64_t index = end.position / kLogPayloadSize;
  LogBlockHeader header = {.last_image = last_image_};
  if (!layout_.FitsInRing(index)) {
    if (const std::optional<Location> location = allocate_overflow_block_()) {
      MarkCovered("blockstore.log_overflow");
      UpgradeFormat();
      header.overflow_links = layout_.AddOverflowBlock(index, *location);
    } else {
      MarkCovered("blockstore.log_exhausted");
      Fail(absl::ResourceExhaustedError(
          "the device has no free block for its log; use a larger device"));
    }
  }
  const MutableByteSpan block = batches_.back().metadata.AddBlock(layout_.GetLocation(index));
  end.chain = EncodeLogBlock(end.chain, header, log_tail_, block);
  log_tail_.clear();
  const size_t group_index = index % log_parity_.size();
  AddToParity(block, log_parity_[group_index]);
  changed_parity_locations_[group_index] = layout_.GetParityLocation(index);
  if (layout_.GetStripeStart(index + 1) != index + 1) return;
  AddParityBlocks();
  std::ranges::fill(log_parity_, BlockBytes());
}

void LogWriter::AddParityBlocks() {
  for (size_t index = 0; index < log_parity_.size(); ++index) {
    if (const auto location = std::exchange(changed_parity_locations_[index], std::nullopt)) {
      std::ranges::copy(log_parity_[index], batches_.back().metadata.AddBlock(*location).begin());
    }
  }
}

void LogWriter::UpgradeFormat(uint32_t version) {
  if (superblock_.version >= version) return;
  superblock_.version = version;
  for (Location i = 0; i < kSuperblockCount; ++i) RewriteSuperblock(i);
}

void LogWriter::RewriteSuperblock(Location location) {
  needs_superblock_write_[location] = true;
  RequireBatch(GetOpenBatchNumber());
}

void LogWriter::AddSuperblock() {
  for (Location i = 0; i < kSuperblockCount; ++i) {
    if (std::exchange(needs_superblock_write_[i], false))
      return EncodeSuperblock(superblock_, batches_.back().metadata.AddBlock(i));
  }
}

void LogWriter::AddData(Location location, ByteSpan block, bool is_cold) {
  Batch& batch = batches_.back();
  batch.size += kBlockSize;
  pending_bytes_ += kBlockSize;
  uint8_t* const copy = (is_cold ? batch.cold_data : batch.data).AddBlock(location).data();
  std::memcpy(copy, block.data(), kBlockSize);
  pending_data_.emplace(location, copy);
}

ByteSpan LogWriter::FindPendingData(Location location) const {
  const auto pending = pending_data_.find(location);
  return pending == pending_data_.end() ? ByteSpan() : ByteSpan(pending->second, kBlockSize);
}

void LogWriter::SealBatch() {
  Batch& batch = batches_.back();
  // Later batches are written only once this one is durable, so they may reuse all that it does not
  // need. Recovery verifies this batch, which may begin before its own replay start.
  CheckpointState& checkpoint = open_commit_.checkpoint;
  layout_.ReleaseBefore(
      std::min(checkpoint.replay_start.position, open_commit_.batch_begin.position), free_space_);
  checkpoint.last_overflow_location = layout_.GetLastOverflowLocation();
  AddSuperblock();
  AddParityBlocks();
  batch.commit = open_commit_;
  EncodeCommit(superblock_, open_commit_, log_tail_,
               batch.metadata.AddBlock(open_commit_.GetLocation()));
  required_batch_number_ = std::max(required_batch_number_, GetOpenBatchNumber());
  OpenBatch();
}

void LogWriter::SealConfirmation() {
  PETAL_CHECK(GetOpenBytes() == 0);
  --open_commit_.batch_number;
  SealBatch();
}

void LogWriter::RequireBatch(uint64_t batch_number) {
  required_batch_number_ = std::max(required_batch_number_, batch_number);
  ScheduleSubmit();
}

void LogWriter::WaitDurable(StatusCallback on_done) {
  waiters_.push_back({required_batch_number_, std::move(on_done)});
  if (!health_.ok() || required_batch_number_ <= confirmed_batch_number_) {
    waiter_timer_.StartIfIdle(Duration::zero(), [this] { RunWaiters(); });
  }
}

void LogWriter::ScheduleSubmit() {
  if (health_.ok() && !submit_time_.has_value() &&
      required_batch_number_ > confirmed_batch_number_) {
    submit_timer_.StartIfIdle(Duration::zero(), [this] { SubmitBatch(); });
  }
}

void LogWriter::SubmitBatch() {
  if (!health_.ok()) return;
  if (batches_.size() == 1) {
    required_batch_number_ < GetOpenBatchNumber() ? SealConfirmation() : SealBatch();
  }
  submit_time_ = loop_.GetTime();
  WriteBatch();
}

void LogWriter::WriteBatch() {
  const Batch& batch = batches_.front();
  const auto buffers = {&batch.data, &batch.cold_data, &batch.metadata};
  for (const WriteBuffer* buffer : buffers) pending_write_count_ += buffer->GetTransfers().size();
  needs_flush_ = pending_write_count_ > kMaxDurableWriteCount || !device_.HasNativeDurableWrite();
  const auto write = needs_flush_ ? &Device::Write : &Device::WriteDurably;
  for (const WriteBuffer* buffer : buffers) {
    for (const WriteBuffer::Transfer& transfer : buffer->GetTransfers()) {
      (device_.*write)(transfer.location * kBlockSize, transfer.bytes,
                       [this](const Status& status) { FinishWrite(status); });
    }
  }
}

void LogWriter::RecordError(const std::string& operation, const Status& status) {
  if (!absl::IsResourceExhausted(status)) {
    return Fail(absl::InternalError("device " + operation + " failed: " + GetMessage(status)));
  }
  retried_error_ = status;
  needs_retry_ = true;
}

void LogWriter::FinishWrite(const Status& status) {
  if (!status.ok()) RecordError("write", status);
  if (--pending_write_count_ > 0) return;
  if (!health_.ok() || needs_retry_ || !needs_flush_) return FinishAttempt();
  // A batch that is repeated ages like one on a device that hangs.
  if (retried_error_.ok()) submit_time_ = loop_.GetTime();
  device_.Flush([this](const Status& flush_status) { FinishFlush(flush_status); });
}

void LogWriter::FinishFlush(const Status& status) {
  if (!status.ok()) RecordError("flush", status);
  FinishAttempt();
}

void LogWriter::FinishAttempt() {
  if (!health_.ok()) return submit_time_.reset();
  if (!std::exchange(needs_retry_, false)) return FinishBatch();
  submit_timer_.Start(kRetryDelay, [this] { WriteBatch(); });
}

void LogWriter::FinishBatch() {
  submit_time_.reset();
  retried_error_ = absl::OkStatus();
  Batch& batch = batches_.front();
  confirmed_batch_number_ = durable_commit_.batch_number;
  if (host_counter_ != nullptr) host_counter_->SetCommitCounter(confirmed_batch_number_);
  durable_commit_ = batch.commit;
  for (WriteBuffer* buffer : {&batch.data, &batch.cold_data}) {
    for (const WriteBuffer::Transfer& transfer : buffer->GetTransfers()) {
      for (uint64_t i = 0; i < transfer.bytes.size() / kBlockSize; ++i) {
        pending_data_.erase(transfer.location + i);
      }
    }
    buffer->Clear();
  }
  pending_bytes_ -= std::exchange(batch.size, 0);
  batch.metadata.Clear();
  spare_batches_.clear();
  spare_batches_.splice(spare_batches_.end(), batches_, batches_.begin());
  ScheduleSubmit();
  RunWaiters();
}

void LogWriter::Fail(Status status) {
  health_.Update(std::move(status));
  waiter_timer_.StartIfIdle(Duration::zero(), [this] { RunWaiters(); });
}

void LogWriter::RunWaiters() {
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  const Status health = health_;
  // Waiters that the callbacks add have their own timer or batch.
  for (size_t count = waiters_.size(); count > 0; --count) {
    if (health.ok() && waiters_.front().batch_number > confirmed_batch_number_) return;
    StatusCallback on_done = std::move(waiters_.front().on_done);
    waiters_.pop_front();
    on_done(health);
    if (lifetime.expired()) return;
  }
}

}  // namespace petal::blockstore
