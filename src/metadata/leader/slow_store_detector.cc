#include "metadata/leader/slow_store_detector.h"

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr size_t kWitnessCount = 3;
constexpr size_t kMaxSuspectCount = 64;
// A store is slower if its test takes this many times as long as that of the median witness.
constexpr int kSlowerFactor = 3;
constexpr Duration kTestTimeout = 1s;
// It is bypassed after this many consecutive comparisons.
constexpr int kBypassRoundCount = 2;
constexpr Duration kMinSlowLatency = 50ms;
// A bypassed store has no load, so it has to be faster than that to return.
constexpr int kRecoveryRoundCount = 3;
constexpr Duration kRecoveredLatency = 10ms;
constexpr Duration kRecoveryTestInterval = 300ms;

}  // namespace

void SlowStoreDetector::Suspect(StoreId store) {
  if (suspect_count_ == kMaxSuspectCount || watched_.contains(store)) return;
  if (monitor_.MayBypassAsSlow(store)) tasks_.Spawn(Watch(store));
}

Task<> SlowStoreDetector::Watch(StoreId store) {
  watched_.insert(store);
  ++suspect_count_;
  Verdict verdict = Verdict::kSlower;
  for (int round = 0; round < kBypassRoundCount && verdict == Verdict::kSlower; ++round) {
    verdict = co_await Compare(store, kMinSlowLatency);
  }
  --suspect_count_;
  if (verdict != Verdict::kSlower) {
    MarkCovered("metadata.slowness_unconfirmed");
  } else if (monitor_.MayBypassAsSlow(store)) {
    monitor_.BypassAsSlow(store);
    co_await WaitForRecovery(store);
  }
  watched_.erase(store);
}

Task<> SlowStoreDetector::WaitForRecovery(StoreId store) {
  for (int similar_count = 0; similar_count < kRecoveryRoundCount;) {
    co_await Sleep(context_.node.loop, kRecoveryTestInterval);
    if (!monitor_.IsBypassedAsSlow(store)) co_return;
    if (!monitor_.IsUp(store)) continue;
    const Verdict verdict = co_await Compare(store, kRecoveredLatency);
    similar_count = verdict == Verdict::kSimilar ? similar_count + 1 : 0;
  }
  monitor_.EndSlowBypass(store, "it is as fast as other devices");
}

Task<SlowStoreDetector::Verdict> SlowStoreDetector::Compare(StoreId store,
                                                            Duration tolerated_latency) {
  if (sessions_.FindSession(store) == nullptr) co_return Verdict::kInconclusive;
  EventLoop& loop = context_.node.loop;
  const Time start_time = loop.GetTime();
  Future<bool> has_passed(loop);
  Future<bool> has_reference(loop);
  has_reference.SetAfter(kTestTimeout, false);
  // A server that refuses the test, such as one of an earlier version, is not judged.
  const auto is_refused = std::make_shared<bool>(false);
  StartTest(store, [is_refused, set_passed = has_passed.GetSetter()](const Status& status) {
    if (status.ok()) set_passed(true);
    *is_refused = absl::IsAborted(status);
  });
  const std::vector<StoreId> witnesses = ChooseWitnesses(store);
  const auto missing_count = std::make_shared<size_t>(witnesses.size() / 2 + 1);
  for (const StoreId witness : witnesses) {
    StartTest(witness,
              [missing_count, set_reference = has_reference.GetSetter()](const Status& status) {
                if (status.ok() && --*missing_count == 0) set_reference(true);
              });
  }
  const bool is_comparable = co_await has_reference;
  const Duration reference_latency = loop.GetTime() - start_time;
  const Duration limit = std::max(tolerated_latency, kSlowerFactor * reference_latency);
  has_passed.SetAfter(is_comparable ? limit - reference_latency : Duration::zero(), false);
  const bool is_similar = co_await has_passed;
  if (is_similar) co_return Verdict::kSimilar;
  co_return is_comparable && !*is_refused ? Verdict::kSlower : Verdict::kInconclusive;
}

std::vector<StoreId> SlowStoreDetector::ChooseWitnesses(StoreId store) {
  const GlobalState& state = context_.state;
  std::set<ServerId> used_servers = {state.stores.at(store).record.server()};
  std::vector<StoreId> witnesses;
  monitor_.VisitUpStores([&](StoreId candidate) {
    if (sessions_.FindSession(candidate) != nullptr && !monitor_.IsBypassedAsSlow(candidate) &&
        used_servers.insert(state.stores.at(candidate).record.server()).second) {
      witnesses.push_back(candidate);
    }
    return witnesses.size() < kWitnessCount;
  });
  return witnesses;
}

void SlowStoreDetector::StartTest(StoreId store, std::function<void(const Status&)> on_done) {
  pb::Request request;
  request.set_test_store(store);
  sessions_.FindSession(store)->channel->Call(
      request, kSlowerFactor * kTestTimeout,
      [on_done = std::move(on_done)](const CallResult& result) { on_done(result.status()); });
}

}  // namespace petal
