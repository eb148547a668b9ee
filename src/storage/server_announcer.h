#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/announced_servers.h"
#include "protocol/announcement_forwarder.h"
#include "protocol/peer_probe.h"
#include "runtime/task.h"
#include "storage/blob_table.h"
#include "storage/local_store.h"

namespace petal {

// Tells a gateway without a leader of the storage servers that it does not know, so that it stops
// acknowledging writes with one copy. Each server announces itself at the addresses that the leader
// has named, and to the metadata servers. Each node's AnnouncementForwarder passes it on.
class ServerAnnouncer {
 public:
  // `stores` must outlive this object. They keep the targets for a restart without a leader.
  ServerAnnouncer(Node& node, std::string address, const std::vector<LocalStore*>& stores,
                  AnnouncementForwarder& forwarder)
      : node_(node),
        address_(std::move(address)),
        stores_(stores),
        forwarder_(forwarder),
        timer_(node.loop) {}

  // Continues the announcements of the previous process, unless SetTargets has been called.
  Task<> LoadTargets();
  // Repeats the announcement at the last_server_addresses of the leader's `response`, until the
  // next call.
  void SetTargets(const pb::Response& response);

  // Returns the connections to the targets; null for one that has not been opened.
  ChannelList ListChannels() const;

  AnnouncedServers& GetReceivedAnnouncements() { return received_; }
  // Sends the recent announcements to a gateway that searches for a path to the leader.
  void ForwardAnnouncements(Channel& gateway);

 private:
  // On the first working store; nothing if there is none.
  std::optional<BlobTable> FindTargetTable() const;
  // Returns whether the targets have changed.
  bool ReplaceTargets(const pb::AddressList& list);
  void SendAnnouncements();
  void SendAnnouncement(ProbeConnection& connection, const std::string& address, pb::Role role);

  Node& node_;
  const std::string address_;
  const std::vector<LocalStore*>& stores_;
  AnnouncementForwarder& forwarder_;
  bool has_leader_response_ = false;
  // Both by address.
  std::map<std::string, ProbeConnection> targets_;
  std::map<std::string, ProbeConnection> metadata_connections_;
  AnnouncedServers received_{node_.loop};
  Timer timer_;
};

}  // namespace petal
