#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/routing/server_link.h"
#include "client/routing/server_router.h"

namespace petal {

// Owns a gateway's links, and compares each server with the others. It reports a server that is
// silent and a store that is much slower than the median, and looks for another path to a server
// that the leader does not bypass.
class LinkMonitor final : private ServerLink::Observer {
 public:
  class Delegate : public ServerLink::Delegate, public ServerRouter::Delegate {};

  LinkMonitor(Node& node, Delegate& delegate)
      : node_(node),
        delegate_(delegate),
        router_(node, delegate, links_),
        check_timer_(node.loop) {}

  // The reference stays valid.
  ServerLink& GetLink(const std::string& address);
  // By address.
  const std::map<std::string, ServerLink>& GetLinks() const { return links_; }

 private:
  void HandleBusyLink(ServerLink& link) override;
  void RecordRoundTrip(Duration latency) override;
  void HandleFailedConnection(ServerLink& link) override;
  void StartPathSearch(ServerLink& link) override { router_.StartSearch(link); }

  Duration GetCheckInterval() const { return node_.GetTiming().suspicion_timeout / 4; }
  // By then the leader has bypassed a server that is really down.
  Duration GetFailoverTime() const;
  void CheckLinks();
  // Returns whether the server has been silent for long enough to be pinged.
  bool CheckSilence(ServerLink& link);
  void CheckLatencies(ServerLink& link);
  Duration GetMedianLatency(bool is_write);

  Node& node_;
  Delegate& delegate_;
  std::map<std::string, ServerLink> links_;
  ServerRouter router_;
  // The links that have had a request since the last check, and the silence of each, without the
  // time for which this thread was blocked.
  std::vector<ServerLink*> busy_links_;
  absl::flat_hash_map<const ServerLink*, Duration> silences_;
  // The fastest answer of any server since the last check, and in the last interval that had one.
  Duration min_round_trip_ = Duration::max();
  Duration round_trip_{};
  // Of reads and of writes; computed at most once for each check.
  std::array<std::optional<Duration>, 2> median_latencies_;
  Timer check_timer_;
};

}  // namespace petal
