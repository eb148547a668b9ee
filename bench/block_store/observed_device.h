#pragma once

#include <memory>
#include <vector>

#include "blockstore/device_format.h"
#include "runtime/device.h"

namespace petal::blockstore {

struct DeviceCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t flush_count = 0;
};

// Counts the operations of a block store, and follows its commit blocks.
class ObservedDevice final : public Device {
 public:
  // Unless `constant_block` is empty, the blocks of the data area that begin like it do not reach
  // `file`, and read as `constant_block`. `descriptor` is the same file.
  ObservedDevice(EventLoop& loop, std::unique_ptr<Device> file, int descriptor,
                 ByteSpan constant_block)
      : loop_(loop),
        descriptor_(descriptor),
        constant_block_(constant_block),
        file_(std::move(file)) {}

  uint64_t GetSize() const override { return file_->GetSize(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override;
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override;
  void Flush(StatusCallback on_done) override;
  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override;
  bool HasNativeDurableWrite() const override { return file_->HasNativeDurableWrite(); }

  // Drops the callbacks of pending operations.
  void SetFile(std::unique_ptr<Device> file) {
    file_ = std::move(file);
    ++file_number_;
  }
  // Returns the counts since the previous call.
  DeviceCounters TakeCounters() { return std::exchange(counters_, {}); }
  // Whether the last commit block belongs to a batch that started, continued or ended a checkpoint.
  bool IsCheckpointing() const { return is_checkpointing_; }
  uint64_t GetFinishedCheckpointCount() const { return finished_checkpoint_count_; }

 private:
  void RecordWrite(uint64_t offset, ByteSpan data);
  bool IsDiscarded(uint64_t offset) const;
  void WriteMetadataBlocks(uint64_t offset, ByteSpan data, StatusCallback on_done);
  void CompleteOperation(StatusCallback on_done);

  EventLoop& loop_;
  const int descriptor_;
  const ByteSpan constant_block_;
  // The blocks of a discarded data area that hold metadata.
  std::vector<bool> is_block_kept_;
  DeviceCounters counters_;
  uint64_t first_data_location_ = kMaxBlockCount;
  uint64_t file_number_ = 0;
  uint64_t image_end_ = 0;
  uint64_t finished_checkpoint_count_ = 0;
  bool is_checkpointing_ = false;
  std::unique_ptr<Device> file_;
};

}  // namespace petal::blockstore
