#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/routing/link_monitor.h"

namespace petal {

namespace pb {
class SavedSecondServerWatch;
}  // namespace pb

// Decides whether a write that only one storage server holds may be acknowledged: only if neither
// the leader nor this gateway reaches another server. It keeps the leader's last report, also while
// no leader answers, and contacts the servers that the leader does not reach. That gives them a
// tunnel, through which they can become spares.
class SecondServerWatch {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // Calls AdmitSoleCopy again for each write that it has refused.
    virtual void CompleteHeldWrites() = 0;
    // Asks the leader for a new report.
    virtual void RequestServerReport() = 0;
  };

  SecondServerWatch(Node& node, LinkMonitor& links, Delegate& delegate)
      : node_(node), links_(links), delegate_(delegate), timer_(node.loop) {}

  // `report` is empty while the leader reaches three or more servers. A leader of 0.5.0 sends none,
  // and decides alone.
  void SetReport(std::optional<pb::ServerReachability> report);
  // Extends the last report by a server that another storage server has named.
  void AddAnnouncedServer(const pb::ServerReachability::Endpoint& announced);

  // Returns whether `server` may acknowledge alone. If not, CompleteHeldWrites runs later.
  bool AdmitSoleCopy(const std::string& server);
  // Returns why `server` may not acknowledge alone; an empty string if it may.
  std::string DescribeSecondServer(const std::string& server) const;

  // See pb::GatewayHeartbeat::has_sole_copy.
  bool HasRecentSoleCopy() const;
  bool NeedsPathSearch(const std::string& address) const;
  bool IsWatching(const std::string& address) const { return endpoints_.contains(address); }

  // A successor process needs the last report too, while no leader answers.
  void SaveState(pb::SavedSecondServerWatch& saved) const;
  void RestoreState(const pb::SavedSecondServerWatch& saved);

 private:
  // An address of a server that the leader does not reach.
  struct Endpoint {
    std::string server;
    ServerLink* link = nullptr;
    // The leader has reported it with `has_just_failed`, and it has not answered since.
    bool is_failure_proven = false;
    Time ping_time;
    // Until `ping_time`, without the time for which this gateway was itself blocked.
    Duration silence{};
    // Its last answer. The leader's knowledge would not end while no leader runs.
    bool has_working_device = true;
    bool is_checking_devices = false;
    // When the last report arrived, if it had `has_only_failed_devices`; otherwise Time::min().
    Time device_failure_report_time = Time::min();
  };

  bool HasEmptyReport() const {
    return report_ && report_->reached_servers().empty() && endpoints_.empty();
  }
  bool MayReach(const Endpoint& endpoint) const;
  void PingEndpoints();
  // Only its answer ends a silence: a server behind a one-way partition still sends requests.
  Task<> CheckDevices(std::string address);
  void Poll();

  Node& node_;
  LinkMonitor& links_;
  Delegate& delegate_;
  std::optional<pb::ServerReachability> report_{std::in_place};
  std::map<std::string, Endpoint> endpoints_;
  // Since when every poll has left a write unacknowledged.
  std::optional<Time> hold_time_;
  bool has_held_write_ = false;
  // Of the last call of AdmitSoleCopy.
  Time sole_copy_time_ = Time::min();
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace petal
