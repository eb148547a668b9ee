#pragma once

#include <deque>

#include "runtime/device.h"

namespace petal::blockstore {

// Forwards operations to a device, and tells a hang from the time that they wait in its queue.
class HangDetector final : public Device {
 public:
  HangDetector(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  // The part of the oldest operation's age that the operations before it do not explain.
  Duration GetHangTime() const;

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool HasNativeDurableWrite() const override { return device_.HasNativeDurableWrite(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    device_.Read(offset, buffer, TrackOperation(std::move(on_done)));
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    device_.Write(offset, data, TrackOperation(std::move(on_done)));
  }
  void Flush(StatusCallback on_done) override { device_.Flush(TrackOperation(std::move(on_done))); }
  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    device_.WriteDurably(offset, data, TrackOperation(std::move(on_done)));
  }

 private:
  struct Operation {
    // By then, even a slow drive has served the operations before this one.
    Time latest_service_time;
    // Null once it has completed.
    StatusCallback on_done;
  };

  StatusCallback TrackOperation(StatusCallback on_done);
  void FinishOperation(uint64_t number, const Status& status);

  EventLoop& loop_;
  Device& device_;
  // In the order of submission. The first is outstanding, and has `first_number_`.
  std::deque<Operation> operations_;
  uint64_t first_number_ = 0;
  int64_t outstanding_count_ = 0;
  // When the first of `operations_` became the oldest.
  Time oldest_since_;
};

}  // namespace petal::blockstore
