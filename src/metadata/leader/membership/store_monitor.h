#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "metadata/leader/command_log.h"
#include "metadata/rules/segment_rules.h"
#include "metadata/rules/store_exclusions.h"

namespace petal {

// Returns the time after which the data of a store that has failed without notice is re-mirrored.
Duration GetEvacuationDelay(const Timing& timing);

// Holds the exclusion table. Every change goes through ApplyExclusionEvent, and is recorded in the
// event log. Where a method takes several stores, they belong to one server.
class StoreMonitor {
 public:
  // Runs when an exclusion of a store starts or ends, and on its first heartbeat. Unless
  // `affects_settled`, no segment with two current homes can need a change.
  using ChangeCallback = std::function<void(StoreId, bool affects_settled)>;

  StoreMonitor(LeaderContext& context, ChangeCallback on_change);

  const StoreExclusions& GetExclusions(StoreId store) const {
    return store < table_.size() ? table_[store] : unknown_;
  }
  bool IsUp(StoreId store) const { return GetExclusions(store).IsUp(); }
  bool IsDown(StoreId store) const { return GetExclusions(store).FindOutage() != nullptr; }
  // Returns Unavailable until this leader has a heartbeat or a verdict for every store.
  Status CheckKnowsAllStores() const;
  // The existing stores that are excluded as a whole for `reason`.
  std::vector<StoreId> ListStores(ExclusionReason reason) const;
  // Whether an exclusion concerns just `segment`, or just its owner.
  bool HasScopedExclusion(StoreId store, SegmentId segment) const;
  // Visits the stores that are up in random order, until `visit` returns false.
  void VisitUpStores(absl::FunctionRef<bool(StoreId)> visit);

  // Without the exclusions that concern only one gateway or one segment.
  StoreFacts GetFacts(StoreId store) const;
  // The facts that follow from its record and its exclusions.
  StoreFacts GetFacts(StoreId store, SegmentId segment) const;

  // Returns when a store that has just come back is to rejoin the segments of `disk`, or nothing if
  // it may do so now.
  std::optional<Time> FindJoinTime(StoreId store, DiskId disk) const;

  // Whether two servers would still have a store that the gateway process `instance` can use, for
  // two copies of each new write.
  bool HasTwoServersWithout(const std::vector<StoreId>& stores, uint64_t instance = 0) const;

  void MarkUp(const std::vector<StoreId>& stores);
  void Exclude(const std::vector<StoreId>& stores, ExclusionReason reason,
               const std::string& detail = "", ExclusionScope scope = kWholeStore);
  void EndExclusion(const std::vector<StoreId>& stores, ExclusionReason reason,
                    const std::string& detail = "", ExclusionScope scope = kWholeStore);
  // Ends the kUnreachable exclusions of a gateway instance that has reconnected. A partition may
  // have delayed the reports of its former connection, and it repeats those that still apply.
  void ForgetGatewayReports(uint64_t instance);

  // Ends the exclusions whose time is over, and those that a second copy cannot do without.
  void Tick();

  // Commits the failure histories that differ from the global state's.
  Task<> RecordFailureHistories();

 private:
  void AddOwnerReport(StoreId store, DiskId disk, StoreFacts& facts) const;
  // Returns the stores for which `event` has started or ended an exclusion.
  std::vector<StoreId> ApplyEvent(const std::vector<StoreId>& stores, const ExclusionEvent& event);
  void EndUnaffordableExclusions(ExclusionReason reason);
  void ReportOnlyCopies(StoreId store);
  std::string DescribeStores(const std::vector<StoreId>& stores) const;

  LeaderContext& context_;
  ChangeCallback on_change_;
  const StoreExclusions unknown_;
  // By StoreId.
  std::vector<StoreExclusions> table_;
  // The stores that have a row.
  std::set<StoreId> excluded_stores_;
  // The stores that are up; rebuilt when empty.
  std::vector<StoreId> up_stores_;
  // When the servers that have returned so far will have rejoined.
  Time join_end_time_;
  TaskScope tasks_;
};

}  // namespace petal
