#pragma once

#include <functional>
#include <string>
#include <utility>

#include "protocol/announced_servers.h"
#include "protocol/routing/proxy_search.h"

namespace petal {

// Repeats the server announcements that a node knows on its connections, at a bounded rate, so that
// they reach a gateway without a leader over any chain of nodes. See storage/server_announcer.h.
//
// An announcement that the leader may lack is sent as a call, which every node accepts. Any other
// is a notification, which a node with a leader accepts only from that leader. While all nodes have
// a leader, no cycle can therefore renew an entry, and all entries expire.
class AnnouncementForwarder {
 public:
  struct Callbacks {
    // The result may contain null, closed and unestablished channels.
    std::function<ChannelList()> list_channels;
    // Returns the name in the leader's Hello, or an empty string if this node has no leader.
    std::function<std::string()> get_leader_name;
    // Optional. Runs for each announcement that arrives while this node has no leader.
    std::function<void(const AnnouncedServer&)> on_server = nullptr;
  };

  AnnouncementForwarder(EventLoop& loop, Callbacks callbacks)
      : loop_(loop), callbacks_(std::move(callbacks)) {}

  // Records an announcement that the leader may lack.
  void AddServer(const std::string& name, const std::string& address);
  // `request` must have `watch_server`.
  void HandleRequest(Channel& channel, const pb::Request& request);

 private:
  void AddKnownServer(const std::string& name, const std::string& address);
  bool IsLeaderChannel(const Channel& channel) const;
  void SendRound();
  void SendServers(Channel& channel,
                   const google::protobuf::RepeatedPtrField<AnnouncedServer>& servers,
                   bool is_call);

  EventLoop& loop_;
  const Callbacks callbacks_;
  AnnouncedServers known_servers_{loop_};
  // Those of `known_servers_` that the leader may lack.
  AnnouncedServers servers_for_leader_{loop_};
  size_t next_channel_index_ = 0;
  Timer timer_{loop_};
};

}  // namespace petal
