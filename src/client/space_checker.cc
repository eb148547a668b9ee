#include "client/space_checker.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/partial_blocks.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 2ms;
// A check uses the last report of a store that stays silent for this long.
constexpr Duration kReportTimeout = 500ms;
// Earlier writes may need less than they have claimed. After this time their claims count in full.
constexpr Duration kClaimTimeout = 2s;
// Other gateways write to the same devices.
constexpr uint64_t kSpaceSafetyFactor = 4;

void AddClaims(Segment& segment, uint64_t block_count, SpaceClaims& claims) {
  if (block_count == 0) return;
  for (const Member& member : segment.GetMembers()) {
    auto* claim = std::ranges::find(claims, member.condition, &SpaceClaim::store);
    if (claim == claims.end()) claim = &claims.emplace_back(SpaceClaim{member.condition});
    claim->byte_count += block_count * kBlockSize;
  }
}

void ChargeClaims(SpaceClaims claims, Request& request) {
  for (const SpaceClaim& claim : claims) claim.store->claimed_bytes += claim.byte_count;
  request.space_claims = std::move(claims);
}

bool FitsAlone(const SpaceClaim& claim) { return claim.byte_count <= claim.store->writable_bytes; }

bool FitsWithOthers(const SpaceClaim& claim) {
  return claim.store->claimed_bytes + claim.byte_count <= claim.store->writable_bytes;
}

// Returns whether other gateways could have used up the space since it was reported.
bool IsOutdated(const StoreCondition& store, Time now) {
  return store.writable_bytes < 16 * kMiB && now - store.time > 20ms;
}

}  // namespace

SpaceChecker::SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
                           std::function<void(Request&)> on_checked)
    : context_(context),
      segments_(segments),
      geometry_(static_cast<uint32_t>(segments.size())),
      on_checked_(std::move(on_checked)) {}

template <typename Function>
void SpaceChecker::ForEachPart(const Request& request, Function function) {
  const auto visit = [&](uint32_t segment, BlockRange blocks) {
    function(Part{&segments_[segment], blocks, blocks.GetCount()});
  };
  if (request.kind == Request::Kind::kWrite) {
    return geometry_.ForEachSegment(request.GetBlocks(), visit);
  }
  ForEachEdgeIndex(request, [&](uint64_t block, uint64_t) {
    geometry_.ForEachSegment({block, block + 1}, visit);
  });
}

bool SpaceChecker::TryClaim(Request& request) {
  SpaceClaims claims;
  ForEachPart(request, [&](Part part) { AddClaims(*part.segment, part.new_block_count, claims); });
  const Time now = context_.GetLoop().GetEventTime();
  for (const auto& [store, byte_count] : claims) {
    if (kSpaceSafetyFactor * (store->claimed_bytes + byte_count) > store->writable_bytes ||
        IsOutdated(*store, now)) {
      return false;
    }
  }
  ChargeClaims(std::move(claims), request);
  return true;
}

void SpaceChecker::ReleaseClaims(Request& request, double fraction) {
  for (SpaceClaim& claim : request.space_claims) {
    const auto byte_count = static_cast<uint64_t>(fraction * static_cast<double>(claim.byte_count));
    claim.byte_count -= byte_count;
    claim.store->claimed_bytes -= byte_count;
  }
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
  request.status = co_await ClaimSpace(request);
  std::erase(requests_, &request);
  on_checked_(request);
}

Task<Status> SpaceChecker::ClaimSpace(Request& request) {
  EventLoop& loop = context_.GetLoop();
  const Time start_time = loop.GetEventTime();
  std::vector<Part> parts;
  ForEachPart(request, [&](Part part) { parts.push_back(part); });
  // A trim, a deletion or another gateway may have changed the space since the last reply.
  const auto needs_report = [&](const SpaceClaim& claim) {
    return claim.store->time < start_time && loop.GetTime() - start_time < kReportTimeout &&
           (!FitsWithOthers(claim) || IsOutdated(*claim.store, start_time));
  };
  for (bool has_listed_extents = false;;) {
    SpaceClaims claims;
    for (const Part& part : parts) AddClaims(*part.segment, part.new_block_count, claims);
    const bool is_fitting = std::ranges::all_of(claims, FitsWithOthers);
    if (!is_fitting && !std::exchange(has_listed_extents, true)) {
      for (Part& part : parts)
        PETAL_CO_RETURN_IF_ERROR(co_await CountNewBlocks(request.kind, part));
      continue;
    }
    if (std::ranges::any_of(claims, needs_report)) {
      for (const Part& part : parts) part.segment->RenewLease(context_.GetTiming().read_lease);
    } else if (is_fitting) {
      ChargeClaims(std::move(claims), request);
      co_return absl::OkStatus();
    } else if (!std::ranges::all_of(claims, FitsAlone) ||
               loop.GetTime() - start_time > kClaimTimeout) {
      MarkCovered("client.no_space");
      co_return absl::ResourceExhaustedError(
          "no space is left for new data; trim or delete data, or add servers");
    }
    co_await Sleep(loop, kPollInterval);
  }
}

// A write replaces the blocks that no snapshot shares. Zeroing part of a block stores nothing in a
// hole either.
Task<Status> SpaceChecker::CountNewBlocks(Request::Kind kind, Part& part) {
  part.new_block_count = 0;
  for (uint64_t begin = part.blocks.begin; begin < part.blocks.end;
       begin += kMaxExtentQueryBlocks) {
    const BlockRange blocks{begin, std::min(begin + kMaxExtentQueryBlocks, part.blocks.end)};
    Future<StatusOr<uint64_t>> counted(context_.GetLoop());
    const auto on_done = [kind, blocks, deliver = counted.GetSetter()](const Status& status,
                                                                       ByteSpan payload) {
      uint64_t hole_count = blocks.GetCount();
      uint64_t block_count = 0;
      ForEachExtent(payload, blocks, [&](const IoExtent& extent) {
        hole_count -= std::min(hole_count, extent.blocks.GetCount());
        if (extent.is_shared != 0) block_count += extent.blocks.GetCount();
      });
      if (kind == Request::Kind::kWrite) block_count += hole_count;
      deliver(status.ok() ? StatusOr<uint64_t>(block_count) : status);
    };
    part.segment->Read({IoOperation::kListExtents, blocks, kTopLayer, on_done});
    PETAL_CO_ASSIGN_OR_RETURN(const uint64_t new_block_count, co_await counted);
    part.new_block_count += new_block_count;
  }
  co_return absl::OkStatus();
}

}  // namespace petal
