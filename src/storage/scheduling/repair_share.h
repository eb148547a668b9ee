#pragma once

#include "base/units.h"

namespace petal {

// The share of a busy device that re-mirroring has without a RepairWindow. A transfer starts behind
// a queue that is about as short as it usually was before the repair, so long queues get no longer.
// All limits count requests, and so hold for a device of any speed. See journal/wide-repair.md.
class RepairShare {
 public:
  // `mean_count` is the recent mean of the outstanding foreground requests.
  void RecordRequest(Time now, double mean_count);
  void RecordTransfer(Time now, double record_count);

  bool MayStartTransfer(double outstanding_count) const;
  // In records.
  double GetTransferSize() const;

 private:
  // The mean of the outstanding requests over some seconds.
  double recent_count_ = 0;
  // The same without repair. During a repair it can only fall.
  double usual_count_ = 0;
  // The records that the foreground requests have earned.
  double credit_ = 0;
  Time request_time_;
  Time repair_end_time_;
};

}  // namespace petal
