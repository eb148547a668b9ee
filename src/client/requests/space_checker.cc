#include "client/requests/space_checker.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/partial_blocks.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kMinReportDelay = 250us;
constexpr Duration kMaxReportDelay = 8ms;
constexpr Duration kMaxBackoff = 200ms;
// A check uses the last report of a store that stays silent for this long.
constexpr Duration kReportTimeout = 500ms;
// Earlier writes may need less than they have claimed. After this time their claims count in full.
constexpr Duration kClaimTimeout = 2s;
// After a refusal for lack of a spare, no request waits for one for this long.
constexpr Duration kSpareRefusalLifetime = 10s;
constexpr Duration kSpaceRetryInterval = 500ms;
constexpr uint32_t kImmediateAttemptCount = 3;
// Each refusal stalls the disk for about 1 s, so the delay between attempts doubles up to 32 s.
constexpr Duration kMinRefusalDelay = 4s;
constexpr uint32_t kMaxRefusalDelayDoublings = 3;
// Other writes can take the space that the leader has granted for one.
constexpr int kMaxGrantCount = 16;
// For this long, a grant does not count while other writes of the disk wait for space too.
constexpr Duration kGrantContentionTimeout = 10s;
// Other gateways write to the same devices.
constexpr uint64_t kSpaceSafetyFactor = 4;
// A whiteout takes about 44 bytes of a device, because the log reserves space for checkpoints.
constexpr uint64_t kWhiteoutsPerBlock = 64;

// The blocks of a range that have a record.
struct BlockCounts {
  uint64_t shared = 0;
  uint64_t unshared_data = 0;
  uint64_t unshared_whiteouts = 0;
};

BlockCounts AddExtents(BlockCounts counts, ByteSpan extents, BlockRange blocks) {
  ForEachExtent(extents, blocks, [&](const IoExtent& extent) {
    uint64_t& unshared = extent.is_whiteout != 0 ? counts.unshared_whiteouts : counts.unshared_data;
    (extent.is_shared != 0 ? counts.shared : unshared) += extent.blocks.GetCount();
  });
  return counts;
}

void AddClaims(Segment& segment, uint64_t block_count, SpaceClaims& claims) {
  if (block_count == 0) return;
  for (const Member& member : segment.GetMembers()) {
    auto* claim = std::ranges::find(claims, member.condition, &SpaceClaim::store);
    if (claim == claims.end()) claim = &claims.emplace_back(SpaceClaim{member.condition});
    claim->byte_count += block_count * kBlockSize;
  }
}

void ChargeClaims(const SpaceClaims& claims, bool is_reserved, Request& request) {
  request.space_claims.clear();
  for (const SpaceClaim& claim : claims)
    ChargeClaim({claim.store, claim.byte_count, is_reserved}, request);
}

bool IsLowerBound(const StoreCondition& store) {
  return store.writable_bytes == IoReply::kMaxWritableBytes;
}

bool MayFitAlone(const SpaceClaim& claim) {
  return IsLowerBound(*claim.store) || claim.byte_count <= claim.store->writable_bytes;
}

// A request has at most 4 GiB.
bool FitsWithOthers(const SpaceClaim& claim) {
  return claim.store->claimed_bytes + claim.byte_count <= claim.store->writable_bytes ||
         (claim.store->claimed_bytes == 0 && IsLowerBound(*claim.store));
}

bool MayFitWithOthers(const SpaceClaim& claim) {
  return IsLowerBound(*claim.store) || FitsWithOthers(claim);
}

bool HasOtherReservations(const SpaceClaim& claim) {
  return claim.store->report.other_reserved_bytes != 0;
}

// Returns whether other gateways could have used up the space since it was reported.
bool IsOutdated(const StoreCondition& store, Time now) {
  return store.writable_bytes < 16 * kMiB && now - store.time > 20ms;
}

bool MayBePartlyStored(const Request& request) {
  return (request.was_withdrawn || request.issued_part_count != 0) &&
         request.GetBlocks().GetCount() > 1;
}

bool HasEndedReservation(const Member& member) {
  return member.condition->report.own_reserved_bytes > member.condition->reserved_bytes;
}

}  // namespace

bool IsRepeatedlyRefused(const Request& request) {
  return request.refusal_count >= kImmediateAttemptCount;
}

void ChargeClaim(const SpaceClaim& claim, Request& request) {
  request.space_claims.push_back(claim);
  claim.store->claimed_bytes += claim.byte_count;
  if (!claim.is_reserved) return;
  claim.store->reserved_bytes += claim.byte_count;
  ++claim.store->reservation_number;
}

SpaceChecker::SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
                           std::function<void(Request&)> on_checked)
    : context_(context),
      segments_(segments),
      geometry_(static_cast<uint32_t>(segments.size())),
      on_checked_(std::move(on_checked)),
      release_timer_(context.GetLoop()) {}

template <typename Function>
void SpaceChecker::ForEachPart(const Request& request, Function function) {
  const auto visit = [&](uint32_t segment, BlockRange blocks) {
    function(Part{&segments_[segment], blocks, blocks.GetCount()});
  };
  if (request.kind != Request::Kind::kZero) {
    return geometry_.ForEachSegment(request.GetBlocks(), visit);
  }
  ForEachEdgeIndex(request, [&](uint64_t block, uint64_t) {
    geometry_.ForEachSegment({block, block + 1}, visit);
  });
  if (request.whiteouts.empty()) return;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    const auto ranges = request.whiteouts.find(segment);
    if (ranges == request.whiteouts.end()) return;
    uint64_t count = 0;
    for (const BlockRange range : ranges->second) count += range.GetCount();
    function(Part{&segments_[segment], blocks, DivideRoundingUp(count, kWhiteoutsPerBlock), count});
  });
}

bool SpaceChecker::LacksSpareSpace(const Request& request) {
  bool lacks_space = false;
  ForEachPart(request, [&](Part part) {
    lacks_space |= part.whiteout_count == 0 && part.segment->GetView().config.lacks_spare_space;
  });
  return lacks_space;
}

bool SpaceChecker::TryClaim(Request& request) {
  if (IsRepeatedlyRefused(request) || LacksSpareSpace(request)) return false;
  SpaceClaims claims;
  ForEachPart(request, [&](Part part) { AddClaims(*part.segment, part.new_block_count, claims); });
  const Time now = context_.GetLoop().GetEventTime();
  for (const SpaceClaim& claim : claims) {
    const StoreCondition& store = *claim.store;
    const uint64_t total_bytes = store.claimed_bytes + claim.byte_count;
    if (kSpaceSafetyFactor * total_bytes > store.writable_bytes || IsOutdated(store, now) ||
        total_bytes - store.reserved_bytes > store.allowance_bytes) {
      return false;
    }
  }
  ChargeClaims(claims, /*is_reserved=*/false, request);
  return true;
}

SpaceClaims SpaceChecker::BuildClaims(BlockRange blocks) {
  SpaceClaims claims;
  if (blocks.GetCount() == 0) return claims;
  geometry_.ForEachSegment(blocks, [&](uint32_t segment, BlockRange part) {
    AddClaims(segments_[segment], part.GetCount(), claims);
  });
  return claims;
}

void SpaceChecker::LimitClaims(Request& request, BlockRange blocks) {
  const SpaceClaims limits = BuildClaims(blocks);
  for (SpaceClaim& claim : request.space_claims) {
    const auto* limit = std::ranges::find(limits, claim.store, &SpaceClaim::store);
    const uint64_t kept_bytes = limit == limits.end() ? 0 : limit->byte_count;
    if (claim.byte_count <= kept_bytes) continue;
    const uint64_t byte_count = std::exchange(claim.byte_count, kept_bytes) - kept_bytes;
    claim.store->claimed_bytes -= byte_count;
    if (!claim.is_reserved) continue;
    claim.store->reserved_bytes -= byte_count;
    release_timer_.StartIfIdle(kPollInterval, [this] { SendReleases(); });
  }
}

void SpaceChecker::ReserveBlocks(Request& request, BlockRange blocks) {
  ReleaseClaims(request);
  ChargeClaims(BuildClaims(blocks), /*is_reserved=*/true, request);
  geometry_.ForEachSegment(
      blocks, [&](uint32_t segment, BlockRange) { segments_[segment].SendReservations(); });
}

void SpaceChecker::FlushReservations() {
  for (Segment& segment : segments_) {
    if (std::ranges::any_of(segment.GetMembers(), HasEndedReservation)) segment.SendReservations();
  }
}

void SpaceChecker::SendReleases() {
  for (Segment& segment : segments_) {
    if (segment.IsStuck() || !segment.IsOwned() ||
        std::ranges::none_of(segment.GetMembers(), HasEndedReservation))
      continue;
    segment.RenewLease(context_.GetTiming().read_lease);
    release_timer_.StartIfIdle(kPollInterval, [this] { SendReleases(); });
  }
}

void SpaceChecker::RepeatReservations() {
  const auto has_reservation = [](const Member& member) {
    return member.condition->reserved_bytes != 0;
  };
  for (Segment& segment : segments_) {
    if (std::ranges::any_of(segment.GetMembers(), has_reservation)) {
      segment.RenewLease(context_.GetTiming().read_lease);
    }
  }
}

void SpaceChecker::StartCheck(Request& request) {
  requests_.push_back(&request);
  tasks_.Spawn(RunCheck(request));
}

std::vector<Request*> SpaceChecker::CancelAll() {
  tasks_.CancelAll();
  for (Request* request : requests_) ReleaseClaims(*request);
  return std::exchange(requests_, {});
}

Task<> SpaceChecker::RunCheck(Request& request) {
  if (IsRepeatedlyRefused(request)) {
    const uint32_t doubling_count =
        std::min(request.refusal_count - kImmediateAttemptCount, kMaxRefusalDelayDoublings);
    co_await Sleep(context_.GetLoop(), kMinRefusalDelay * (1 << doubling_count));
  }
  request.status = co_await ClaimSpace(request);
  while (absl::IsResourceExhausted(request.status) && MayBePartlyStored(request)) {
    MarkCovered("client.write_waits_for_space");
    request.refusal_count = 0;
    co_await Sleep(context_.GetLoop(), kSpaceRetryInterval);
    request.status = co_await ClaimSpace(request);
  }
  std::erase(requests_, &request);
  on_checked_(request);
}

Task<Status> SpaceChecker::ClaimSpace(Request& request) {
  const Time contention_deadline = context_.GetLoop().GetTime() + kGrantContentionTimeout;
  for (int attempt = 1;; ++attempt) {
    SpaceClaims missing_claims;
    const Status status = co_await ClaimGrantedSpace(request, missing_claims);
    if (!missing_claims.empty() && attempt < kMaxGrantCount) {
      Segment* segment = nullptr;
      ForEachPart(request, [&](Part part) { segment = part.segment; });
      const bool is_contended = std::ranges::any_of(missing_claims, &SpaceClaim::is_reserved);
      const bool has_other_claims =
          !is_contended && std::ranges::any_of(missing_claims, [](const SpaceClaim& claim) {
            return claim.store->claimed_bytes != 0;
          });
      bool has_space = false;
      if (is_contended) {
        SpaceClaims joint_claims = missing_claims;
        for (SpaceClaim& claim : joint_claims)
          claim.byte_count += claim.store->report.other_reserved_bytes;
        has_space = co_await requester_.WaitForSpace(*segment, joint_claims);
      }
      // Those reservations may have been tentative, or their data may be stored already.
      if (!has_space) has_space = co_await requester_.WaitForSpace(*segment, missing_claims);
      if (has_space && requests_.size() > 1 && context_.GetLoop().GetTime() < contention_deadline)
        --attempt;
      if (has_space) continue;
      // The leader counts the claims of writes in flight twice once their data is stored.
      if (has_other_claims) {
        co_await Sleep(context_.GetLoop(), kMaxReportDelay * attempt);
        continue;
      }
    }
    if (absl::IsResourceExhausted(status)) MarkCovered("client.no_space");
    co_return status;
  }
}

Task<Status> SpaceChecker::ClaimGrantedSpace(Request& request, SpaceClaims& missing_claims) {
  EventLoop& loop = context_.GetLoop();
  const Time start_time = loop.GetEventTime();
  std::vector<Part> parts;
  ForEachPart(request, [&](Part part) { parts.push_back(part); });
  // A trim, a deletion or another gateway may have changed the space since the last reply.
  const auto needs_report = [&](const SpaceClaim& claim) {
    return claim.store->time < start_time && loop.GetTime() - start_time < kReportTimeout &&
           (!FitsWithOthers(claim) || IsOutdated(*claim.store, start_time));
  };
  bool has_listed_extents = false;
  Duration backoff{};
  while (true) {
    if (LacksSpareSpace(request)) {
      const bool has_spare = co_await WaitForSpare(request, start_time + kClaimTimeout);
      if (!has_spare) break;
    }
    SpaceClaims claims;
    for (const Part& part : parts) AddClaims(*part.segment, part.new_block_count, claims);
    // The answer to a reservation has the exact space.
    const bool is_fitting = std::ranges::all_of(claims, MayFitWithOthers);
    // A reservation for blocks that are only replaced would make other writes fail.
    if (!std::exchange(has_listed_extents, true)) {
      for (Part& part : parts) PETAL_CO_RETURN_IF_ERROR(co_await CountNewBlocks(request, part));
      continue;
    }
    const bool is_overdue = loop.GetTime() - start_time > kClaimTimeout;
    if (std::ranges::any_of(claims, needs_report) && !is_fitting) {
      for (const Part& part : parts) part.segment->RenewLease(context_.GetTiming().read_lease);
    } else if (is_fitting) {
      const bool is_reserved = co_await TryReserve(request, parts, claims);
      if (is_reserved) co_return absl::OkStatus();
      if (is_overdue) {
        // The leader decides whether the write fits beside the reservations of other gateways.
        if (std::ranges::any_of(claims, HasOtherReservations)) missing_claims = claims;
        for (SpaceClaim& claim : missing_claims) claim.is_reserved = true;
        break;
      }
      // Racing gateways may all have failed, and must not try again at the same time.
      backoff = std::clamp(2 * backoff, kPollInterval, kMaxBackoff);
      co_await Sleep(loop, Duration(loop.GetRandom() % backoff.count()));
    } else if (!std::ranges::all_of(claims, MayFitAlone) ||
               (is_overdue && !std::ranges::all_of(claims, MayFitWithOthers))) {
      missing_claims = claims;
      break;
    }
    co_await Sleep(loop, kPollInterval);
  }
  co_return absl::ResourceExhaustedError(
      "no space is left for new data; trim or delete data, or add servers");
}

// A spare that has only refused a trim rejoins after 1 s.
Task<bool> SpaceChecker::WaitForSpare(const Request& request, Time deadline) {
  EventLoop& loop = context_.GetLoop();
  while (LacksSpareSpace(request)) {
    if (loop.GetTime() > deadline || loop.GetTime() < spare_refusal_expiry_time_) {
      spare_refusal_expiry_time_ = loop.GetTime() + kSpareRefusalLifetime;
      co_return false;
    }
    co_await Sleep(loop, kPollInterval);
  }
  co_return true;
}

Task<bool> SpaceChecker::TryReserve(Request& request, const std::vector<Part>& parts,
                                    SpaceClaims claims) {
  ChargeClaims(claims, /*is_reserved=*/true, request);
  // The reports may predate the writes that finish from now on, so the present claims count.
  std::map<const StoreCondition*, StoreCondition> initial;
  for (const SpaceClaim& claim : request.space_claims) initial[claim.store] = *claim.store;
  // It needs no timeout: the write would wait for a silent member too.
  for (Duration delay = kMinReportDelay;; delay = std::min(2 * delay, kMaxReportDelay)) {
    bool is_answered = true;
    for (const Part& part : parts) {
      for (const Member& member : part.segment->GetMembers()) {
        const auto entry = initial.find(member.condition);
        if (entry == initial.end()) continue;
        const SpaceReport& report = member.condition->report;
        if (member.condition->reported_number < entry->second.reservation_number) {
          is_answered = false;
          part.segment->RenewLease(context_.GetTiming().read_lease);
        } else if (entry->second.claimed_bytes + report.other_reserved_bytes >
                   report.writable_bytes) {
          MarkCovered("client.reservation_refused");
          ReleaseClaims(request);
          for (const Part& each : parts) each.segment->SendReservations();
          co_return false;
        }
      }
    }
    if (is_answered) co_return true;
    co_await Sleep(context_.GetLoop(), delay);
  }
}

// A write replaces the blocks that no snapshot shares. Zeroing part of a block stores nothing in a
// hole either. Whiteouts need only the space that their trim does not free.
Task<Status> SpaceChecker::CountNewBlocks(const Request& request, Part& part) {
  // A server that is cut from the leader does not know the latest snapshots.
  const Layer write_layer = request.claim_layer;
  BlockCounts counts;
  for (uint64_t begin = part.blocks.begin; begin < part.blocks.end;
       begin += kMaxExtentQueryBlocks) {
    const BlockRange blocks{begin, std::min(begin + kMaxExtentQueryBlocks, part.blocks.end)};
    Future<StatusOr<BlockCounts>> counted(context_.GetLoop());
    const auto on_done = [counts, blocks, deliver = counted.GetSetter()](const Status& status,
                                                                         ByteSpan payload) {
      deliver(status.ok() ? StatusOr<BlockCounts>(AddExtents(counts, payload, blocks)) : status);
    };
    part.segment->Read({.operation = IoOperation::kListExtents,
                        .blocks = blocks,
                        .layer = kTopLayer,
                        .on_done = on_done,
                        .write_layer = write_layer,
                        .is_clone_read = part.whiteout_count != 0});
    PETAL_CO_ASSIGN_OR_RETURN(counts, co_await counted);
  }
  const uint64_t replaced_count = counts.unshared_data + counts.unshared_whiteouts;
  if (part.whiteout_count != 0) {
    const uint64_t added_count = DivideRoundingUp(
        part.whiteout_count - std::min(part.whiteout_count, replaced_count), kWhiteoutsPerBlock);
    part.new_block_count = added_count - std::min(added_count, counts.unshared_data);
  } else if (request.kind != Request::Kind::kZero || !request.whiteouts.empty()) {
    part.new_block_count =
        part.blocks.GetCount() - std::min(part.blocks.GetCount(), counts.unshared_data);
  } else {
    part.new_block_count = counts.shared;
  }
  co_return absl::OkStatus();
}

}  // namespace petal
