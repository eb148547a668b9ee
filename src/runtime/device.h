#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/metrics.h"
#include "runtime/event_loop.h"

namespace petal {

// A block device or preallocated file with a volatile write cache, on one event loop.
//
// Offsets, lengths and buffer addresses are multiples of kBlockSize. A buffer must stay valid until
// its callback runs or the device is destroyed. Callbacks come from the event loop, in any order.
// Destruction waits until no operation uses its buffer, and drops the pending callbacks.
//
// After a power loss, each 512-byte sector of a write that was not yet durable may hold the old or
// the new data.
//
// A write or flush fails with ResourceExhausted if the file system or thin pool under the device is
// full. The caller may then repeat all writes that are not yet durable. A failed flush or durable
// write may have discarded them, and no other flush reports that.
class Device {
 public:
  virtual ~Device() = default;

  // Like every method but the destructor, it does not wait for the device.
  virtual uint64_t GetSize() const = 0;

  virtual void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) = 0;

  // On success, later reads return `data`, but it is not yet durable.
  virtual void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) = 0;

  // On success, every write that had completed before this call is durable.
  virtual void Flush(StatusCallback on_done) = 0;

  // On success, `data` is durable. Other writes need not be.
  virtual void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) {
    Write(offset, data, [this, on_done = std::move(on_done)](const Status& status) mutable {
      if (!status.ok()) return on_done(status);
      Flush(std::move(on_done));
    });
  }

  // Whether a few parallel calls of WriteDurably cost less than writes and one Flush: the device
  // has FUA or no volatile cache, or its flushes take little time.
  virtual bool HasNativeDurableWrite() const { return false; }

  // Whether even a small request takes time in proportion to its size.
  virtual bool HasBandwidthLimit() const { return false; }

  // Whether Discard may return space: on an SSD, a thin volume or a sparse file.
  virtual bool SupportsDiscard() const { return false; }
  // Requires SupportsDiscard. The content of the range is undefined from now on, until a write that
  // starts after the callback. Fails with Unimplemented if the device refuses all discards. One
  // call at a time.
  virtual void Discard(uint64_t /*offset*/, uint64_t /*length*/, StatusCallback /*on_done*/) {}

  // Whether the destructor would wait.
  virtual bool HasPendingOperation() const { return false; }

  // A decorator adds its own metrics and those of the device that it wraps.
  virtual void ReportMetrics(MetricSink& /*sink*/, const MetricLabels& /*labels*/) const {}
};

}  // namespace petal
