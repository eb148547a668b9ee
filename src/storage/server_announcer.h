#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/peer_probe.h"
#include "runtime/task.h"
#include "storage/blob_table.h"
#include "storage/local_store.h"

namespace petal {

// Tells a gateway without a leader of the storage servers that it does not know, so that it stops
// acknowledging writes with one copy. Each server announces itself at the addresses that the leader
// has named, and the servers there pass the announcements on to their gateways.
class ServerAnnouncer {
 public:
  // `stores` must outlive this object. They keep the targets for a restart without a leader.
  ServerAnnouncer(Node& node, std::string address, const std::vector<LocalStore*>& stores)
      : node_(node), address_(std::move(address)), stores_(stores), timer_(node.loop) {}

  // Continues the announcements of the previous process, unless SetTargets has been called.
  Task<> LoadTargets();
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

  // On the first working store; nothing if there is none.
  std::optional<BlobTable> FindTargetTable() const;
  // Returns whether the targets have changed.
  bool ReplaceTargets(const pb::AddressList& list);
  void SendAnnouncements();
  void RemoveExpiredAnnouncements();

  Node& node_;
  const std::string address_;
  const std::vector<LocalStore*>& stores_;
  bool has_leader_response_ = false;
  // Both by address.
  std::map<std::string, ProbeConnection> targets_;
  std::map<std::string, Announcement> announcements_;
  Timer timer_;
};

}  // namespace petal
