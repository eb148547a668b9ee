#pragma once

#include <map>
#include <optional>

#include "base/units.h"
#include "metadata/global_state.h"

namespace petal {

// A snapshot needs an owner that has all segments and is not releasing the disk. A shared disk
// whose gateways all have requests has one only for instants. While a snapshot command repeats its
// attempts, each new owner therefore keeps the disk until the snapshot exists, or for a bounded
// time.
class AcquisitionDelays {
 public:
  void RecordSnapshotAttempt(const pb::DiskRecord& disk, Time now);
  // Records a request to acquire `disk`, and returns whether it must be repeated later.
  bool DelayRequest(const pb::DiskRecord& disk, Time now);
  // Returns when the first request for the disk's present generation was delayed, if that is
  // recent.
  std::optional<Time> FindDelayStart(const pb::DiskRecord& disk, Time now) const;
  void RecordSnapshotSuccess(DiskId disk);
  void ForgetDisk(DiskId disk) { entries_.erase(disk); }

 private:
  struct Entry {
    // That of the command's first attempt.
    Generation first_generation = 0;
    Time attempt_deadline;
    Generation delayed_generation = 0;
    Time delay_start;
  };

  std::map<DiskId, Entry> entries_;
};

}  // namespace petal
