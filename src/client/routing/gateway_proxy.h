#pragma once

#include <map>
#include <string>

#include "client/client_context.h"
#include "protocol/leader_link.h"
#include "runtime/semaphore.h"

namespace petal {

// Forwards for nodes that reach this gateway but not each other: the tunnels of storage servers,
// and the signed calls of the leader and of storage servers.
class GatewayProxy {
 public:
  GatewayProxy(ClientContext& context, Network& network, LeaderLink& leader)
      : context_(context), network_(network), leader_(leader) {}

  void AnswerPathQuery(const pb::FindPath& query, Responder responder);
  // Returns null unless `address` leads to the leader, or is that of a connected server.
  std::unique_ptr<Stream> ConnectForServer(const std::string& address);

  // Responds with the server's signed response, or with FailedPrecondition if there is none.
  void ForwardCall(const pb::RelayCall& call, Responder responder) {
    tasks_.Spawn(RunCall(call, std::move(responder)));
  }

  // The leader needs a path to the server, although no write set may contain it.
  bool HasRecentFailure(const std::string& address) const;

 private:
  struct Target {
    // A server stops reading a connection, and so its I/O requests, at kMaxClientRequestCount.
    explicit Target(EventLoop& loop) : permits(loop, Channel::kMaxClientRequestCount / 2) {}

    Semaphore permits;
    // When a call last timed out. The calls that were waiting for a permit then fail too.
    Time silence_time = Time::min();
    // When a call last found no working connection.
    Time failure_time = Time::min();
  };

  // Returns null unless the link is established, and a tunnel can follow its path.
  const ServerLink* FindConnectedLink(const std::string& address) const;
  Task<> RunCall(pb::RelayCall call, Responder responder);
  Task<CallResult> CallServer(const pb::RelayCall& call);
  Task<> FailWhenSilent(std::shared_ptr<Channel> channel,
                        std::function<void(CallResult)> on_failure);

  ClientContext& context_;
  Network& network_;
  LeaderLink& leader_;
  // By address.
  std::map<std::string, Target> targets_;
  TaskScope tasks_;
};

}  // namespace petal
