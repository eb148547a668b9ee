#include "bench/block_store/observed_device.h"

#include <unistd.h>

namespace petal::blockstore {

void ObservedDevice::Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) {
  ++counters_.read_count;
  counters_.read_bytes += buffer.size();
  if (offset == 0) {
    return file_->Read(
        0, buffer, [this, buffer, on_done = std::move(on_done)](const Status& status) mutable {
          if (status.ok())
            first_data_location_ = LoadStruct<Superblock>(buffer).GetFirstDataLocation();
          on_done(status);
        });
  }
  if (!IsDiscarded(offset)) return file_->Read(offset, buffer, std::move(on_done));
  for (; !buffer.empty(); buffer = buffer.subspan(kBlockSize), offset += kBlockSize) {
    if (!is_block_kept_.empty() && is_block_kept_[offset / kBlockSize]) {
      PETAL_CHECK(pread(descriptor_, buffer.data(), kBlockSize, offset) == kBlockSize);
    } else {
      std::memcpy(buffer.data(), constant_block_.data(), kBlockSize);
    }
  }
  CompleteOperation(std::move(on_done));
}

void ObservedDevice::WriteMetadataBlocks(uint64_t offset, ByteSpan data, StatusCallback on_done) {
  is_block_kept_.resize(GetSize() / kBlockSize);
  for (; !data.empty(); data = data.subspan(kBlockSize), offset += kBlockSize) {
    // The end of the device holds the second copies of index leaves, which nothing reads.
    const bool is_kept = LoadStruct<uint64_t>(data) != LoadStruct<uint64_t>(constant_block_) &&
                         offset < GetSize() - GetSize() / 64;
    is_block_kept_[offset / kBlockSize] = is_kept;
    if (is_kept) PETAL_CHECK(pwrite(descriptor_, data.data(), kBlockSize, offset) == kBlockSize);
  }
  CompleteOperation(std::move(on_done));
}

void ObservedDevice::Write(uint64_t offset, ByteSpan data, StatusCallback on_done) {
  RecordWrite(offset, data);
  if (IsDiscarded(offset)) return WriteMetadataBlocks(offset, data, std::move(on_done));
  file_->Write(offset, data, std::move(on_done));
}

void ObservedDevice::WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) {
  RecordWrite(offset, data);
  if (IsDiscarded(offset)) return WriteMetadataBlocks(offset, data, std::move(on_done));
  file_->WriteDurably(offset, data, std::move(on_done));
}

void ObservedDevice::RecordWrite(uint64_t offset, ByteSpan data) {
  ++counters_.write_count;
  counters_.written_bytes += data.size();
  const uint64_t location = offset / kBlockSize;
  if (location == 0) {
    first_data_location_ = LoadStruct<Superblock>(data).GetFirstDataLocation();
  } else if (location >= kSuperblockCount && location < kFirstLogLocation) {
    const CheckpointState checkpoint = LoadStruct<Commit>(data).checkpoint;
    const bool is_finished =
        std::exchange(image_end_, checkpoint.image_end) != checkpoint.image_end;
    finished_checkpoint_count_ += is_finished ? 1 : 0;
    is_checkpointing_ = is_finished || checkpoint.phase != CheckpointPhase::kIdle;
  }
}

void ObservedDevice::Flush(StatusCallback on_done) {
  ++counters_.flush_count;
  file_->Flush(std::move(on_done));
}

bool ObservedDevice::IsDiscarded(uint64_t offset) const {
  return !constant_block_.empty() && offset / kBlockSize >= first_data_location_;
}

void ObservedDevice::CompleteOperation(StatusCallback on_done) {
  loop_.StartTimer(0s, [this, number = file_number_, on_done = std::move(on_done)]() mutable {
    if (number == file_number_) on_done(absl::OkStatus());
  });
}

}  // namespace petal::blockstore
