#pragma once

#include "storage/scheduling/load_meter.h"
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
  // Gives an idle device an operation, so that CheckHealth finds a hang or a read error. A commit
  // would stop the reads of a sparse file whose file system is full.
  void StartIdleRead();
  // Frees the blocks that a test of the reads has stored, also in an earlier process.
  void DeleteTestData();
  // Answers measure_queue. Fails while repair may be occupying the device.
  CallResult MeasureQueue() const;

  const Status& GetHealth() const { return health_; }
  // Of the block store or of this monitor.
  bool HasPendingOperation() const {
    return device_.store->GetOldestOperationAge() != Duration::zero() ||
           idle_read_->time.has_value() || pending_test_count_ != 0 || tasks_.GetTaskCount() != 0;
  }

 private:
  // The device may outlive this object.
  struct IdleRead {
    // Set while it is pending: since when it has been the only operation.
    std::optional<Time> time;
    bool has_failed = false;
  };

  // Updates `read_error_`.
  Task<> TestReads();
  // Fails unless the device returns a commit block, of which every store has one.
  Task<Status> TestCommitBlocks();
  // Returns whether any block of an evenly spread sample of the replicas is intact.
  Task<bool> HasIntactData();
  // Stores new data, and fails if the device returns none of it. Damage to older data says nothing
  // about whether it can be restored.
  Task<Status> TestDataArea();

  const StorageContext& context_;
  const StorageDevice& device_;
  LoadMeter& load_;
  StoreProperties& properties_;
  const StoreStatistics& statistics_;
  std::function<bool()> has_only_copy_;
  Callback on_offline_;
  Status health_;
  int pending_test_count_ = 0;
  // The result of the last TestReads.
  Status read_error_;
  // The errors in the StoreStatistics at the start of that test.
  uint64_t tested_error_count_ = 0;
  const std::shared_ptr<IdleRead> idle_read_ = std::make_shared<IdleRead>();
  TaskScope tasks_;
};

}  // namespace petal
