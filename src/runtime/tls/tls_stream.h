#pragma once

#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/tls/handshake_workers.h"
#include "runtime/tls/tls_handshake.h"
#include "runtime/uring/stream_buffers.h"

namespace petal {

// Mutually authenticated TLS over another stream. The writes of one loop iteration share records.
// Nothing is sent or delivered before StreamHandler::CheckPeer has accepted the peer.
//
// OnClosed reports the transport's status unchanged, Unauthenticated if either end rejects the
// handshake, and DataLoss for a damaged record. Destruction sends close_notify, unless it drops
// output.
class TlsStream final : public Stream, private StreamHandler {
 public:
  TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context, TlsSide side,
            std::unique_ptr<Stream> transport);
  // Continues a saved session. It sends nothing before the event loop next runs.
  TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context,
            const StreamState::Tls& state, std::unique_ptr<Stream> transport);
  ~TlsStream() override;

  // The handshake input after the first waits while `limiter` is exhausted. Many peers may answer
  // at once, however slowly their handshakes were started.
  // With `workers`, they run the steps.
  void SetLimiter(std::shared_ptr<HandshakeLimiter> limiter,
                  std::shared_ptr<HandshakeWorkers> workers) {
    limiter_ = std::move(limiter);
    handshake_workers_ = std::move(workers);
  }

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  void Write(ByteSpan data) override;
  size_t GetQueuedBytes() const override {
    return early_output_.GetSize() + content_size_ + transport_->GetQueuedBytes();
  }
  size_t GetUnacknowledgedBytes() const override {
    return early_output_.GetSize() + content_size_ + transport_->GetUnacknowledgedBytes();
  }
  void SetReadingPaused(bool paused) override;
  bool IsPeerClosed() const override { return !close_status_.ok() || transport_->IsPeerClosed(); }
  bool IsDisconnected() const override { return !MaySend() || transport_->IsDisconnected(); }
  std::string GetPeerHost() const override { return transport_->GetPeerHost(); }
  const FileDescriptor* GetSocket() const override { return transport_->GetSocket(); }
  bool IsHandshaking() const override { return !peer_ && !transport_->IsConnecting(); }
  const Identity* GetPeerIdentity() const override { return peer_ ? &*peer_ : nullptr; }
  StatusOr<StreamState> SaveState() override;
  FileDescriptor ReleaseSocket() override { return transport_->ReleaseSocket(); }

 private:
  TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context,
            std::unique_ptr<Stream> transport);

  size_t OnData(ByteSpan data) override;
  void OnConnected() override;
  void OnInputEnded() override { handler_->OnInputEnded(); }
  void OnClosed(const Status& status) override;
  void OnDrained() override;

  // The peer's close_notify ends only its own direction (RFC 8446, section 6.1).
  bool MaySend() const { return close_status_.ok() || (has_close_notify_ && !is_close_reported_); }

  void SetShortKeepalive(bool is_short);
  void WaitForLimiter();
  // The transport offers `input` again once the workers have processed it.
  void SubmitHandshakeStep(ByteSpan input);
  // Both remove what they use from the start of `input`.
  Status ContinueHandshake(ByteSpan& input);
  Status DecryptRecords(ByteSpan& input);
  Status HandleContent(const RecordCipher::Content& content);
  Status RejectRecord(uint8_t alert);

  // Sends what `record_` holds.
  void SendContent();
  template <size_t kSize>
  std::array<uint8_t, kSize + RecordCipher::kOverheadBytes> EncryptControlMessage(
      RecordType type, const std::array<uint8_t, kSize>& message);

  // Offers `input_` to the handler, and then reports `close_status_`.
  void DeliverInput();
  void ReportClosed();

  BufferPool& pool_;
  std::unique_ptr<Stream> transport_;
  std::unique_ptr<TlsHandshake> handshake_;
  std::shared_ptr<HandshakeLimiter> limiter_;
  std::shared_ptr<HandshakeWorkers> handshake_workers_;
  std::shared_ptr<HandshakeWorkers::Step> submitted_step_;
  bool may_continue_handshake_ = true;
  bool has_short_keepalive_ = false;
  StreamHandler* handler_ = nullptr;
  // These three replace `handshake_`.
  std::optional<Identity> peer_;
  std::unique_ptr<RecordCipher> sender_;
  std::unique_ptr<RecordCipher> receiver_;
  // Set during the handler's OnData, to detect that it destroyed the stream.
  bool* is_destroyed_ = nullptr;
  bool is_paused_ = false;
  bool is_close_reported_ = false;
  bool has_close_notify_ = false;
  Status close_status_;
  const uint64_t key_update_bytes_;
  uint64_t remaining_key_bytes_ = key_update_bytes_;
  size_t max_content_bytes_ = 0;

  // Plaintext for the handler.
  InputBuffer input_{pool_};
  // What is written before the handshake is complete.
  OutputQueue early_output_{pool_};
  // The record that is being filled; null while `content_size_` is 0.
  BufferPool::Buffer record_;
  size_t content_size_ = 0;
  Timer encryption_timer_;
  Timer delivery_timer_;
  Timer limiter_timer_;
  // Limits the wait for an alert to be sent.
  Timer alert_timer_;
};

}  // namespace petal
