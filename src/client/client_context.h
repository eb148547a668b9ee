#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/disk_statistics.h"
#include "client/hedge_policy.h"
#include "client/payload_store.h"
#include "client/routing/link_monitor.h"
#include "client/routing/second_server_watch.h"
#include "protocol/node.h"

namespace petal {

class CloneReader;

// What a store said about itself in its last reply.
struct StoreCondition {
  StoreId id = 0;
  double load = 0;
  // The new data that it accepts. The maximum means at least that much.
  uint64_t writable_bytes = IoReply::kMaxWritableBytes;
  // The most that this client may claim without a reservation.
  uint64_t allowance_bytes = 0;
  // When the request that it answered was sent.
  Time time;
  // The sum of this client's SpaceClaim entries for it, and of the reserved ones among them.
  uint64_t claimed_bytes = 0;
  uint64_t reserved_bytes = 0;
  // Counts the increases of reserved_bytes.
  uint64_t reservation_number = 0;
  // The answer to the last reservation that it received, and that reservation's number.
  SpaceReport report;
  uint64_t reported_number = 0;
};

// What the disks of one client share. References to links and conditions stay valid.
class ClientContext {
 public:
  ClientContext(Node& node, LinkMonitor::Delegate& delegate,
                SecondServerWatch::Delegate& watch_delegate, bool shifts_reads, bool allows_polling)
      : node_(node),
        shifts_reads_(shifts_reads),
        allows_polling_(allows_polling),
        links_(node, delegate),
        second_server_watch_(node, links_, watch_delegate),
        post_timer_(node.loop) {}

  EventLoop& GetLoop() const { return node_.loop; }
  const Timing& GetTiming() const { return node_.GetTiming(); }
  FeatureLevel GetFeatureLevel() const { return node_.feature_level; }
  bool ShiftsReads() const { return shifts_reads_; }
  HedgePolicy& GetHedgePolicy() { return hedge_policy_; }
  StoreCondition& GetCondition(StoreId store) {
    return conditions_.try_emplace(store, StoreCondition{store}).first->second;
  }
  const std::map<StoreId, StoreCondition>& GetConditions() const { return conditions_; }
  // A disk has an entry for as long as it has a session.
  std::map<DiskId, DiskStatistics>& GetStatistics() { return statistics_; }
  // A disk has an entry for as long as it has a session.
  std::map<DiskId, CloneReader*>& GetCloneReaders() { return clone_readers_; }
  // Unique among all disks, so that a late reply never matches another read.
  uint64_t GetNextReadId() { return ++read_count_; }

  // Makes this thread poll for `duration`, and the servers for the requests sent meanwhile.
  void StartPolling(Duration duration) {
    if (!allows_polling_) return;
    polling_deadline_ = GetLoop().GetTime() + duration;
    GetLoop().SetPollingDeadline(polling_deadline_);
  }
  bool IsPolling(Time now) const { return now < polling_deadline_; }

  SecondServerWatch& GetSecondServerWatch() { return second_server_watch_; }
  ServerLink& GetLink(const std::string& address) { return links_.GetLink(address); }
  const std::map<std::string, ServerLink>& GetLinks() const { return links_.GetLinks(); }

  void SetPayloadStore(PayloadStore* store) { payload_store_ = store; }
  PayloadStore* GetPayloadStore() const { return payload_store_; }

  // Runs `callback` from the event loop, unless the client is destroyed first.
  void Post(Callback callback) {
    posted_.push_back(std::move(callback));
    post_timer_.StartIfIdle(Duration::zero(), [this] { RunPostedCallbacks(); });
  }

  // Returns whether the callbacks have posted further ones.
  bool RunPostedCallbacks() {
    for (Callback& posted : std::exchange(posted_, {})) posted();
    return !posted_.empty();
  }

 private:
  Node& node_;
  const bool shifts_reads_;
  const bool allows_polling_;
  HedgePolicy hedge_policy_;
  PayloadStore* payload_store_ = nullptr;
  uint64_t read_count_ = 0;
  Time polling_deadline_;
  std::map<StoreId, StoreCondition> conditions_;
  std::map<DiskId, DiskStatistics> statistics_;
  std::map<DiskId, CloneReader*> clone_readers_;
  LinkMonitor links_;
  SecondServerWatch second_server_watch_;
  std::vector<Callback> posted_;
  Timer post_timer_;
};

}  // namespace petal
