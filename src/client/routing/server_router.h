#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/routing/probe_budget.h"
#include "client/routing/server_link.h"
#include "client/routing/suspicion.h"
#include "protocol/routing/route.h"

namespace petal {

// Finds a working connection to a server that is needed and does not answer. It asks other servers,
// on the connections that exist, whether they reach it, and opens a relay only through one that
// does. A server that is paused or overloaded therefore causes no storm of TLS handshakes.
class ServerRouter {
 public:
  // The most important role that a server has in any segment of this gateway.
  enum class Usage { kNone, kOffline, kInWriteSet };

  class Delegate {
   public:
    virtual ~Delegate() = default;

    virtual Usage GetUsage(const std::string& address) = 0;
    // False also if the leader does not answer.
    virtual Task<bool> IsDeclaredDown(std::string address) = 0;
    virtual void ReportSuspect(Suspicion suspicion) = 0;
  };

  // `links` is keyed by address, and must outlive this object.
  ServerRouter(Node& node, Delegate& delegate, std::map<std::string, ServerLink>& links)
      : node_(node), delegate_(delegate), links_(links) {}

  // The search ends when the server answers on any path, or is no longer needed.
  void StartSearch(ServerLink& link);
  bool IsSearching(const ServerLink& link) const { return searched_links_.contains(&link); }

 private:
  struct Search;

  Task<> RunSearch(ServerLink& link);
  // Returns false, after the duration of a round, if `search` may not probe yet. It then counts the
  // round by the answers that the other links have received.
  Task<bool> WaitForProbeToken(Search& search);
  // Starts attempts on the routes that may work, and waits briefly for those and the earlier ones.
  Task<RouteResult> RunRound(Search& search);
  void UseRoute(ServerLink& link, RoutedChannel winner);
  // Runs beside a search since `start_time` whose connection still transfers data. A relay is no
  // faster if the bottleneck is the gateway's or the server's own link, so `link` is then kept.
  Task<> SwitchToFasterRelay(ServerLink& link, Time start_time);
  // Pings a sample of `candidates`, and returns the direct ones that have answered since `time`.
  Task<std::vector<ServerLink*>> FindLiveLinks(std::vector<ServerLink*> candidates, Time time);
  // Prefers the neighbours of `link`, which relay to it without asking the leader.
  Task<std::vector<ServerLink*>> FindRelays(ServerLink& link, Time time);
  // Returns the address of the first of a few `relays` that reaches `address`, or an empty string.
  Future<std::string> AskRelays(std::vector<ServerLink*> relays, const std::string& address);
  Task<> RestoreDirectPath(ServerLink& link);

  Node& node_;
  Delegate& delegate_;
  std::map<std::string, ServerLink>& links_;
  std::set<const ServerLink*> searched_links_;
  ProbeBudget probe_budget_{node_.loop};
  TaskScope tasks_;
};

}  // namespace petal
