#include "gateway/nbd/peer_probe.h"

#include <algorithm>
#include <utility>

namespace petal {
namespace {

// The magic number and the upper bytes of the error are the same in every simple reply.
constexpr size_t kMaxProbeCount = 7;
constexpr Duration kMinRetryDelay = 100us;
constexpr Duration kMaxRetryDelay = 10ms;

}  // namespace

PeerProbe::PeerProbe(EventLoop& loop, const Stream& stream, uint64_t& writer_count,
                     Callback on_retry)
    : uses_tcp_(!stream.GetPeerHost().empty()),
      writer_count_(writer_count),
      on_retry_(std::move(on_retry)),
      confirmed_count_(writer_count),
      probed_count_(writer_count),
      retry_timer_(loop) {}

PeerProbe::Result PeerProbe::Confirm(Stream& stream) {
  if (probed_count_ != confirmed_count_) {
    // A reset also empties the send queue, so the close is checked last.
    if (stream.GetUnacknowledgedBytes() == 0) confirmed_count_ = probed_count_;
    if (stream.IsPeerClosed()) return Result::kFailed;
  }
  if (!IsRequired()) {
    if (!std::exchange(is_writer_, true)) confirmed_count_ = probed_count_ = ++writer_count_;
    return Result::kConfirmed;
  }
  if (probed_count_ == confirmed_count_) {
    if (sent_byte_count_ == kMaxProbeCount) return Result::kFailed;
    stream.Write(GetStructBytes(nbd::SimpleReply()).subspan(sent_byte_count_++, 1));
    probed_count_ = writer_count_;
    retry_delay_ = kMinRetryDelay;
  }
  retry_timer_.StartIfIdle(retry_delay_, [this] { on_retry_(); });
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  return Result::kPending;
}

bool PeerProbe::FinishReply(Stream& stream, const nbd::SimpleReply& reply) {
  if (!HasStartedReply()) return false;
  stream.Write(GetStructBytes(reply).subspan(std::exchange(sent_byte_count_, 0)));
  return true;
}

}  // namespace petal
