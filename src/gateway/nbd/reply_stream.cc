#include "gateway/nbd/reply_stream.h"

#include <utility>

namespace petal {
namespace {

constexpr size_t kMaxOutputCount = 512;
// How long after the last possible probe a write waits for another request's reply as its proof.
constexpr Duration kReplyTimeout = 10s;

ByteSpan GetCommonPrefix(nbd::Features features) {
  static const nbd::ChunkHeader kChunk{};
  static const nbd::SimpleReply kReply{};
  // The magic number, and the upper bytes of the flags or of the error.
  return features.has_structured_replies ? GetStructBytes(kChunk).first(5)
                                         : GetStructBytes(kReply).first(7);
}

}  // namespace

ReplyStream::ReplyStream(EventLoop& loop, Stream& stream, nbd::Features features,
                         Callback on_suspended)
    : loop_(loop),
      stream_(&stream),
      on_suspended_(std::move(on_suspended)),
      uses_tcp_(!stream.GetPeerHost().empty()),
      common_prefix_(GetCommonPrefix(features)),
      open_time_(loop.GetTime()) {}

void ReplyStream::Write(ByteSpan data) { Send(data.subspan(std::exchange(probe_count_, 0))); }

void ReplyStream::WriteBuffer(BufferPool::Buffer buffer, size_t size) {
  output_bytes_ += size;
  stream_->WriteBuffer(std::move(buffer), size);
}

void ReplyStream::Send(ByteSpan data) {
  if (uses_tcp_) outputs_.push_back({loop_.GetEventTime(), output_bytes_});
  if (outputs_.size() > kMaxOutputCount) outputs_.pop_front();
  output_bytes_ += data.size();
  stream_->Write(data);
}

bool ReplyStream::UpdateOpenTime() {
  if (stream_ == nullptr) return false;
  Time time = uses_tcp_ ? open_time_ : loop_.GetTime();
  // With TLS this includes the overhead of records, which only delays a confirmation.
  const uint64_t unacknowledged_bytes = outputs_.empty() ? 0 : stream_->GetUnacknowledgedBytes();
  while (!outputs_.empty() && outputs_.front().offset + unacknowledged_bytes < output_bytes_) {
    time = outputs_.front().time;
    outputs_.pop_front();
  }
  // A reset also empties the send queue, so the close is checked last.
  if (stream_->IsDisconnected()) return false;
  open_time_ = time;
  return true;
}

Requester::State ReplyStream::CheckOpenSince(Time time) {
  if (open_time_ < time && !UpdateOpenTime()) return State::kClosed;
  if (open_time_ >= time) return State::kOpen;
  // A reply has few bytes for probes, so only one is outstanding.
  if (outputs_.empty() || (!HasStartedReply() && outputs_.back().time < time)) {
    if (probe_count_ == common_prefix_.size()) {
      return loop_.GetTime() < open_time_ + kReplyTimeout ? State::kUnknown : State::kClosed;
    }
    Send(common_prefix_.subspan(probe_count_++, 1));
  }
  return State::kUnknown;
}

}  // namespace petal
