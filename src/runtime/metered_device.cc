#include "runtime/metered_device.h"

namespace petal {

StatusCallback MeteredDevice::RecordError(StatusCallback on_done) {
  if (!records_errors_) return on_done;
  return [this, on_done = std::move(on_done)](const Status& status) mutable {
    first_error_.Update(status);
    on_done(status);
  };
}

void MeteredDevice::Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) {
  ++reads_.operation_count;
  reads_.byte_count += buffer.size();
  device_->Read(offset, buffer, RecordError(std::move(on_done)));
}

void MeteredDevice::Write(uint64_t offset, ByteSpan data, StatusCallback on_done) {
  ++writes_.operation_count;
  writes_.byte_count += data.size();
  device_->Write(offset, data, RecordError(std::move(on_done)));
}

void MeteredDevice::Flush(StatusCallback on_done) {
  ++flush_count_;
  device_->Flush(RecordError(std::move(on_done)));
}

void MeteredDevice::WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) {
  ++writes_.operation_count;
  writes_.byte_count += data.size();
  device_->WriteDurably(offset, data, RecordError(std::move(on_done)));
}

void MeteredDevice::Discard(uint64_t offset, uint64_t length, StatusCallback on_done) {
  discarded_bytes_ += length;
  device_->Discard(offset, length, std::move(on_done));
}

void MeteredDevice::ReportMetrics(MetricSink& sink, const MetricLabels& labels) const {
  const auto report = [&](const char* operation, const Transfers& transfers) {
    MetricLabels operation_labels = labels;
    operation_labels.emplace_back("operation", operation);
    sink.AddCounter("device_operations_total", "Reads and writes submitted to the device.",
                    operation_labels, static_cast<double>(transfers.operation_count));
    sink.AddCounter("device_bytes_total", "Bytes read from and written to the device.",
                    operation_labels, static_cast<double>(transfers.byte_count));
  };
  report("read", reads_);
  report("write", writes_);
  sink.AddCounter("device_flushes_total", "Flushes submitted to the device.", labels,
                  static_cast<double>(flush_count_));
  sink.AddCounter("device_discarded_bytes_total", "Free space that was submitted for discard.",
                  labels, static_cast<double>(discarded_bytes_));
  device_->ReportMetrics(sink, labels);
}

}  // namespace petal
