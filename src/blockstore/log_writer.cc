#include "blockstore/log_writer.h"

#include "base/coverage.h"
#include "base/prototype.h"

namespace petal::blockstore {

// A few durable writes save the flush and its two thread wake-ups. Many would each wait for the
// medium, where one flush covers them all.
constexpr size_t kMaxDurableWriteCount = 4;

LogWriter::LogWriter(EventLoop& loop, Device& device, const Superblock& superblock,
                     const Commit& commit, ByteVector log_tail)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      durable_commit_(commit),
      open_commit_(commit),
      log_tail_(std::move(log_tail)),
      submit_timer_(loop),
      waiter_timer_(loop) {
  OpenBatch();
}

void LogWriter::OpenBatch() {
  ++open_commit_.sequence;
  ++open_commit_.batch_number;
  open_commit_.batch_begin = open_commit_.end;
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
    if (log_tail_.size() == kLogPayloadSize) {
      const Location location = superblock_.GetLogLocation(end.position / kLogPayloadSize);
      end.chain = EncodeLogBlock(end.chain, log_tail_, batch.metadata.AddBlock(location));
      log_tail_.clear();
    }
    end.position += size;
  }
  RequireBatch(GetOpenBatchNumber());
}

void LogWriter::AddData(Location location, ByteSpan block) {
  Batch& batch = batches_.back();
  batch.size += kBlockSize;
  pending_bytes_ += kBlockSize;
  uint8_t* const copy = batch.data.AddBlock(location).data();
  std::memcpy(copy, block.data(), kBlockSize);
  pending_data_.emplace(location, copy);
}

ByteSpan LogWriter::FindPendingData(Location location) const {
  const auto pending = pending_data_.find(location);
  return pending == pending_data_.end() ? ByteSpan() : ByteSpan(pending->second, kBlockSize);
}

void LogWriter::SealBatch() {
  Batch& batch = batches_.back();
  batch.commit = open_commit_;
  EncodeCommit(superblock_, open_commit_, log_tail_,
               batch.metadata.AddBlock(open_commit_.GetLocation()));
  required_batch_number_ = std::max(required_batch_number_, GetOpenBatchNumber());
  OpenBatch();
}

void LogWriter::RequireBatch(uint64_t batch_number) {
  required_batch_number_ = std::max(required_batch_number_, batch_number);
  ScheduleSubmit();
}

void LogWriter::WaitDurable(StatusCallback on_done) {
  waiters_.push_back({required_batch_number_, std::move(on_done)});
  if (!health_.ok() || required_batch_number_ <= GetDurableBatchNumber()) {
    waiter_timer_.StartIfIdle(Duration::zero(), [this] { RunWaiters(); });
  }
}

void LogWriter::ScheduleSubmit() {
  if (health_.ok() && !submit_time_.has_value() &&
      required_batch_number_ > GetDurableBatchNumber()) {
    submit_timer_.StartIfIdle(Duration::zero(), [this] { SubmitBatch(); });
  }
}

void LogWriter::SubmitBatch() {
  if (batches_.size() == 1) SealBatch();
  const Batch& batch = batches_.front();
  // If this batch tears, recovery verifies the durable batch, which may begin before its own replay
  // start.
  const uint64_t first_needed_position = std::min(durable_commit_.checkpoint.replay_start.position,
                                                  durable_commit_.batch_begin.position);
  const uint64_t log_block_count =
      batch.commit.end.position / kLogPayloadSize - first_needed_position / kLogPayloadSize;
  if (log_block_count > superblock_.log_block_count) {
    MarkCovered("blockstore.log_overflow");
    Fail(absl::ResourceExhaustedError(
        "the replicas' metadata exceeds the device's log; use a larger device"));
    return;
  }
  submit_time_ = loop_.GetTime();
  pending_write_count_ = batch.data.GetTransfers().size() + batch.metadata.GetTransfers().size();
  needs_flush_ = pending_write_count_ > kMaxDurableWriteCount || !device_.HasNativeDurableWrite();
  if (pending_write_count_ <= 3 && (HasCommitMode("dsync") || HasCommitMode("single"))) {
    needs_flush_ = false;
    if (HasCommitMode("single") && batch.data.GetTransfers().size() == 1 &&
        batch.data.GetTransfers()[0].bytes.size() == kBlockSize) {
      pending_write_count_ = 1;
      const WriteBuffer::Transfer& transfer = batch.data.GetTransfers()[0];
      device_.WriteDurably(transfer.location * kBlockSize, {transfer.bytes.data(), 2 * kBlockSize},
                           [this](const Status& status) { FinishWrite(status); });
      return;
    }
  }
  const auto write = needs_flush_ ? &Device::Write : &Device::WriteDurably;
  for (const WriteBuffer* buffer : {&batch.data, &batch.metadata}) {
    for (const WriteBuffer::Transfer& transfer : buffer->GetTransfers()) {
      (device_.*write)(transfer.location * kBlockSize, transfer.bytes,
                       [this](const Status& status) { FinishWrite(status); });
    }
  }
}

void LogWriter::FinishWrite(const Status& status) {
  if (!status.ok()) Fail(absl::InternalError("device write failed: " + GetMessage(status)));
  if (--pending_write_count_ > 0) return;
  if (!health_.ok()) {
    submit_time_.reset();
    return;
  }
  if (!needs_flush_) return FinishBatch();
  submit_time_ = loop_.GetTime();
  device_.Flush([this](const Status& flush_status) { FinishFlush(flush_status); });
}

void LogWriter::FinishFlush(const Status& status) {
  if (status.ok()) return FinishBatch();
  submit_time_.reset();
  Fail(absl::InternalError("device flush failed: " + GetMessage(status)));
}

void LogWriter::FinishBatch() {
  submit_time_.reset();
  Batch& batch = batches_.front();
  durable_commit_ = batch.commit;
  for (const WriteBuffer::Transfer& transfer : batch.data.GetTransfers()) {
    for (uint64_t i = 0; i < transfer.bytes.size() / kBlockSize; ++i) {
      pending_data_.erase(transfer.location + i);
    }
  }
  pending_bytes_ -= std::exchange(batch.size, 0);
  batch.data.Clear();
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
    if (health.ok() && waiters_.front().batch_number > GetDurableBatchNumber()) return;
    StatusCallback on_done = std::move(waiters_.front().on_done);
    waiters_.pop_front();
    on_done(health);
    if (lifetime.expired()) return;
  }
}

}  // namespace petal::blockstore
