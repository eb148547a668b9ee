#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/metrics.h"
#include "protocol/channel.h"

namespace petal {

struct RequestTotals {
  RequestStatistics reads;
  RequestStatistics writes;
};

// By the name of a server or disk.
using LoadSample = std::map<std::string, RequestTotals>;

// Takes two samples `request.duration_ms` apart, and answers with the rates and latencies between.
Task<> AnswerMeasureLoad(EventLoop& loop, pb::AdminRequest::MeasureLoad request,
                         std::function<LoadSample()> take_sample, Responder responder);

// Returns the duration of `request`, within the limits that nodes apply.
Duration GetMeasurementDuration(const pb::AdminRequest::MeasureLoad& request);

}  // namespace petal
