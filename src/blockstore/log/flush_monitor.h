#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>

#include "runtime/device.h"

namespace petal::blockstore {

// Lets several writers share a device. A failed flush may have discarded the writes of any of them,
// but only its own caller gets the error, and the next flush succeeds. A durable write may contain
// a flush too.
//
// A writer therefore takes GetErrorCount before its first write. Its writes are durable only if
// CheckErrorsSince succeeds in the callback of its flush or last durable write. That callback waits
// for the concurrent flushes and durable writes, since their errors may be reported later.
class FlushMonitor final : public Device {
 public:
  explicit FlushMonitor(Device& device) : device_(device) {}

  uint64_t GetErrorCount() const { return error_count_; }
  Status CheckErrorsSince(uint64_t error_count) const {
    return error_count == error_count_ ? absl::OkStatus() : last_error_;
  }

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool HasNativeDurableWrite() const override { return device_.HasNativeDurableWrite(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    device_.Read(offset, buffer, std::move(on_done));
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    device_.Write(offset, data, std::move(on_done));
  }
  void Flush(StatusCallback on_done) override { device_.Flush(TrackFlush(std::move(on_done))); }
  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    device_.WriteDurably(offset, data, TrackFlush(std::move(on_done)));
  }

 private:
  struct Completion {
    // It waits for the operations up to this number.
    uint64_t last_number = 0;
    Status status;
    StatusCallback on_done;
  };

  StatusCallback TrackFlush(StatusCallback on_done);
  void FinishFlush(uint64_t number, const Status& status, StatusCallback on_done);

  Device& device_;
  uint64_t last_number_ = 0;
  absl::InlinedVector<uint64_t, 8> pending_numbers_;  // Ascending.
  std::deque<Completion> completions_;
  uint64_t error_count_ = 0;
  Status last_error_;
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace petal::blockstore
