#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/client_context.h"
#include "client/requests/rate_limiter.h"
#include "client/requests/request.h"
#include "client/requests/serial_io_detector.h"
#include "runtime/object_pool.h"

namespace petal {

namespace pb {
class SavedPipeline;
}  // namespace pb

// Owns one disk's Request objects, and records their statistics.
class RequestPool {
 public:
  RequestPool(ClientContext& context, DiskStatistics& statistics, RateLimiter& limiter)
      : context_(context), statistics_(statistics), limiter_(limiter) {}

  Request& CreateRequest();
  // Posts the callback of `request`, which no stage may hold, and recycles it.
  void Fail(Request& request, const Status& status);
  // Does not run the callback.
  void Recycle(Request& request);

  bool HasRequests() const { return requests_.GetUsedCount() != 0; }
  // Returns the unfinished request with the earliest admission_time; null if none is admitted.
  const Request* FindOldestRequest() const;

  // Defined in saved_pipeline.cc.
  void SaveState(const std::set<const Request*>& requests_with_segment_writes,
                 pb::SavedPipeline& saved) const;
  void ListPayloads(std::vector<WritePayload>& payloads) const;
  void RestoreState(pb::SavedPipeline& saved);
  Request& GetRestoredRequest(DiskRequestId id) { return *restored_requests_.at(id); }
  // Returns the admitted reads of snapshots, which are in no queue.
  std::vector<Request*> FinishRestoring();

 private:
  ClientContext& context_;
  DiskStatistics& statistics_;
  RateLimiter& limiter_;
  ObjectPool<Request> requests_;
  DiskRequestId last_request_id_ = 0;
  // Between RestoreState and FinishRestoring.
  std::map<DiskRequestId, Request*> restored_requests_;
  SerialIoDetector serial_io_;
};

}  // namespace petal
