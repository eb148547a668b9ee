#include "metadata/leader/membership/straggler_policy.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/geometry.h"

namespace petal {
namespace {

using Verdict = PeerComparison::Verdict;

// Bypassing more live servers than this share, or than two, would overload the others.
constexpr size_t kServersPerSlowServer = 20;
// The budget grows by that number of bypasses in each period, up to twice that number.
constexpr Duration kBudgetPeriod = 1min;
// This many consecutive equal verdicts are no coincidence.
constexpr int kConclusiveCount = 4;
constexpr Duration kRecoveryTestInterval = 125ms;

}  // namespace

std::vector<StoreId> StragglerPolicy::ListStoresInUse(const TestTarget& target) const {
  std::vector<StoreId> stores = sessions_.ListStores(target.address);
  std::erase_if(stores, [&](StoreId store) {
    return (target.store != 0 && store != target.store) ||
           monitor_.GetExclusions(store).FindAbsence() != nullptr;
  });
  return stores;
}

std::set<ServerId> StragglerPolicy::ListSlowServers() const {
  std::set<ServerId> servers;
  for (const StoreId store : monitor_.ListStores(ExclusionReason::kSlow)) {
    const pb::StoreRecord& record = context_.state.stores.at(store).record;
    if (!record.is_expelled() && !monitor_.IsDown(store)) servers.insert(record.server());
  }
  return servers;
}

size_t StragglerPolicy::GetServerLimit() const {
  return std::max<size_t>(2, context_.state.servers.size() / kServersPerSlowServer);
}

TokenBucket::Rate StragglerPolicy::GetBudgetRate() const {
  const auto limit = static_cast<int64_t>(GetServerLimit());
  return {.burst_count = 2 * limit, .refill_interval = kBudgetPeriod / limit};
}

bool StragglerPolicy::MayBypass(const TestTarget& target) const {
  const std::vector<StoreId> stores = ListStoresInUse(target);
  if (stores.empty()) return false;
  std::set<ServerId> servers = ListSlowServers();
  servers.insert(target.server);
  return servers.size() <= GetServerLimit() && monitor_.HasTwoServersWithout(stores);
}

void StragglerPolicy::HandleLateTarget(const TestTarget& target) {
  if (std::exchange(last_late_server_, target.server) != target.server) late_count_ = 0;
  // Noise makes different servers late. The threads and devices of a server share one token.
  const bool is_exempt =
      ++late_count_ >= kConclusiveCount || ListSlowServers().contains(target.server);
  if (!is_exempt && !budget_.TakeToken(GetBudgetRate(), context_.GetTime()))
    return MarkCovered("metadata.bypass_over_budget");
  MarkCovered(target.store == 0 ? "metadata.bypass_late_server" : "metadata.bypass_slow_store");
  std::vector<StoreId> stores = ListStoresInUse(target);
  monitor_.Exclude(stores, ExclusionReason::kSlow,
                   target.store == 0 ? kServerDetail : kDeviceDetail);
  tasks_.Spawn(WaitForRecovery(target, std::move(stores), /*has_token=*/!is_exempt));
}

void StragglerPolicy::SuspectDevice(const TestTarget& target) {
  if (tested_devices_.contains(target.store)) {
    reported_devices_.insert(target.store);
  } else if (MayBypass(target)) {
    tasks_.Spawn(TestDevice(target));
  }
}

Task<bool> StragglerPolicy::PassesTests(TestTarget target, int test_count) {
  for (; test_count > 0; --test_count) {
    const Verdict verdict = co_await comparison_.RunTest(target);
    if (verdict != Verdict::kTimely) co_return false;
  }
  co_return true;
}

Task<> StragglerPolicy::TestDevice(TestTarget target) {
  tested_devices_.insert(target.store);
  // The queue of a slow device grows, and with it the limit of each further test.
  const Time deadline = context_.GetTime() + context_.node.GetTiming().probe_timeout;
  bool is_late = true;
  bool is_inconclusive = false;
  Duration max_limit = Duration::max();
  for (int count = 0; is_late && count < kConclusiveCount && context_.GetTime() < deadline;
       ++count) {
    const Time start_time = context_.GetTime();
    const Verdict verdict = co_await comparison_.RunTest(target, max_limit);
    is_late = verdict == Verdict::kLate;
    is_inconclusive = verdict == Verdict::kInconclusive;
    max_limit =
        std::max(2 * (context_.GetTime() - start_time), context_.node.GetTiming().probe_timeout);
  }
  if (!is_late) MarkCovered("metadata.slowness_unconfirmed");
  if (is_late && MayBypass(target)) HandleLateTarget(target);
  // Gateways report an overloaded device all the time, and each test adds to its load.
  co_await Sleep(context_.node.loop, context_.node.GetTiming().heartbeat_interval);
  tested_devices_.erase(target.store);
  // A gateway repeats its report only after up to 1 s.
  if (reported_devices_.erase(target.store) != 0 && is_inconclusive) SuspectDevice(target);
}

Task<> StragglerPolicy::WaitForRecovery(TestTarget target, std::vector<StoreId> stores,
                                        bool has_token) {
  const Time start_time = context_.GetTime();
  target.is_bypassed = true;
  const StoreId first_store = stores.front();
  const auto has_ended = [&](StoreId store) {
    const Exclusion* exclusion = monitor_.GetExclusions(store).Find(ExclusionReason::kSlow);
    return exclusion == nullptr || exclusion->start_time > start_time ||
           context_.state.FindStore(store) == nullptr;
  };
  for (int timely_count = 0; timely_count < kConclusiveCount && !stores.empty();) {
    co_await Sleep(context_.node.loop, kRecoveryTestInterval);
    const int test_count = target.store == 0 ? PeerComparison::kPingSeriesLength : 1;
    // The server may have restarted at another address, and without some of its devices.
    const auto live_store =
        std::ranges::find_if(stores, [&](StoreId store) { return !monitor_.IsDown(store); });
    if (live_store != stores.end()) std::iter_swap(stores.begin(), live_store);
    bool is_timely = target.store != 0 || live_store != stores.end();
    // A server that went down was no false alarm.
    if (!is_timely && std::exchange(has_token, false)) budget_.ReturnToken(GetBudgetRate());
    if (is_timely) is_timely = co_await PassesTests(target, test_count);
    if (is_timely && target.store == 0) {
      // Without load, a link with little bandwidth answers short pings in time.
      TestTarget transfer = target;
      transfer.padding_bytes = kStripeSize;
      is_timely = co_await PassesTests(transfer, 1);
    }
    timely_count = is_timely ? timely_count + 1 : 0;
    std::erase_if(stores, has_ended);
    if (!stores.empty()) target.address = context_.state.GetAddress(stores.front());
  }
  monitor_.EndExclusion(stores, ExclusionReason::kSlow, "it is as fast as its peers");
  // A store that went down was no false alarm.
  if (has_token && stores.empty() && monitor_.GetExclusions(first_store).change_time > start_time)
    budget_.ReturnToken(GetBudgetRate());
}

}  // namespace petal
