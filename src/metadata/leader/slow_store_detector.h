#pragma once

#include <set>
#include <vector>

#include "metadata/leader/server_sessions.h"

namespace petal {

// Decides whether a store that reports being slow is bypassed, and when it returns. It gives the
// same small test to that store and to stores of other servers at the same moment, so a cause that
// they share, such as one physical disk or an overloaded host, bypasses none of them.
class SlowStoreDetector {
 public:
  SlowStoreDetector(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), sessions_(sessions) {}

  // Starts comparing `store` with others, unless that is under way or it could not be bypassed.
  void Suspect(StoreId store);

 private:
  enum class Verdict { kSlower, kSimilar, kInconclusive };

  Task<> Watch(StoreId store);
  Task<> WaitForRecovery(StoreId store);
  // A store that passes the test within `tolerated_latency` is similar whatever the others take.
  Task<Verdict> Compare(StoreId store, Duration tolerated_latency);
  std::vector<StoreId> ChooseWitnesses(StoreId store);
  // `store` must have a session. `on_done` must only record the result.
  void StartTest(StoreId store, std::function<void(const Status&)> on_done);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  std::set<StoreId> watched_;
  // Of the watched stores, those that are not bypassed yet.
  size_t suspect_count_ = 0;
  TaskScope tasks_;
};

}  // namespace petal
