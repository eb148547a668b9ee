#pragma once

#include <memory>
#include <utility>

#include "runtime/device.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

// A device that can be closed while its users still exist.
class ClosableDevice final : public Device {
 public:
  ClosableDevice(EventLoop& loop, std::unique_ptr<Device> device)
      : loop_(loop), device_(std::move(device)) {}

  // Every later operation fails.
  void RefuseOperations() { is_refusing_ = true; }
  bool IsRefusingOperations() const { return is_refusing_; }
  // Follows RefuseOperations. Destroys the wrapped device, which waits for its operations.
  void Close() { device_.reset(); }
  bool IsClosed() const { return device_ == nullptr; }

  uint64_t GetSize() const override { return IsClosed() ? initial_size_ : device_->GetSize(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    if (AdmitOperation(on_done)) device_->Read(offset, buffer, std::move(on_done));
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    if (AdmitOperation(on_done)) device_->Write(offset, data, std::move(on_done));
  }
  void Flush(StatusCallback on_done) override {
    if (AdmitOperation(on_done)) device_->Flush(std::move(on_done));
  }
  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    if (AdmitOperation(on_done)) device_->WriteDurably(offset, data, std::move(on_done));
  }
  bool HasNativeDurableWrite() const override {
    return IsClosed() || device_->HasNativeDurableWrite();
  }
  bool HasBandwidthLimit() const override { return !IsClosed() && device_->HasBandwidthLimit(); }
  bool HasPendingOperation() const override {
    return !IsClosed() && device_->HasPendingOperation();
  }
  bool SupportsDiscard() const override { return !IsClosed() && device_->SupportsDiscard(); }
  void Discard(uint64_t offset, uint64_t length, StatusCallback on_done) override {
    if (AdmitOperation(on_done)) device_->Discard(offset, length, std::move(on_done));
  }
  void ReportMetrics(MetricSink& sink, const MetricLabels& labels) const override {
    if (!IsClosed()) device_->ReportMetrics(sink, labels);
  }

 private:
  // Takes `on_done` if it returns false.
  bool AdmitOperation(StatusCallback& on_done) {
    if (is_refusing_) tasks_.Spawn(FailOperation(std::move(on_done)));
    return !is_refusing_;
  }

  Task<> FailOperation(StatusCallback on_done) {
    co_await Sleep(loop_, Duration::zero());
    on_done(absl::UnavailableError("the device is closed"));
  }

  EventLoop& loop_;
  std::unique_ptr<Device> device_;
  const uint64_t initial_size_ = device_->GetSize();
  bool is_refusing_ = false;
  TaskScope tasks_;
};

}  // namespace petal
