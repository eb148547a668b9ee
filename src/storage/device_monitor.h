#pragma once

#include "storage/load_meter.h"
#include "storage/store_properties.h"
#include "storage/store_statistics.h"

namespace petal {

// Decides whether one device has failed, hangs or cannot be read, and requests a heartbeat on each
// change. It also runs the tests by which the leader finds a slow device.
class DeviceMonitor {
 public:
  // The arguments must outlive this object. Saving `properties` is the write of a test.
  // `on_offline` runs inside CheckHealth, after GetHealth has become an error.
  DeviceMonitor(const StorageContext& context, const StorageDevice& device, LoadMeter& load,
                StoreProperties& properties, const StoreStatistics& statistics,
                std::function<bool()> has_only_copy, Callback on_offline)
      : context_(context),
        device_(device),
        load_(load),
        properties_(properties),
        statistics_(statistics),
        has_only_copy_(std::move(has_only_copy)),
        on_offline_(std::move(on_offline)) {}

  // Detects a failed, hung or recovered device.
  void CheckHealth();
  // Commits once and reads a few random blocks, for a comparison with other devices. `on_done` may
  // run inside this method.
  void StartTest(StatusCallback on_done);
  // Gives an idle device an operation, so that CheckHealth finds a hang. A commit would stop the
  // reads of a sparse file whose file system is full.
  void StartIdleRead();
  // Answers measure_queue. Fails while repair may be occupying the device.
  CallResult MeasureQueue() const;

  const Status& GetHealth() const { return health_; }

 private:
  // Updates `read_error_` from the commit blocks, of which every store has one.
  Task<> TestReads();

  const StorageContext& context_;
  const StorageDevice& device_;
  LoadMeter& load_;
  StoreProperties& properties_;
  const StoreStatistics& statistics_;
  std::function<bool()> has_only_copy_;
  Callback on_offline_;
  Status health_;
  int pending_test_count_ = 0;
  // Not OK if every read of the last TestReads has failed.
  Status read_error_;
  // StoreStatistics::checksum_error_count at the start of that test.
  uint64_t tested_error_count_ = 0;
  // Set while the read of StartIdleRead is pending: since when it has been the only operation. The
  // device may outlive this object.
  const std::shared_ptr<std::optional<Time>> idle_read_time_ =
      std::make_shared<std::optional<Time>>();
  TaskScope tasks_;
};

}  // namespace petal
