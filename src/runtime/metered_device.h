#pragma once

#include <memory>
#include <utility>

#include "base/metrics.h"
#include "runtime/device.h"

namespace petal {

// Counts the operations that are submitted to a device.
class MeteredDevice final : public Device {
 public:
  explicit MeteredDevice(std::unique_ptr<Device> device) : device_(std::move(device)) {}

  uint64_t GetSize() const override { return device_->GetSize(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override;
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override;
  void Flush(StatusCallback on_done) override;
  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override;
  bool HasNativeDurableWrite() const override { return device_->HasNativeDurableWrite(); }
  bool HasBandwidthLimit() const override { return device_->HasBandwidthLimit(); }
  bool HasPendingOperation() const override { return device_->HasPendingOperation(); }
  bool SupportsDiscard() const override { return device_->SupportsDiscard(); }
  void Discard(uint64_t offset, uint64_t length, StatusCallback on_done) override;
  void ReportMetrics(MetricSink& sink, const MetricLabels& labels) const override;

  uint64_t GetOperationCount() const {
    return reads_.operation_count + writes_.operation_count + flush_count_;
  }

  // The first error of an operation that was submitted before StopRecordingErrors.
  const Status& GetFirstError() const { return first_error_; }
  // Recording costs an allocation for each operation.
  void StopRecordingErrors() { records_errors_ = false; }

 private:
  struct Transfers {
    uint64_t operation_count = 0;
    uint64_t byte_count = 0;
  };

  StatusCallback RecordError(StatusCallback on_done);

  bool records_errors_ = true;
  Status first_error_;
  Transfers reads_;
  Transfers writes_;
  uint64_t flush_count_ = 0;
  uint64_t discarded_bytes_ = 0;
  std::unique_ptr<Device> device_;
};

}  // namespace petal
