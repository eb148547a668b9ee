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

}  // namespace

ConnectionFence::ConnectionFence(EventLoop& loop, Group& group, ReplyStream& replies,
                                 bool allows_multi_conn, Callback on_retry, Callback on_superseded)
    : loop_(loop),
      group_(&group),
      replies_(replies),
      allows_multi_conn_(allows_multi_conn),
      on_retry_(std::move(on_retry)),
      on_superseded_(std::move(on_superseded)),
      retry_timer_(loop) {
  group.members_.push_back(this);
}

void ConnectionFence::Close() {
  if (group_ != nullptr) std::erase(std::exchange(group_, nullptr)->members_, this);
  retry_timer_.Cancel();
}

void ConnectionFence::BeginRequest(uint64_t offset, uint64_t length) {
  request_ = {this, offset, offset + length, loop_.GetEventTime()};
  retry_delay_ = kMinRetryDelay;
}

ConnectionFence::Result ConnectionFence::AdmitRequest(bool is_write) {
  if (is_write && role_ == Role::kSuperseded) return Result::kClosed;
  if (!IsBehindConfirmation()) {
    const Requester::State state = is_write ? ConfirmWrite() : Requester::State::kOpen;
    if (state == Requester::State::kClosed) return Result::kClosed;
    if (state == Requester::State::kOpen) {
      if (is_write && !allows_multi_conn_ && role_ == Role::kReader) BecomeOnlyWriter();
      RecordAdmission();
      return Result::kAdmitted;
    }
  }
  retry_timer_.StartIfIdle(retry_delay_, [this] { on_retry_(); });
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  return Result::kPending;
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

void ConnectionFence::RecordAdmission() {
  confirmation_.reset();
  if (group_->members_.size() == 1) return;
  for (ConnectionFence* other : group_->members_) {
    if (!other->confirmation_ || !other->request_.Overlaps(request_)) continue;
    Time& conflict_time = other->confirmation_->conflict_time;
    conflict_time = std::max(conflict_time, request_.arrival_time);
  }
  request_.admission_time = loop_.GetEventTime();
  group_->log_.push_back(request_);
  if (group_->log_.size() <= kMaxLogSize) return;
  group_->truncation_time_ = std::max(group_->truncation_time_, group_->log_.front().arrival_time);
  group_->log_.pop_front();
}

}  // namespace petal
