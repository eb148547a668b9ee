#include "client/space_checker.h"

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kSpacePollInterval = 2ms;
constexpr int kMaxSpacePollCount = 250;
constexpr uint64_t kSpaceSafetyFactor = 4;

// Returns whether other gateways could have used up the free space since it was reported.
bool IsOutdated(const SegmentSpace& space, Time now) {
  return space.min_free_bytes < 16 * kMiB && now - space.report_time > 20ms;
}

}  // namespace

SpaceChecker::SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
                           std::function<void(Request&)> on_checked)
    : context_(context),
      segments_(segments),
      geometry_(static_cast<uint32_t>(segments.size())),
      on_checked_(std::move(on_checked)),
      lock_(context.GetLoop(), 1) {}

bool SpaceChecker::MayExhaustDevice(const Request& request) {
  // Other gateways write to the same devices.
  const uint64_t needed_bytes =
      kSpaceSafetyFactor * (context_.GetPendingWriteBytes() + request.length);
  bool may_exhaust = false;
  geometry_.ForEachStripe(request.GetBlocks(), [&](uint32_t segment, BlockRange, uint64_t) {
    may_exhaust |= segments_[segment].GetSpace().min_free_bytes < needed_bytes;
  });
  return may_exhaust;
}

bool SpaceChecker::NeedsCheck(const Request& request) {
  const Time now = context_.GetLoop().GetTime();
  bool needs_check = false;
  geometry_.ForEachStripe(request.GetBlocks(), [&](uint32_t segment, BlockRange, uint64_t) {
    const SegmentSpace space = segments_[segment].GetSpace();
    needs_check |= space.is_full || IsOutdated(space, now);
  });
  return needs_check || MayExhaustDevice(request);
}

void SpaceChecker::StartCheck(Request& request) {
  requests_.push_back(&request);
  tasks_.Spawn(RunCheck(request));
}

std::vector<Request*> SpaceChecker::CancelAll() {
  tasks_.CancelAll();
  return std::exchange(requests_, {});
}

Task<> SpaceChecker::RunCheck(Request& request) {
  EventLoop& loop = context_.GetLoop();
  // A write that has been sent cannot be refused, so near the end of a device they go one by one.
  Semaphore::Permit lock;
  if (MayExhaustDevice(request)) lock = co_await lock_.Acquire();
  while (lock && context_.GetPendingWriteBytes() != 0 && MayExhaustDevice(request)) {
    co_await Sleep(loop, kSpacePollInterval);
  }
  const Time start_time = loop.GetTime();
  std::vector<std::pair<uint32_t, BlockRange>> parts;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    parts.emplace_back(segment, blocks);
  });
  for (const auto& part : parts) {
    Segment& segment = segments_[part.first];
    const BlockRange blocks = part.second;
    const auto is_refused = [&] { return segment.GetSpace().RefusesAllocation(request.length); };
    // A trim, a deletion or another gateway may have changed the space since the last reply.
    for (int poll_count = 0; poll_count < kMaxSpacePollCount; ++poll_count) {
      const SegmentSpace space = segment.GetSpace();
      if (space.report_time >= start_time || !(is_refused() || IsOutdated(space, start_time)))
        break;
      segment.RenewLease(context_.GetTiming().read_lease);
      co_await Sleep(loop, kSpacePollInterval);
    }
    if (!is_refused()) continue;
    Future<StatusOr<uint64_t>> replaceable(loop);
    const auto on_done = [blocks, deliver = replaceable.GetSetter()](const Status& status,
                                                                     ByteSpan payload) {
      uint64_t block_count = 0;
      ForEachExtent(payload, blocks, [&](const IoExtent& extent) {
        if (extent.is_shared == 0) block_count += extent.blocks.GetCount();
      });
      deliver(status.ok() ? StatusOr<uint64_t>(block_count) : status);
    };
    segment.Read({IoOperation::kListExtents, blocks, kTopLayer, on_done});
    const StatusOr<uint64_t> replaceable_count = co_await replaceable;
    request.status = replaceable_count.status();
    if (!request.status.ok()) break;
    if (*replaceable_count == blocks.GetCount()) continue;
    MarkCovered("client.no_space");
    request.status =
        absl::ResourceExhaustedError("a device is full; trim or delete data, or add servers");
    break;
  }
  std::erase(requests_, &request);
  on_checked_(request);
}

}  // namespace petal
