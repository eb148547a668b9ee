#include "gateway/nbd/connection_fence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr size_t kMaxLogSize = 4096;
// Beyond this many entries, the system calls of UpdateOpenTime are cheaper than a search.
constexpr size_t kShortSearchLength = 256;
constexpr Duration kMinRetryDelay = 100us;
constexpr Duration kMaxRetryDelay = 10ms;
// The longest time for which one probe of a silent client delays another connection.
constexpr Duration kConfirmationTimeout = 1s;
// A write waits for the reply to an overlapping query of up to this age, and is otherwise refused.
constexpr Duration kQueryTimeout = 1s;
// A connection that opens this soon after a write was refused may repeat that write.
constexpr Duration kReconnectTimeout = 5s;

}  // namespace

ConnectionFence::ConnectionFence(EventLoop& loop, Group& group, ReplyStream& replies,
                                 const WriteHold& write_hold, bool is_direct, Proxies proxies,
                                 Callback on_retry, Callback on_superseded)
    : loop_(loop),
      group_(&group),
      replies_(replies),
      write_hold_(write_hold),
      is_direct_(is_direct),
      proxies_(std::move(proxies)),
      start_time_(loop.GetTime()),
      on_retry_(std::move(on_retry)),
      on_superseded_(std::move(on_superseded)),
      retry_timer_(loop) {
  group.members_.push_back(this);
}

void ConnectionFence::Close() {
  retry_timer_.Cancel();
  if (group_ == nullptr) return;
  // Its queries get no reply.
  for (ConnectionFence* other : group_->members_) {
    std::erase_if(other->foreign_queries_,
                  [this](const Access& query) { return query.connection == this; });
  }
  std::erase(std::exchange(group_, nullptr)->members_, this);
}

void ConnectionFence::BeginRequest(uint64_t offset, uint64_t length) {
  request_ = {this, offset, offset + length, loop_.GetEventTime()};
  retry_delay_ = kMinRetryDelay;
}

ConnectionFence::Result ConnectionFence::AdmitRequest(RequestKind kind, const void* operation,
                                                      bool has_unsent_replies) {
  request_.operation = operation;
  const bool is_write = kind == RequestKind::kWrite;
  if (is_write && role_ == Role::kSuperseded) return Result::kClosed;
  const std::optional<Time> query_time = is_write ? FindForeignQueryTime(request_) : std::nullopt;
  if ((is_write && OverlapsForeignRequest(request_.begin, request_.end - request_.begin)) ||
      (query_time && loop_.GetEventTime() > *query_time + kQueryTimeout)) {
    // Without its reply, the client would repeat the earlier write too, and never advance.
    if (has_unsent_replies && write_hold_.HasRecentProgress()) return ScheduleRetry();
    group_->refused_write_ = request_;
    group_->refusal_time_ = loop_.GetEventTime();
    confirmation_.reset();
    spdlog::warn(
        "refusing a write of an NBD connection, because it overlaps a request of another one; see "
        "nbd_multi_conn");
    return Result::kRefused;
  }
  if (!IsBehindConfirmation() && (is_write || !IsBehindRepeatedWrite())) {
    const Requester::State state = is_write ? ConfirmWrite() : Requester::State::kOpen;
    if (state == Requester::State::kClosed) return Result::kClosed;
    if (query_time) {
      // Later queries wait behind this write.
      if (confirmation_ && confirmation_->start_time == Time())
        confirmation_->start_time = loop_.GetEventTime();
    } else if (state == Requester::State::kOpen) {
      if (is_write && !is_direct_ && replies_.UsesTcp() && role_ == Role::kReader)
        BecomeOnlyWriter();
      RecordAdmission(kind);
      return Result::kAdmitted;
    }
  }
  return ScheduleRetry();
}

ConnectionFence::Result ConnectionFence::ScheduleRetry() {
  retry_timer_.StartIfIdle(retry_delay_, [this] { on_retry_(); });
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  return Result::kPending;
}

void ConnectionFence::FinishQuery(const void* operation, uint64_t described_length) {
  if (group_ == nullptr) return;
  for (ConnectionFence* other : group_->members_) {
    const auto query = std::ranges::find(other->foreign_queries_, operation, &Access::operation);
    if (query == other->foreign_queries_.end()) continue;
    if (described_length != 0) other->foreign_ranges_.Add(query->begin, described_length);
    other->foreign_queries_.erase(query);
  }
}

ConnectionFence::Refusal ConnectionFence::RefuseWrite() {
  if (proxies_.record == nullptr) return Refusal::kClose;
  // After the proxy's own close, its writes are only discarded.
  if (replies_.UpdateOpenTime()) proxies_.record->RecordRefusal();
  return Refusal::kError;
}

bool ConnectionFence::OverlapsForeignRequest(uint64_t offset, uint64_t length) const {
  return foreign_ranges_.Overlaps(offset, length) ||
         (proxies_.record != nullptr && proxies_.record->OverlapsForeignWrite(offset, length));
}

bool ConnectionFence::MayFollowOtherGateway(uint32_t segment, Time time) {
  if (proxies_.registry != nullptr) proxies_.registry->VerifySegmentInAllRecords(segment);
  if (proxies_.record == nullptr) return is_direct_ || time <= start_time_;
  return proxies_.registry->VerifySegment(*proxies_.record, segment);
}

bool ConnectionFence::MayFollowOtherConnections(uint64_t offset, uint64_t length) const {
  return !OverlapsForeignRequest(offset, length) &&
         !FindForeignQueryTime({this, offset, offset + length});
}

std::optional<Time> ConnectionFence::FindForeignQueryTime(const Access& access) const {
  for (const Access& query : foreign_queries_) {
    if (query.Overlaps(access)) return query.admission_time;
  }
  return std::nullopt;
}

// Otherwise a client that reads the same bytes in a loop would have every repetition refused.
bool ConnectionFence::IsBehindRepeatedWrite() const {
  const Time now = loop_.GetEventTime();
  // A series of connections must not starve this request.
  const Time deadline = request_.arrival_time + WriteHold::kRepetitionTimeout;
  const bool overlaps_refused_write = group_->refused_write_.Overlaps(request_);
  return std::ranges::any_of(group_->members_, [&](const ConnectionFence* other) {
    if (other == this || other->is_direct_ || other->start_time_ < group_->refusal_time_ ||
        other->start_time_ >= group_->refusal_time_ + kReconnectTimeout)
      return false;
    const Access& write = other->request_;
    if (other->write_hold_.IsReceiving() && write.arrival_time < deadline &&
        (overlaps_refused_write || write.Overlaps(request_)) &&
        !other->OverlapsForeignRequest(write.begin, write.end - write.begin))
      return true;
    return overlaps_refused_write &&
           now < std::min(deadline, other->start_time_ + WriteHold::kRepetitionTimeout);
  });
}

void ConnectionFence::BecomeOnlyWriter() {
  for (ConnectionFence* other : group_->members_) {
    if (other == this) break;
    if (other->role_ == Role::kWriter) {
      spdlog::warn(
          "closing an NBD connection, because another one writes to its disk; see nbd_multi_conn");
      // The close also discards its stalled writes.
      other->retry_timer_.Start(Duration::zero(), [other] { other->on_superseded_(); });
    }
    other->role_ = Role::kSuperseded;
  }
  role_ = Role::kWriter;
}

// A request that arrived after another connection's probe would outdate it, and a reply has only a
// few bytes for probes.
bool ConnectionFence::IsBehindConfirmation() const {
  return std::ranges::any_of(group_->members_, [this](const ConnectionFence* other) {
    return other->confirmation_ && other->request_.Overlaps(request_) &&
           other->confirmation_->start_time < request_.arrival_time &&
           loop_.GetEventTime() < other->confirmation_->start_time + kConfirmationTimeout;
  });
}

Time ConnectionFence::FindConflictTime() {
  const std::deque<Access>& log = group_->log_;
  const auto is_recent = [this](const Access& access) {
    return access.admission_time > replies_.GetOpenTime();
  };
  if (log.size() > kShortSearchLength && is_recent(log[log.size() - kShortSearchLength])) {
    replies_.UpdateOpenTime();
  }
  Time conflict_time = group_->truncation_time_;
  for (auto access = log.rbegin(); access != log.rend() && is_recent(*access); ++access) {
    if (access->connection != this && access->Overlaps(request_)) {
      conflict_time = std::max(conflict_time, access->arrival_time);
    }
  }
  return conflict_time;
}

Requester::State ConnectionFence::ConfirmWrite() {
  if (!confirmation_) {
    const Time conflict_time = FindConflictTime();
    // The requests that have used the probes are unanswered, and their replies will be proofs too.
    if (!replies_.HasSpareProbe() && replies_.GetOpenTime() < conflict_time) {
      return replies_.UpdateOpenTime() ? Requester::State::kUnknown : Requester::State::kClosed;
    }
    confirmation_ = {.conflict_time = conflict_time};
  }
  if (confirmation_->start_time < confirmation_->conflict_time) {
    confirmation_->start_time = loop_.GetEventTime();
  }
  return replies_.CheckOpenSince(confirmation_->conflict_time);
}

void ConnectionFence::RecordAdmission(RequestKind kind) {
  confirmation_.reset();
  if (kind == RequestKind::kWrite && group_->refused_write_.Overlaps(request_))
    group_->refused_write_ = {};
  if (kind == RequestKind::kWrite && proxies_.registry != nullptr) {
    proxies_.registry->RecordWrite(proxies_.record.get(), request_.begin,
                                   request_.end - request_.begin);
  }
  if (group_->members_.size() == 1) return;
  request_.admission_time = loop_.GetEventTime();
  for (ConnectionFence* other : group_->members_) {
    if (other != this && !other->is_direct_ &&
        (kind == RequestKind::kWrite || other->proxies_.record == nullptr)) {
      if (kind == RequestKind::kQuery) {
        other->foreign_queries_.push_back(request_);
      } else {
        other->foreign_ranges_.Add(request_.begin, request_.end - request_.begin);
      }
    }
    if (!other->confirmation_ || !other->request_.Overlaps(request_)) continue;
    Time& conflict_time = other->confirmation_->conflict_time;
    conflict_time = std::max(conflict_time, request_.arrival_time);
  }
  group_->log_.push_back(request_);
  if (group_->log_.size() <= kMaxLogSize) return;
  group_->truncation_time_ = std::max(group_->truncation_time_, group_->log_.front().arrival_time);
  group_->log_.pop_front();
}

}  // namespace petal
