#include "metadata/rules/store_exclusions.h"

#include <algorithm>

namespace petal {
namespace {

using enum ExclusionReason;

// A store rejoins at once after this many recent failures. Each further one doubles its delay.
constexpr uint32_t kToleratedFailureCount = 2;
// Each period for which it then stays in the write sets forgets one failure.
constexpr Duration kFailureMemory = 30s;
// Of kFaulty, and of the first kFlapping.
constexpr Duration kMinExclusionTime = 1s;
// Of kFlapping. Its data has a copy less meanwhile, which outweighs one stall in this time.
constexpr Duration kMaxFlappingTime = 16s;
// The same for a store that has only been slow. One stutter causes many bypasses.
constexpr Duration kMaxSlowFlappingTime = 4s;
// A longer outage is no part of a series of failures.
constexpr Duration kMaxFlappingOutage = 2min;
// Longer than the interval between a gateway's reports, each of which extends the exclusion.
constexpr Duration kUnreachableTime = 3s;

void RecordAbsence(StoreExclusions& state, bool is_failure, Time now) {
  state.failure_count = state.CountRecentFailures(now) + (is_failure ? 1 : 0);
  state.has_pending_delay = state.failure_count > kToleratedFailureCount;
  if (now >= state.usable_time || state.unusable_time == Time::max()) state.unusable_time = now;
  state.usable_time = Time::max();
}

void RecordReturn(StoreExclusions& state, Time now, Duration max_rejoin_delay) {
  state.usable_time = now;
  if (!state.has_pending_delay) return;
  const uint32_t exponent = std::min(state.failure_count - kToleratedFailureCount - 1, 20U);
  const bool was_down =
      state.unusable_time == Time::max() || state.change_time >= state.unusable_time;
  state.usable_time +=
      std::min({kMinExclusionTime * (int64_t{1} << exponent),
                was_down ? kMaxFlappingTime : kMaxSlowFlappingTime, max_rejoin_delay});
  state.rows[{kFlapping, kWholeStore}] = {now, state.usable_time};
}

void StartOutage(StoreExclusions& state, const ExclusionEvent& event, Time now) {
  // Isolation may be the leader's fault, and kSlow has counted this failure already.
  RecordAbsence(
      state,
      event.reason == kDown && state.IsUp() && !state.IsHandingOver() && !state.Contains(kSlow),
      now);
  if (state.FindOutage() == nullptr) state.change_time = now;
  Exclusion outage{.start_time = state.change_time - state.earlier_outage_time,
                   .detail = state.Contains(kStopping) ? "it was stopped" : event.detail};
  outage.is_announced = state.IsHandingOver() || state.was_outage_announced;
  // A slow device also exceeds the device timeout, and is no faster when it responds again.
  absl::erase_if(state.rows, [](const auto& row) { return row.first.first != kSlow; });
  state.rows[{event.reason, kWholeStore}] = std::move(outage);
  state.is_known = true;
}

void StartExclusion(StoreExclusions& state, const ExclusionEvent& event, Time now) {
  if (state.Contains(kDown) || state.Contains(event.reason)) return;
  if (state.Contains(kIsolated) && event.reason != kDown) return;
  Time end_time = Time::max();
  switch (event.reason) {
    case kDown:
    case kIsolated:
      return StartOutage(state, event, now);
    case kStopping:
    case kMaintenance:
      break;
    case kSlow:
      if (state.IsHandingOver()) return;
      RecordAbsence(state, /*is_failure=*/true, now);
      state.rows.erase({kFlapping, kWholeStore});
      break;
    case kUnreachable:
      if (now < state.grace_end_time) return;
      end_time = now + kUnreachableTime;
      break;
    case kFaulty:
      if (state.Contains(kFaulty, event.scope)) return;
      end_time = now + kMinExclusionTime;
      break;
    case kFlapping:
    case kReturning:
      // Only the end of another exclusion starts these.
      return;
  }
  Exclusion exclusion{.start_time = now, .detail = event.detail};
  state.rows.try_emplace({event.reason, event.scope}, std::move(exclusion)).first->second.end_time =
      end_time;
}

}  // namespace

uint32_t StoreExclusions::CountRecentFailures(Time now) const {
  if (now < usable_time) return failure_count;
  return failure_count - std::min<int64_t>((now - usable_time) / kFailureMemory, failure_count);
}

Duration StoreExclusions::GetUnplannedAbsence(Time now) const {
  const Exclusion* outage = FindOutage();
  if (outage != nullptr && outage->is_announced) return Duration::zero();
  Time start_time = outage == nullptr ? now : outage->start_time;
  if (now < usable_time && (has_pending_delay || Contains(kSlow)))
    start_time = std::min(start_time, unusable_time);
  return now - start_time;
}

StoreExclusions ApplyExclusionEvent(StoreExclusions state, const ExclusionEvent& event, Time now,
                                    Duration max_rejoin_delay) {
  const bool was_usable = state.is_known && state.FindAbsence() == nullptr;
  switch (event.kind) {
    case ExclusionEvent::Kind::kStart:
      StartExclusion(state, event, now);
      break;
    case ExclusionEvent::Kind::kEnd:
      state.rows.erase({event.reason, event.scope});
      break;
    case ExclusionEvent::Kind::kHeartbeat:
      // A gateway's delays between its attempts grow with the length of the outage.
      if (const Exclusion* outage = state.FindOutage()) {
        state.grace_end_time = now + std::min(2 * (now - outage->start_time), kUnreachableTime);
        if (outage->is_announced || now - outage->start_time > kMaxFlappingOutage)
          state.unusable_time = now;
      }
      if (!state.IsUp()) state.change_time = now;
      state.earlier_outage_time = Duration::zero();
      state.was_outage_announced = false;
      state.is_known = true;
      if (state.rows.erase({kDown, kWholeStore}) + state.rows.erase({kIsolated, kWholeStore}) == 0)
        break;
      state.rows[{kReturning, kWholeStore}] = {now, event.join_end_time};
      break;
    case ExclusionEvent::Kind::kTick:
      absl::erase_if(state.rows, [&](const auto& row) { return row.second.end_time <= now; });
      if (now >= state.usable_time) state.has_pending_delay = false;
      break;
  }
  if (!was_usable && state.is_known && state.FindAbsence() == nullptr)
    RecordReturn(state, now, max_rejoin_delay);
  return state;
}

}  // namespace petal
