#include "client/requests/space_requester.h"

#include "base/coverage.h"
#include "protocol/feature_level.h"

namespace petal {
namespace {

constexpr Duration kMovePollInterval = 100ms;
constexpr Duration kSpaceCallTimeout = 5s;
// A write that waits for a move outlasts a change of leader that takes this long.
constexpr Duration kLeaderChangeTimeout = 5s;
// Ends the wait if moves keep failing to free the space.
constexpr Duration kMoveTimeout = 10min;

std::shared_ptr<Channel> FindForwarder(Segment& segment) {
  for (const Member& member : segment.GetMembers()) {
    const std::shared_ptr<Channel>& channel = member.link->GetChannel();
    if (channel && !member.link->IsFailing() &&
        channel->GetPeer().feature_level() >= kFeatureLevelV06)
      return channel;
  }
  return nullptr;
}

pb::Request BuildSpaceRequest(DiskId disk, const SpaceClaims& claims) {
  pb::Request request;
  request.mutable_request_space()->set_disk(disk);
  for (const SpaceClaim& claim : claims) {
    pb::RequestSpace::Store& store = *request.mutable_request_space()->add_stores();
    store.set_id(claim.store->id);
    store.set_byte_count(claim.store->claimed_bytes + claim.byte_count);
  }
  return request;
}

}  // namespace

Task<bool> SpaceRequester::WaitForSpace(Segment& segment, const SpaceClaims& claims) {
  EventLoop& loop = context_.GetLoop();
  const pb::Request request = BuildSpaceRequest(segment.GetView().id.disk, claims);
  const Time start_time = loop.GetTime();
  Time leader_deadline = start_time;
  while (loop.GetTime() - start_time < kMoveTimeout) {
    const Time queue_time = loop.GetTime();
    const Semaphore::Permit lock = co_await lock_.Acquire();
    const std::shared_ptr<Channel> channel = FindForwarder(segment);
    if (channel != nullptr && failure_time_ <= queue_time) {
      const CallResult result = co_await channel->Call(request, kSpaceCallTimeout);
      if (!channel->IsOpen() || absl::IsAborted(result.status()) ||
          absl::IsDeadlineExceeded(result.status())) {
        failure_time_ = loop.GetTime();
      } else if (absl::IsUnavailable(result.status())) {
        MarkCovered("client.write_waits_for_move");
        leader_deadline = loop.GetTime() + kLeaderChangeTimeout;
      } else {
        co_return result.ok();
      }
    }
    if (loop.GetTime() >= leader_deadline) break;
    co_await Sleep(loop, kMovePollInterval);
  }
  co_return false;
}

}  // namespace petal
