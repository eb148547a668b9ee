#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "loadgen/nbd_uri.h"
#include "runtime/network.h"

namespace petal::bench {

enum class NbdCommand : uint16_t { kRead = 0, kWrite = 1, kWriteZeroes = 6 };

struct NbdExport {
  uint64_t size = 0;
  bool is_read_only = false;
};

// The client side of one NBD connection: fixed newstyle negotiation, then simple replies.
class NbdConnection final : private StreamHandler {
 public:
  // Only OnDisconnected, the last event, may destroy the connection.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnNegotiated(const NbdExport& nbd_export) = 0;
    // Returns where the reply's data goes: empty unless it answers a read, and nullopt if no
    // request has this `cookie`.
    virtual std::optional<MutableByteSpan> FindReplyBuffer(uint64_t cookie) = 0;
    virtual void OnReply(uint64_t cookie, const Status& status) = 0;
    // Internal means that the server violated the protocol.
    virtual void OnDisconnected(const Status& status) = 0;
  };

  NbdConnection(Network& network, const NbdUri& uri, Handler& handler);

  bool IsNegotiated() const { return state_ >= State::kReplyHeader; }

  // Requires IsNegotiated(). Every write asks for forced unit access.
  void SendRequest(NbdCommand command, uint64_t cookie, uint64_t offset, uint32_t length,
                   ByteSpan payload);

 private:
  enum class State { kGreeting, kOptionReply, kReplyHeader, kReplyData };

  size_t OnData(ByteSpan data) override;
  void OnClosed(const Status& status) override { handler_.OnDisconnected(status); }

  // Each returns the number of bytes that it consumed, or 0 if it needs more.
  StatusOr<size_t> ConsumeMessage(ByteSpan data);
  StatusOr<size_t> ConsumeGreeting(ByteSpan data);
  StatusOr<size_t> ConsumeOptionReply(ByteSpan data);
  StatusOr<size_t> ConsumeReplyHeader(ByteSpan data);
  size_t ConsumeReplyData(ByteSpan data);

  Handler& handler_;
  const std::string export_name_;
  std::unique_ptr<Stream> stream_;
  State state_ = State::kGreeting;
  std::optional<NbdExport> export_;
  uint64_t reply_cookie_ = 0;
  MutableByteSpan unfilled_buffer_;
};

}  // namespace petal::bench
