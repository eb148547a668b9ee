#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/routing/store_latency.h"
#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "protocol/segment_config.h"

namespace petal {

// A gateway's connection to one storage server. It connects on demand and measures the replies.
// It keeps a silent connection; LinkMonitor decides what silence means.
class ServerLink {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    virtual void HandleReply(const IoReply& reply, ByteSpan payload) = 0;
    // The requests sent on `link` so far may never be answered.
    virtual void HandleLinkLoss(ServerLink& link) = 0;
    virtual void HandleServerRequest(Channel& /*channel*/, const pb::Request& /*request*/) {}
    // See Channel::Handlers::on_tunnel.
    virtual std::unique_ptr<Stream> ConnectForServer(const std::string& /*address*/) {
      return nullptr;
    }
  };

  class Observer {
   public:
    virtual ~Observer() = default;

    // `link` has a request, and was idle or abandoned before.
    virtual void HandleBusyLink(ServerLink& link) = 0;
    // For each reply and each answered ping.
    virtual void RecordRoundTrip(Duration latency) = 0;
    virtual void HandleFailedConnection(ServerLink& link) = 0;
    virtual void StartPathSearch(ServerLink& link) = 0;
  };

  ServerLink(Node& node, Delegate& delegate, Observer& observer, std::string address)
      : node_(node), delegate_(delegate), observer_(observer), address_(std::move(address)) {}

  const std::string& GetAddress() const { return address_; }
  // Of the server that last answered; the address if none has. A server has one address a thread.
  const std::string& GetServerName() const;

  // Opens a direct connection if it has none. Returns false while it waits to reconnect.
  bool Connect();
  // For a server that the leader has just heard from, and that no request has been sent since.
  void EndReconnectDelay();
  // Only after Connect has returned true.
  void Send(const IoRequest& request, ByteSpan data);
  void SendView(const SegmentView& view);
  // A server that only waits for its device answers this at once. At most one is outstanding.
  void SendPing();

  // For a server that has not answered a call other than an I/O request.
  void StartPathSearch() { observer_.StartPathSearch(*this); }
  // Continues on the established `channel`, and reports a link loss.
  void ReplaceChannel(std::shared_ptr<Channel> channel, bool is_relayed);
  // Null without a connection.
  const std::shared_ptr<Channel>& GetChannel() const { return channel_; }
  bool IsRelayed() const { return channel_ && is_relayed_; }
  bool WasRelayedSince(Time time) const { return IsRelayed() || relay_end_time_ > time; }
  // Changes with every new connection. Never 0.
  uint64_t GetConnectionNumber() const { return connection_number_; }

  // The server does not answer, and no write set contains it. The mark ends with either of these.
  void MarkAbandoned() { abandon_time_ = node_.loop.GetTime(); }
  bool IsAbandoned() const { return GetAnswerTime() < abandon_time_; }

  // When the present connection last delivered a byte from the server; Time::min() if never.
  Time GetAnswerTime() const;
  // How long requests have been waiting without any byte from the server.
  Duration GetSilence() const;
  // Returns whether the server's host has recently acknowledged a part of a backlog, between two
  // calls of this method. Such a connection is silent only because its requests are still arriving.
  bool CheckTransferProgress();
  bool HasRequests() const { return outstanding_count_ != 0; }
  // A server answers these at once, like a ping.
  bool HasOnlyRenewals() const { return renewal_count_ == outstanding_count_; }
  // The last connection failed, and the server has not answered since.
  bool IsFailing() const { return failure_count_ != 0; }
  // IsFailing, and that connection was reset or closed by its peer.
  bool WasReset() const { return IsFailing() && is_last_failure_a_reset_; }
  // IsFailing, and not because the network or the host has rejected the connection.
  bool WasRefusedByServer() const { return IsFailing() && !was_unreachable_; }
  // When the first of those consecutive failures occurred.
  Time GetFailureTime() const { return failure_time_; }
  std::span<StoreLatency> GetLatencies() { return latencies_; }
  std::string DescribeState() const;

  // Names a server that shares a segment with this one, and can therefore relay to it.
  void AddNeighbour(const std::string& address);
  const std::set<std::string>& GetNeighbours() const { return neighbours_; }

 private:
  void UseChannel(std::shared_ptr<Channel> channel, bool is_relayed);
  StoreLatency& GetLatency(const IoTag& tag);
  void HandleFrame(FrameType type, ByteSpan body);
  void HandleFailure(const Status& status);
  void DropConnection();

  Node& node_;
  Delegate& delegate_;
  Observer& observer_;
  const std::string address_;
  std::string last_server_name_ = address_;
  std::set<std::string> neighbours_;
  Time relay_end_time_ = Time::min();
  bool is_relayed_ = false;
  bool is_last_failure_a_reset_ = false;
  bool was_unreachable_ = false;
  bool has_pending_ping_ = false;
  uint64_t connection_number_ = 1;
  uint64_t outstanding_count_ = 0;
  // The lease renewals among those.
  uint64_t renewal_count_ = 0;
  // Since when outstanding_count_ has been positive.
  Time busy_time_;
  std::vector<StoreLatency> latencies_;
  // Consecutive failed connections.
  uint32_t failure_count_ = 0;
  Time failure_time_;
  Time reconnect_time_;
  Time abandon_time_ = Time::min();
  // What the last CheckTransferProgress saw on this connection.
  struct Backlog {
    Time time;
    int64_t acknowledged_bytes = 0;
    int64_t sent_bytes = 0;
  };
  std::optional<Backlog> backlog_;
  Time progress_time_ = Time::min();
  std::shared_ptr<Channel> channel_;
};

}  // namespace petal
