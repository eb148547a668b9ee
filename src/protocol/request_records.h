#pragma once

#include <deque>

#include "protocol/map.pb.h"

namespace petal {

// The number of administration requests whose idempotency keys the cluster remembers.
inline constexpr size_t kMaxRequestCount = 4096;

// Ascending by epoch.
using RequestRecords = std::deque<pb::RequestRecord>;

inline void AppendRequestRecord(RequestRecords& records, pb::RequestRecord record) {
  records.push_back(std::move(record));
  if (records.size() > kMaxRequestCount) records.pop_front();
}

}  // namespace petal
