#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "metadata/leader/command_log.h"
#include "metadata/segment_rules.h"

namespace petal {

// What the leader has observed of one store. Only its failure history is replicated.
// The fields that are read for every replica come first, and share a cache line.
struct alignas(64) StoreHealth {
  Liveness liveness = Liveness::kUnknown;
  bool is_waiting_to_rejoin = false;
  bool is_stopping = false;
  // When `liveness` last changed.
  Time change_time;
  // Set while it is bypassed as slow.
  std::optional<Time> slow_bypass_time;

  // From its last heartbeat, under `incarnation`.
  Epoch incarnation = 0;
  uint64_t commit_counter = 0;
  uint64_t repair_bytes = 0;
  double utilization = 0;

  // Why it is down.
  std::string reason;
  // Recent failures. Each doubles the time for which it stays out of write sets after returning.
  uint32_t failure_count = 0;
  Time rejoin_time;
  // It was down in this term before it last came up.
  bool has_returned = false;
};

// Tracks which stores are up.
class StoreMonitor {
 public:
  // `on_change` runs when a store's liveness or its readiness to join changes.
  StoreMonitor(LeaderContext& context, std::function<void(StoreId)> on_change);

  const StoreHealth& GetHealth(StoreId store) const {
    return store < stores_.size() ? stores_[store] : unknown_;
  }
  bool IsUp(StoreId store) const { return GetHealth(store).liveness == Liveness::kUp; }
  bool IsDown(StoreId store) const { return GetHealth(store).liveness == Liveness::kDown; }
  // All but the facts that depend on the segment.
  StoreFacts GetFacts(StoreId store) const;

  // Returns a command with the failure histories that differ from the global state's, if any.
  std::optional<pb::Command> BuildHistoryCommand() const;

  // All `stores` belong to one server.
  void MarkUp(const std::vector<StoreId>& stores);
  // Unless `is_own_fault`, the failure does not lengthen the rejoin delay.
  void MarkDown(const std::vector<StoreId>& stores, const std::string& reason,
                bool is_own_fault = true);
  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat, bool is_stopping);

  // False if new writes would lose their second copy, or too many servers are bypassed already.
  bool MayBypassAsSlow(StoreId store) const;
  // The bypass also ends by itself once the store is needed for a second copy.
  void BypassAsSlow(StoreId store);
  // Does nothing unless `store` is bypassed as slow.
  void EndSlowBypass(StoreId store, const std::string& reason);
  bool IsBypassedAsSlow(StoreId store) const { return slow_stores_.contains(store); }

  // Returns when a store that has just come back is to rejoin the segments of `disk`, or nothing if
  // it may do so now. Groups of gateways have their own times, so that their TLS handshakes do not
  // form a queue in which their writes would wait.
  std::optional<Time> FindJoinTime(StoreId store, DiskId disk) const;

  // When a store last registered a new boot.
  void RecordBoot() { boot_time_ = context_.GetTime(); }
  Time GetBootTime() const { return boot_time_; }

  // Visits the stores that are up in random order, until `visit` returns false.
  void VisitUpStores(absl::FunctionRef<bool(StoreId)> visit);

  // Ends the rejoin delays that are over.
  void Tick();

 private:
  // May invalidate the references to other stores' entries.
  StoreHealth& EditHealth(StoreId store);
  // Returns `failure_count` without the failures that are forgotten by now.
  uint32_t CountRecentFailures(const StoreHealth& health) const;
  // Keeps a store that has failed repeatedly out of write sets, and returns for how long.
  Duration DelayRejoining(StoreId store);
  void ReportOnlyCopies(StoreId store);
  // Whether two servers would still have a usable store, for two copies of each new write.
  bool HasTwoServersWithout(StoreId excluded_store) const;
  void EndUnaffordableSlowBypasses();
  void SetLiveness(StoreId store, Liveness liveness);
  std::string DescribeStores(const std::vector<StoreId>& stores) const;

  LeaderContext& context_;
  std::function<void(StoreId)> on_change_;
  const StoreHealth unknown_;
  // By StoreId.
  std::vector<StoreHealth> stores_;
  // The stores that have had a recent failure in this term, or at its start.
  std::set<StoreId> failed_stores_;
  std::set<StoreId> waiting_to_rejoin_;
  std::set<StoreId> slow_stores_;
  // When servers have recently come back.
  std::deque<Time> return_times_;
  Time boot_time_;
  // The stores that are up; rebuilt when empty.
  std::vector<StoreId> up_stores_;
};

}  // namespace petal
