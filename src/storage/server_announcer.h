#pragma once

#include <map>
#include <string>

#include "protocol/peer_probe.h"
#include "runtime/task.h"

namespace petal {

// Tells a gateway without a leader of the storage servers that it does not know, so that it stops
// acknowledging writes with one copy. Each server announces itself at the addresses that the leader
// has named, and the servers there pass the announcements on to their gateways.
class ServerAnnouncer {
 public:
  ServerAnnouncer(Node& node, std::string address)
      : node_(node), address_(std::move(address)), timer_(node.loop) {}

  // Repeats the announcement at the last_server_addresses of the leader's `response`, until the
  // next call.
  void SetTargets(const pb::Response& response);

  void RecordAnnouncement(const std::string& server_name, const std::string& address);
  bool IsAnnounced(const std::string& address) const { return announcements_.contains(address); }
  // Sends the recent announcements to a gateway that searches for a path to the leader.
  void ForwardAnnouncements(Channel& gateway);

 private:
  struct Announcement {
    std::string server_name;
    Time receive_time;
  };

  void SendAnnouncements();
  void RemoveExpiredAnnouncements();

  Node& node_;
  const std::string address_;
  // Both by address.
  std::map<std::string, ProbeConnection> targets_;
  std::map<std::string, Announcement> announcements_;
  Timer timer_;
};

}  // namespace petal
