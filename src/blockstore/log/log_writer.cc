#include "blockstore/log/log_writer.h"

#include "base/coverage.h"

namespace petal::blockstore {

// A few durable writes save the flush and its two thread wake-ups. Many would each wait for the
// medium, where one flush covers them all.
constexpr size_t kMaxDurableWriteCount = 4;
constexpr Duration kRetryDelay = 100ms;

LogWriter::LogWriter(EventLoop& loop, FlushMonitor& device, RecoveredStore& store,
                     const BlockStoreOptions& options, AllocateFunction allocate_overflow_block)
    : loop_(loop),
      device_(device),
      superblock_(store.superblock),
      layout_(store.log_layout),
      free_space_(store.free_space),
      allocate_overflow_block_(std::move(allocate_overflow_block)),
      durable_commit_(store.last.commit),
      open_commit_(store.last.commit),
      sealed_(store.last),
      commit_mode_(store.commit_mode),
      parity_writer_(layout_, store.log_parity, store.last.commit.end.position / kLogPayloadSize),
      parity_records_(layout_, store.log_parity),
      checkpoint_prefix_parity_(std::move(store.checkpoint_prefix_parity)),
      log_tail_(store.last.log_tail),
      submit_timer_(loop),
      retry_timer_(loop),
      waiter_timer_(loop),
      intent_log_(loop, device_, store.superblock, store.intent_rings,
                  [this](const Status& status) { FinishIntentWrite(status); }),
      intent_policy_(loop, options, [this] { ScheduleSubmit(); }) {
  OpenBatch();
}

std::optional<Time> LogWriter::GetSubmitTime() const {
  const std::optional<Time> frame_time = intent_log_.GetSubmitTime();
  return frame_time ? std::min(*frame_time, submit_time_.value_or(*frame_time)) : submit_time_;
}

void LogWriter::SetIntentLogEnabled(bool is_enabled) {
  if (std::exchange(is_intent_log_enabled_, is_enabled) && !is_enabled) ScheduleSubmit();
}

LogWriter::Batch& LogWriter::InsertBatch(std::list<Batch>::iterator position) {
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  batches_.splice(position, spare_batches_, spare_batches_.begin());
  return *std::prev(position);
}

void LogWriter::OpenBatch() {
  open_commit_.BeginNextBatch();
  ++open_commit_.batch_number;
  unframed_blocks_.clear();
  InsertBatch(batches_.end());
}

uint64_t LogWriter::AppendRecord(ByteSpan record) {
  if (!checkpoint_prefix_parity_.empty()) {
    parity_records_.AddPrefix(open_commit_.checkpoint.next_replay_start.position / kLogPayloadSize,
                              std::exchange(checkpoint_prefix_parity_, {}));
  }
  AppendToLog(record);
  const uint64_t record_end = GetEnd().position;
  for (ByteVector due = TakeDueRecords(); !due.empty(); due = TakeDueRecords()) AppendToLog(due);
  required_batch_number_ = std::max(required_batch_number_, GetOpenBatchNumber());
  ScheduleSubmit();
  return GetEnd().position - record_end;
}

ByteVector LogWriter::TakeDueRecords() {
  ByteVector records = parity_records_.TakeRecords();
  if (!SupportsParityRecords()) return {};
  // A commit block may follow any record, and needs space for the links.
  if (records.empty() && log_tail_.size() > kMaxTailSizeBeforeLinks &&
      GetOverflowBlockCount() > 0) {
    return MakePaddingRecord(kLogPayloadSize - log_tail_.size());
  }
  return records;
}

void LogWriter::AppendToLog(ByteSpan bytes) {
  batches_.back().size += bytes.size();
  pending_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kLogPayloadSize - log_tail_.size());
    AppendBytes(log_tail_, bytes.first(size));
    bytes = bytes.subspan(size);
    if (log_tail_.size() == kLogPayloadSize) AppendLogBlock();
    open_commit_.end.position += size;
  }
}

void LogWriter::AppendLogBlock() {
  LogCursor& end = open_commit_.end;
  const uint64_t index = end.position / kLogPayloadSize;
  LogBlockHeader header = {.last_image = last_image_};
  if (!layout_.FitsInRing(index)) {
    if (const std::optional<Location> location = allocate_overflow_block_()) {
      MarkCovered("blockstore.log_overflow");
      UpgradeFormat();
      layout_.AddOverflowBlock(index, *location);
      header.overflow_links = layout_.GetLastOverflowLinks();
    } else {
      MarkCovered("blockstore.log_exhausted");
      Fail(absl::ResourceExhaustedError(
          "the device has no free block for its log; use a larger device"));
    }
  }
  const MutableByteSpan block = batches_.back().metadata.AddBlock(layout_.GetLocation(index));
  end.chain = EncodeLogBlock(end.chain, header, log_tail_, block);
  AddUnframedBlock(layout_.GetLocation(index), block);
  log_tail_.clear();
  parity_writer_.AddLogBlock(index, block);
  parity_records_.AddLogBlock(index, block);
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

void LogWriter::AddSuperblock(Batch& batch) {
  for (Location i = 0; i < kSuperblockCount; ++i) {
    if (std::exchange(needs_superblock_write_[i], false))
      return EncodeSuperblock(superblock_, batch.metadata.AddBlock(i));
  }
}

void LogWriter::AddData(Location location, ByteSpan block, bool is_cold) {
  Batch& batch = batches_.back();
  batch.size += kBlockSize;
  pending_bytes_ += kBlockSize;
  uint8_t* const copy = (is_cold ? batch.cold_data : batch.data).AddBlock(location).data();
  std::memcpy(copy, block.data(), kBlockSize);
  pending_data_.emplace(location, copy);
  AddUnframedBlock(location, {copy, kBlockSize});
}

void LogWriter::AddUnframedBlock(Location location, ByteSpan block) {
  if (unframed_blocks_.size() < kMaxFrameBlockCount) unframed_blocks_.push_back({location, block});
}

ByteSpan LogWriter::FindPendingData(Location location) const {
  const auto pending = pending_data_.find(location);
  return pending == pending_data_.end() ? ByteSpan() : ByteSpan(pending->second, kBlockSize);
}

void LogWriter::SealBatch() { SealOpenBatch(AreFramesUsable()); }

void LogWriter::SealOpenBatch(bool names_frame_position) {
  Batch& batch = batches_.back();
  // Later batches are written only once this one is durable, so they may reuse all that it does not
  // need. Recovery verifies this batch, which may begin before its own replay start.
  CheckpointState& checkpoint = open_commit_.checkpoint;
  layout_.ReleaseBefore(
      std::min(checkpoint.replay_start.position, open_commit_.batch_begin.position), free_space_);
  checkpoint.last_overflow_location = layout_.GetLastOverflowLocation();
  AddSuperblock(batch);
  parity_writer_.SealBatch();
  sealed_.commit = open_commit_;
  if (names_frame_position) sealed_.commit.SetFramePosition(intent_log_.GetHeadPosition());
  sealed_.log_tail = log_tail_;
  sealed_.overflow_links = layout_.GetLastOverflowLinks();
  sealed_size_ = batch.size;
  batch.next_frame_offset = intent_log_.GetHead();
  AddCommitBlock(batch);
  required_batch_number_ = std::max(required_batch_number_, GetOpenBatchNumber());
  OpenBatch();
}

void LogWriter::SealWriteBack() {
  PETAL_CHECK(GetOpenBytes() == 0);
  --open_commit_.batch_number;
  // If this commit block is damaged, the one before it must lead to the same frames.
  SealOpenBatch(AreFramesUsable() && sealed_.commit.GetFramePosition().has_value());
}

void LogWriter::InsertConfirmation() {
  Batch& batch = InsertBatch(batches_.begin());
  AddSuperblock(batch);
  sealed_.commit.BeginNextBatch();
  open_commit_.AdvanceSequence();
  batch.next_frame_offset = durable_frame_offset_;
  AddCommitBlock(batch);
}

void LogWriter::AddCommitBlock(Batch& batch) {
  parity_writer_.AddWrites(batch.metadata);
  batch.commit = sealed_.commit;
  commit_mode_ = batch.commit.ChooseMode(commit_mode_, superblock_.version);
  const Location location = batch.commit.GetLocation(commit_mode_);
  for (Location i = 0; i < Commit::GetCopyCount(commit_mode_); ++i) {
    EncodeCommit(superblock_, batch.commit, sealed_.log_tail, batch.metadata.AddBlock(location + i),
                 commit_mode_, sealed_.overflow_links);
  }
}

void LogWriter::RequireBatch(uint64_t batch_number) {
  required_batch_number_ = std::max(required_batch_number_, batch_number);
  required_confirmed_number_ = std::max(required_confirmed_number_, batch_number);
  ScheduleSubmit();
}

void LogWriter::WaitDurable(StatusCallback on_done) {
  if (required_batch_number_ > confirmed_batch_number_) RequireBatch(required_batch_number_);
  AddWaiter(/*accepts_frame=*/false, std::move(on_done));
}

void LogWriter::WaitRecoverable(StatusCallback on_done) {
  if (is_intent_log_enabled_) intent_policy_.RecordRequest();
  AddWaiter(/*accepts_frame=*/true, std::move(on_done));
}

bool LogWriter::IsDue(const Waiter& waiter) const {
  return waiter.batch_number <=
         (waiter.accepts_frame ? acknowledged_batch_number_ : confirmed_batch_number_);
}

void LogWriter::AddWaiter(bool accepts_frame, StatusCallback on_done) {
  waiters_.push_back({required_batch_number_, accepts_frame, std::move(on_done)});
  if (!health_.ok() || IsDue(waiters_.back())) {
    waiter_timer_.StartIfIdle(Duration::zero(), [this] { RunWaiters(); });
  }
}

void LogWriter::ScheduleSubmit() {
  submit_timer_.StartIfIdle(Duration::zero(), [this] { SubmitWrites(); });
}

void LogWriter::SubmitWrites() {
  if (!health_.ok()) return;
  if (PrefersFrames() && !intent_log_.IsBusy()) {
    // Recovery may drop a batch that is not acknowledged, and would then miss the frames after it.
    const bool is_next_in_order = acknowledged_batch_number_ + 1 == GetOpenBatchNumber();
    if (!intent_log_.IsInitialized()) {
      intent_log_.Initialize();
    } else if (HasOpenWork() && is_next_in_order && FitsInFrame(0)) {
      WriteFrame();
    }
  }
  if (submit_time_.has_value()) return;
  if (batches_.size() == 1) SealNextBatch();
  if (batches_.size() == 1) return;
  submit_time_ = batch_start_time_ = loop_.GetTime();
  WriteBatch();
}

void LogWriter::SealNextBatch() {
  const bool is_confirmed = confirmed_batch_number_ == GetDurableBatchNumber();
  // While a frame waits for the confirmation, about as much arrives as during the last batch.
  const bool delays_frame = acknowledged_batch_number_ < GetDurableBatchNumber();
  if (HasOpenWork()) {
    if (!FitsInFrame(delays_frame ? sealed_size_ : 0)) return SealBatch();
  } else if (IsWriteBackDue() || (!is_confirmed && GetEnd() == durable_commit_.end)) {
    return SealWriteBack();
  }
  if (!is_confirmed) InsertConfirmation();
}

bool LogWriter::PrefersFrames() const {
  return is_intent_log_enabled_ && intent_policy_.PrefersFrames() && GetIntentBlockCount() != 0 &&
         !HasLossMark();
}

bool LogWriter::AreFramesUsable() const {
  return PrefersFrames() && ring_batch_number_ && *ring_batch_number_ <= confirmed_batch_number_;
}

bool LogWriter::FitsInFrame(uint64_t added_size) const {
  const uint32_t block_count =
      GetFrameBlockCount(GetPayloadSize(log_tail_.size(), unframed_blocks_.size()) + added_size);
  return AreFramesUsable() && sealed_.commit.GetFramePosition().has_value() &&
         required_confirmed_number_ < GetOpenBatchNumber() &&
         block_count <= intent_log_.GetFrameBlockLimit() && intent_log_.HasSpace(block_count);
}

bool LogWriter::IsWriteBackDue() const {
  return sealed_.commit.GetFramePosition().has_value() &&
         (!AreFramesUsable() || required_confirmed_number_ > sealed_.commit.batch_number ||
          intent_log_.GetHead() - durable_frame_offset_ >= intent_log_.GetRings().block_count / 2);
}

void LogWriter::WriteFrame() {
  MarkCovered("blockstore.frame_written");
  open_commit_.checkpoint.last_overflow_location = layout_.GetLastOverflowLocation();
  intent_log_.WriteFrame({open_commit_, log_tail_, unframed_blocks_});
  unframed_blocks_.clear();
  frame_size_ = std::exchange(batches_.back().size, 0);
  frame_batch_number_ = open_commit_.batch_number++;
}

void LogWriter::FinishIntentWrite(const Status& status) {
  pending_bytes_ -= std::exchange(frame_size_, 0);
  if (absl::IsResourceExhausted(status)) {
    // A batch holds the same blocks, and is repeated until there is space.
    intent_policy_.EndSeries();
    RequireBatch(frame_batch_number_);
  } else if (!status.ok()) {
    RecordError("write", status);
  } else if (!ring_batch_number_.has_value()) {
    UpgradeFormat(kFormatVersionV06);
    superblock_.intent_rings = intent_log_.GetRings();
    for (Location i = 0; i < kSuperblockCount; ++i) RewriteSuperblock(i);
    ring_batch_number_ = GetOpenBatchNumber();
  } else {
    Acknowledge(frame_batch_number_);
  }
  ScheduleSubmit();
  RunWaiters();
}

void LogWriter::Acknowledge(uint64_t batch_number) {
  acknowledged_batch_number_ = std::max(acknowledged_batch_number_, batch_number);
  if (host_counter_ != nullptr) host_counter_->SetCommitCounter(acknowledged_batch_number_);
}

void LogWriter::WriteBatch() {
  const Batch& batch = batches_.front();
  const auto buffers = {&batch.data, &batch.cold_data, &batch.metadata};
  for (const WriteBuffer* buffer : buffers) pending_write_count_ += buffer->GetTransfers().size();
  initial_error_count_ = device_.GetErrorCount();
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
  if (const Status status = device_.CheckErrorsSince(initial_error_count_); !status.ok())
    RecordError("flush", status);
  if (!health_.ok()) return submit_time_.reset();
  if (!std::exchange(needs_retry_, false)) return FinishBatch();
  retry_timer_.Start(kRetryDelay, [this] { WriteBatch(); });
}

void LogWriter::FinishBatch() {
  submit_time_.reset();
  retried_error_ = absl::OkStatus();
  Batch& batch = batches_.front();
  confirmed_batch_number_ = durable_commit_.batch_number;
  Acknowledge(confirmed_batch_number_);
  // No waiter needs a frame that this batch has overtaken, so it must not hold the pending limit.
  if (frame_batch_number_ <= confirmed_batch_number_)
    pending_bytes_ -= std::exchange(frame_size_, 0);
  intent_log_.ReleaseBefore(std::exchange(durable_frame_offset_, batch.next_frame_offset));
  if (batch.commit.batch_number > confirmed_batch_number_) {
    first_verified_batch_number_ = confirmed_batch_number_ + 1;
  }
  if (batch.size != 0 && GetFrameBlockCount(batch.size) <= intent_log_.GetFrameBlockLimit()) {
    intent_policy_.RecordSmallBatch(loop_.GetEventTime() - batch_start_time_);
  }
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
    if (health.ok() && !IsDue(waiters_.front())) return;
    StatusCallback on_done = std::move(waiters_.front().on_done);
    waiters_.pop_front();
    on_done(health);
    if (lifetime.expired()) return;
  }
}

}  // namespace petal::blockstore
