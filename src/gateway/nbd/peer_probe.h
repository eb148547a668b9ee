#pragma once

#include "gateway/nbd/nbd_protocol.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

// Confirms that a TCP client still has its socket open before one of its writes takes effect.
//
// A client that reconnects replays its unanswered writes and continues. Its kernel keeps sending
// the old socket's requests, ahead of the FIN, and they would overwrite newer data. NBD has no
// ping, so the probe is the next byte of the write's own reply: an open socket acknowledges it, and
// a closed one answers with a reset.
class PeerProbe {
 public:
  enum class Result { kConfirmed, kPending, kFailed };

  // `writer_count` counts the connections that have begun to change the disk. A probe is needed
  // only after it has grown. `on_retry` must call Confirm again.
  PeerProbe(EventLoop& loop, const Stream& stream, uint64_t& writer_count, Callback on_retry);

  // True if Confirm would send a byte or wait. The next reply must then be that of the write.
  bool IsRequired() const { return uses_tcp_ && confirmed_count_ != writer_count_; }

  // Call it before a write, trim or zeroing is submitted, until the result is not kPending.
  Result Confirm(Stream& stream);

  // Sends the rest of `reply` and returns true, if probes have sent its start.
  bool FinishReply(Stream& stream, const nbd::SimpleReply& reply);

  // No other reply may be sent meanwhile.
  bool HasStartedReply() const { return sent_byte_count_ != 0; }

 private:
  const bool uses_tcp_;
  uint64_t& writer_count_;
  Callback on_retry_;
  bool is_writer_ = false;
  // The values of `writer_count_` when the last acknowledged probe, and the last probe, were sent.
  uint64_t confirmed_count_;
  uint64_t probed_count_;
  size_t sent_byte_count_ = 0;
  Duration retry_delay_{};
  Timer retry_timer_;
};

}  // namespace petal
