#include "client/stuck_segments.h"

#include <algorithm>
#include <vector>

#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr size_t kMaxBusyCount = 256;
// A request may wait for such a segment's lease before it is passed to the segment.
constexpr size_t kMaxIdleCount = 32;

void AddSample(std::vector<SegmentId>& ids, size_t max_count, EventLoop& loop,
               pb::GatewayHeartbeat& heartbeat) {
  for (size_t index = 0; index < std::min(ids.size(), max_count); ++index) {
    if (ids.size() > max_count)
      std::swap(ids[index], ids[index + loop.GetRandom() % (ids.size() - index)]);
    EncodeInto(ids[index], *heartbeat.add_stuck_segments());
  }
}

}  // namespace

void AddStuckSegments(std::map<DiskId, DiskSession>& sessions, EventLoop& loop,
                      pb::GatewayHeartbeat& heartbeat) {
  std::vector<SegmentId> busy_ids;
  std::vector<SegmentId> idle_ids;
  for (auto& [disk, session] : sessions) {
    if (!session.HasRequests()) continue;
    for (uint32_t index = 0; index < session.GetSegmentCount(); ++index) {
      const Segment& segment = *session.FindSegment(index);
      if (segment.IsStuck()) (segment.HasRequests() ? busy_ids : idle_ids).push_back({disk, index});
    }
  }
  AddSample(busy_ids, kMaxBusyCount, loop, heartbeat);
  AddSample(idle_ids, kMaxIdleCount, loop, heartbeat);
}

}  // namespace petal
