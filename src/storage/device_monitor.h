#pragma once

#include "storage/load_meter.h"
#include "storage/store_properties.h"

namespace petal {

// Decides whether one device has failed or hangs, and requests a heartbeat on each change. It also
// runs the tests by which the leader finds a slow device.
class DeviceMonitor {
 public:
  // The arguments must outlive this object. Saving `properties` is the write of a test.
  // `on_offline` runs inside CheckHealth, after GetHealth has become an error.
  DeviceMonitor(const StorageContext& context, const StorageDevice& device, LoadMeter& load,
                StoreProperties& properties, Callback on_offline)
      : context_(context),
        device_(device),
        load_(load),
        properties_(properties),
        on_offline_(std::move(on_offline)) {}

  // Detects a failed, hung or recovered device.
  void CheckHealth();
  // Commits once and reads a few random blocks, for a comparison with other devices. `on_done` may
  // run inside this method.
  void StartTest(StatusCallback on_done);
  // Answers measure_queue. Fails while repair may be occupying the device.
  CallResult MeasureQueue() const;

  const Status& GetHealth() const { return health_; }

 private:
  const StorageContext& context_;
  const StorageDevice& device_;
  LoadMeter& load_;
  StoreProperties& properties_;
  Callback on_offline_;
  Status health_;
  int pending_test_count_ = 0;
};

}  // namespace petal
