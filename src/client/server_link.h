#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "client/reconnect_budget.h"
#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "protocol/segment_config.h"

namespace petal {

// A gateway's connection to one storage server. It connects on demand, notices silence, and goes
// through a neighbouring server when only the direct path is broken.
class ServerLink {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    virtual void HandleReply(const IoReply& reply, ByteSpan payload) = 0;
    // The requests sent on `link` so far may never be answered.
    virtual void HandleLinkLoss(ServerLink& link) = 0;
    virtual void ReportSuspect(const std::string& address, bool is_persistent) = 0;
  };

  // A server that no path reaches for this long is reported as persistently unreachable.
  static constexpr Duration kPersistentFailureTime = 3s;

  ServerLink(Node& node, Delegate& delegate, ReconnectBudget& budget, std::string address);

  // Opens a connection if needed. Returns false while it waits to reconnect.
  bool Connect();
  // For a server that the leader has just heard from.
  void EndReconnectDelay();
  // Only after Connect has returned true.
  void Send(const IoRequest& request, ByteSpan data);
  void SendView(const SegmentView& view);

  // Changes with every new connection. Never 0.
  uint64_t GetConnectionNumber() const { return connection_number_; }
  // How long requests have been waiting without any byte from the server.
  Duration GetSilence() const;
  // The last connection failed, and the server has not answered since.
  bool IsFailing() const { return failure_count_ != 0; }
  std::string DescribeState() const;

  // Names a server that shares a segment with this one, and can therefore relay to it.
  void AddNeighbour(const std::string& address);

 private:
  void UseChannel(std::shared_ptr<Channel> channel, bool is_relayed);
  std::string ChooseRelay();
  void HandleFrame(FrameType type, ByteSpan body);
  void ScheduleSilenceCheck(Duration delay);
  void CheckSilence();
  // The server's host has accepted the connection, whose handshake may be in a busy server's queue.
  bool IsHandshakeQueued() const { return channel_ && !is_relayed_ && channel_->IsHandshaking(); }
  void SuspendConnection();
  void ResumeConnection();
  void CloseSuspendedConnection();
  void HandleFailure(const Status& status);
  void DropConnection();
  void ReportSuspect(bool is_refused);
  Task<> RestoreDirectPath();

  Node& node_;
  Delegate& delegate_;
  ReconnectBudget& budget_;
  const std::string address_;
  std::set<std::string> neighbours_;
  std::shared_ptr<Channel> channel_;
  bool is_relayed_ = false;
  uint64_t connection_number_ = 1;
  uint64_t outstanding_count_ = 0;
  // Since when outstanding_count_ has been positive.
  Time busy_time_;
  // The slowest recent reply's latency. Each faster reply halves it.
  Duration peak_latency_ = Duration::zero();
  Time ping_time_;
  Time suspect_time_;
  // Consecutive failed connections, and when the first of them failed.
  uint32_t failure_count_ = 0;
  Time failure_time_;
  // Until then the server was not running, which says nothing about the path to it.
  Time refusal_time_;
  Time reconnect_time_;
  bool prefers_relay_ = false;
  size_t relay_count_ = 0;
  // A direct connection that was given up as silent, and its unanswered requests. It is used again
  // if it answers before another one does.
  std::shared_ptr<Channel> suspended_channel_;
  uint64_t suspended_request_count_ = 0;
  Timer suspension_timer_;
  Timer silence_timer_;
  TaskScope tasks_;
};

}  // namespace petal
