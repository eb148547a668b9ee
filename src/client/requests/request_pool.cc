#include "client/requests/request_pool.h"

#include <algorithm>
#include <utility>

namespace petal {

Request& RequestPool::CreateRequest() {
  Request& request = requests_.Acquire();
  request.id = ++last_request_id_;
  request.start_time = context_.GetLoop().GetEventTime();
  serial_io_.BeginRequest(request.start_time);
  if (serial_io_.IsSerial()) context_.StartPolling(SerialIoDetector::kMaxLatency);
  return request;
}

void RequestPool::Recycle(Request& request) {
  const Time now = context_.GetLoop().GetEventTime();
  serial_io_.EndRequest(now);
  if (serial_io_.IsSerial()) context_.StartPolling(SerialIoDetector::kMaxThinkTime);
  const Duration latency = now - request.start_time;
  if (request.kind == Request::Kind::kRead) statistics_.reads.Record(latency, request.length);
  if (request.kind == Request::Kind::kWrite) statistics_.writes.Record(latency, request.length);
  if (request.kind == Request::Kind::kZero) statistics_.zeroes.Record(latency, request.length);
  request = Request();
  requests_.Release(request);
}

const Request* RequestPool::FindOldestRequest() const {
  if (!HasRequests()) return nullptr;
  const Request* oldest =
      std::ranges::min(requests_.ListUsedObjects(), {}, &Request::admission_time);
  return oldest->admission_time == Time::max() ? nullptr : oldest;
}

void RequestPool::Fail(Request& request, const Status& status) {
  const bool is_from_client = request.kind != Request::Kind::kFill;
  if (is_from_client && !absl::IsCancelled(status)) {
    ++statistics_.error_count;
    auto& error =
        absl::IsResourceExhausted(status) ? statistics_.space_error : statistics_.other_error;
    error = RequestError{status, context_.GetLoop().GetEventTime()};
  }
  if (is_from_client && absl::IsResourceExhausted(status)) limiter_.RefundWrite(request);
  context_.Post([on_done = std::move(request.on_done), status]() mutable { on_done(status); });
  Recycle(request);
}

}  // namespace petal
