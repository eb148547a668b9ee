#pragma once

#include <deque>

#include "client/requests/requester.h"
#include "gateway/nbd/nbd_protocol.h"
#include "runtime/network.h"

namespace petal {

namespace pb {
class SavedReplyStream;
}  // namespace pb

// Sends the replies of one connection, and determines whether its client still has it open.
//
// A unix socket shows a close at once. Over TCP, the client's kernel keeps sending a closed
// socket's requests ahead of the FIN, but answers any new byte with a reset. An acknowledged byte
// therefore proves that the socket was open when it was sent. NBD has no ping, so if no recent
// reply gives that proof, a probe sends the next byte of the next reply early.
class ReplyStream final : public Requester {
 public:
  ReplyStream(
      EventLoop& loop, Stream& stream, nbd::Features features, Callback on_suspended = [] {});

  // Ends the use of the stream.
  void Close() { stream_ = nullptr; }

  // The first call for a reply or chunk must hold its whole header.
  void Write(ByteSpan data);
  void WriteBuffer(BufferPool::Buffer buffer, size_t size);
  // Probes have sent the start of the next reply, as a chunk if the client has structured replies.
  bool HasStartedReply() const { return probe_count_ != 0; }
  // False if further probes would leave none for the changes of owner before the next reply.
  bool HasSpareProbe() const { return probe_count_ + kReservedProbeCount < common_prefix_.size(); }
  bool UsesTcp() const { return uses_tcp_; }
  // Including those that are still queued.
  uint64_t GetWrittenBytes() const { return output_bytes_; }

  // Call it only between replies or chunks, and only while a request awaits its reply.
  State CheckOpenSince(Time time) override;
  void HandleSuspendedWrite() override { on_suspended_(); }
  // The latest time at which the connection is known to have been open.
  Time GetOpenTime() const { return open_time_; }
  // Advances that time without a probe. Returns false if the connection is closed.
  bool UpdateOpenTime();

  // Defined in saved_connection.cc.
  void SaveState(pb::SavedReplyStream& saved);
  void RestoreState(const pb::SavedReplyStream& saved);

 private:
  static constexpr size_t kReservedProbeCount = 2;

  struct Output {
    Time time;
    // Of its first byte in the stream.
    uint64_t offset = 0;
  };

  void Send(ByteSpan data);

  EventLoop& loop_;
  Stream* stream_;
  Callback on_suspended_;
  const bool uses_tcp_;
  // The bytes with which every reply or chunk starts.
  const ByteSpan common_prefix_;
  size_t probe_count_ = 0;
  Time open_time_;
  uint64_t output_bytes_ = 0;
  // The latest calls of Write that are not known to be acknowledged. Empty without TCP.
  std::deque<Output> outputs_;
};

}  // namespace petal
