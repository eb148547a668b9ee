#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "gateway/nbd/accessed_ranges.h"
#include "gateway/nbd/proxy_registry.h"
#include "gateway/nbd/reply_stream.h"
#include "gateway/nbd/write_hold.h"

namespace petal {

namespace pb {
class SavedConnectionFence;
}  // namespace pb

// Keeps the unread writes of a closed connection from following newer requests on the disk's other
// connections. A write that overlaps another connection's submitted request is admitted only if its
// own connection was open after that request had arrived.
//
// A proxy hides a close, so a client that is not *direct* is known to have been open only at its
// negotiation. A write is refused if it overlaps any later request of another connection, or if
// it would follow another gateway's ownership. Over TCP, its first write also supersedes all
// older connections, none of which writes again. Of an answered block status query, only the bytes
// that its reply describes count.
//
// A *reconnecting proxy* hides the gateway's close too, and repeats its writes. Its refusal is
// therefore an error that lasts as long as its ProxyRecord, and only other clients' writes cause
// one.
class ConnectionFence final : public Requester {
  struct Access {
    bool Overlaps(const Access& other) const { return begin < other.end && other.begin < end; }

    const ConnectionFence* connection = nullptr;
    uint64_t begin = 0;
    uint64_t end = 0;
    Time arrival_time;
    Time admission_time;
    // Identifies a query.
    const void* operation = nullptr;
  };

 public:
  // After kRefused, call RefuseWrite.
  enum class Result { kAdmitted, kPending, kRefused, kClosed };
  enum class RequestKind { kRead, kWrite, kQuery };
  enum class Refusal { kClose, kError };

  struct Proxies {
    // Of the disk; may be null.
    std::shared_ptr<ProxyRegistry> registry;
    // Null unless this connection's peer is a reconnecting proxy.
    std::shared_ptr<ProxyRecord> record;
  };

  // What the connections of one disk share.
  class Group {
    friend class ConnectionFence;

    // Oldest first.
    std::vector<ConnectionFence*> members_;
    // The latest requests that were admitted while it had several members, oldest first.
    std::deque<Access> log_;
    // The latest arrival of a request that has left the log. It counts as overlapping every write.
    Time truncation_time_;
    // The latest write that was refused for an overlap, until an overlapping one is admitted.
    Access refused_write_;
    Time refusal_time_;
  };

  // `on_retry` must call AdmitRequest again, and `on_superseded` must close the connection.
  ConnectionFence(EventLoop& loop, Group& group, ReplyStream& replies, const WriteHold& write_hold,
                  bool is_direct, Proxies proxies, Callback on_retry, Callback on_superseded);
  ~ConnectionFence() { Close(); }

  // Leaves the group.
  void Close();

  // Call it when a request's header arrives.
  void BeginRequest(uint64_t offset, uint64_t length);
  // Call it directly before that request's first operation is submitted, until it is not kPending.
  // `has_unsent_replies` refers to the connection's earlier requests.
  Result AdmitRequest(RequestKind kind, const void* operation, bool has_unsent_replies);
  // Call it when the `operation` of a query ends. Its reply describes `described_length` bytes.
  void FinishQuery(const void* operation, uint64_t described_length);
  // Records that a write may be abandoned, and returns how its client must be told.
  Refusal RefuseWrite();

  State CheckOpenSince(Time time) override { return replies_.CheckOpenSince(time); }
  bool MayFollowOtherGateway(uint32_t segment, Time time) override;
  bool MayFollowOtherConnections(uint64_t offset, uint64_t length) const override;
  void HandleSuspendedWrite() override { replies_.HandleSuspendedWrite(); }

  // `on_superseded` may be about to run.
  bool MayBeClosing() const { return role_ == Role::kSuperseded && retry_timer_.IsPending(); }

  // Defined in saved_connection.cc.
  void SaveState(pb::SavedConnectionFence& saved) const;
  void RestoreState(const pb::SavedConnectionFence& saved);

 private:
  // A write that waits for the proof that its connection is open.
  struct Confirmation {
    // The latest arrival of an overlapping request that another connection has submitted.
    Time conflict_time;
    // When it first asked for a proof that covers conflict_time.
    Time start_time;
  };

  enum class Role { kReader, kWriter, kSuperseded };

  bool OverlapsForeignRequest(uint64_t offset, uint64_t length) const;
  void BecomeOnlyWriter();
  Result ScheduleRetry();
  bool IsBehindConfirmation() const;
  bool IsBehindRepeatedWrite() const;
  // Returns when the oldest of `foreign_queries_` that overlaps `access` was admitted.
  std::optional<Time> FindForeignQueryTime(const Access& access) const;
  Time FindConflictTime();
  Requester::State ConfirmWrite();
  void RecordAdmission(RequestKind kind);

  EventLoop& loop_;
  Group* group_;  // Null once closed.
  ReplyStream& replies_;
  const WriteHold& write_hold_;
  const bool is_direct_;
  const Proxies proxies_;
  // When the negotiation ended. The client has sent no request before.
  Time start_time_;
  // What the other connections have requested since `start_time_`. Empty if `is_direct_`, and only
  // their writes for a reconnecting proxy.
  AccessedRanges foreign_ranges_;
  // Their unanswered queries since then, oldest first, which are not yet in `foreign_ranges_`.
  std::vector<Access> foreign_queries_;
  Callback on_retry_;
  Callback on_superseded_;
  Role role_ = Role::kReader;
  Access request_;
  std::optional<Confirmation> confirmation_;
  Duration retry_delay_{};
  Timer retry_timer_;
};

}  // namespace petal
