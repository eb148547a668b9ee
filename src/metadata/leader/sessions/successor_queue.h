#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "metadata/global_state.h"
#include "metadata/leader/sessions/acquisition_delays.h"

namespace petal {

// Orders the gateways that wait for a shared disk. The global state holds only one successor, so
// the two gateways with the fastest paths to the leader could otherwise exclude a third forever.
class SuccessorQueue {
 public:
  // Records a request of `gateway` to acquire `disk`, and returns whether it is its turn. A gateway
  // loses its position unless it repeats the request.
  bool AdmitRequest(const pb::DiskRecord& disk, const std::string& gateway, Time now);

  void ForgetDisk(DiskId disk) {
    waiters_.erase(disk);
    delays_.ForgetDisk(disk);
  }
  AcquisitionDelays& GetDelays() { return delays_; }

 private:
  struct Waiter {
    std::string gateway;
    Time request_time;
  };

  // In the order of their first requests.
  std::map<DiskId, std::vector<Waiter>> waiters_;
  AcquisitionDelays delays_;
};

}  // namespace petal
