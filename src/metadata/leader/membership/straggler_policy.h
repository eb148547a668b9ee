#pragma once

#include <set>
#include <vector>

#include "base/token_bucket.h"
#include "metadata/leader/membership/peer_comparison.h"

namespace petal {

// Decides whether a server or device that was late is bypassed, and tests it until it may return.
// A false alarm costs a delta sync, so a budget bounds their rate, and a limit the share of servers
// that are bypassed without being down.
class StragglerPolicy {
 public:
  // The details of its exclusions.
  static constexpr const char* kServerDetail = "it answers much later than other servers";
  static constexpr const char* kDeviceDetail = "it is much slower than other devices";

  StragglerPolicy(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions,
                  PeerComparison& comparison)
      : context_(context), monitor_(monitor), sessions_(sessions), comparison_(comparison) {}

  // False if new writes would lose their second copy, or too many servers are bypassed already.
  bool MayBypass(const TestTarget& target) const;
  // Bypasses `target`, which was late, if the budget allows it. MayBypass must be true.
  void HandleLateTarget(const TestTarget& target);

  // Compares the device `target` with others, unless that is under way or has just been done.
  void SuspectDevice(const TestTarget& target);

 private:
  // The stores of `target` that are neither bypassed nor down.
  std::vector<StoreId> ListStoresInUse(const TestTarget& target) const;
  std::set<ServerId> ListSlowServers() const;
  size_t GetServerLimit() const;
  TokenBucket::Rate GetBudgetRate() const;
  // Returns whether `test_count` consecutive tests are timely.
  Task<bool> PassesTests(TestTarget target, int test_count);
  Task<> TestDevice(TestTarget target);
  Task<> WaitForRecovery(TestTarget target, std::vector<StoreId> stores, bool has_token);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  PeerComparison& comparison_;
  TokenBucket budget_;
  // The server of the latest late verdicts, and their number.
  ServerId last_late_server_ = 0;
  int late_count_ = 0;
  std::set<StoreId> tested_devices_;
  // Those of `tested_devices_` that were reported again since their test began.
  std::set<StoreId> reported_devices_;
  TaskScope tasks_;
};

}  // namespace petal
