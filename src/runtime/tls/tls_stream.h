#pragma once

#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/tls/tls_context.h"
#include "runtime/uring/stream_buffers.h"

namespace petal {

// Mutually authenticated TLS over another stream. The writes of one loop iteration share records.
// Nothing is sent or delivered before StreamHandler::CheckPeer has accepted the peer.
//
// OnClosed reports the transport's status unchanged, Unauthenticated if either end rejects the
// handshake, and DataLoss for a damaged record.
class TlsStream final : public Stream, private StreamHandler {
 public:
  enum class Side { kClient, kServer };

  TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context, Side side,
            std::unique_ptr<Stream> transport);
  ~TlsStream() override;

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  void Write(ByteSpan data) override;
  size_t GetQueuedBytes() const override {
    return output_.GetSize() + transport_->GetQueuedBytes();
  }
  void SetReadingPaused(bool paused) override;
  bool IsPeerClosed() const override { return !close_status_.ok() || transport_->IsPeerClosed(); }
  const Identity* GetPeerIdentity() const override { return peer_ ? &*peer_ : nullptr; }

 private:
  static const BIO_METHOD* GetBioMethod();

  size_t OnData(ByteSpan data) override;
  void OnClosed(const Status& status) override;
  void OnDrained() override;

  Status ContinueHandshake();
  Status DecryptInput();
  // Encrypts for as long as at least `min_size` bytes are queued.
  void EncryptOutput(size_t min_size);
  // Offers `input_` to the handler, and then reports `close_status_`.
  void DeliverInput();
  void ReportClosed();

  BufferPool& pool_;
  std::unique_ptr<Stream> transport_;
  OpenSslPointer<SSL> session_;
  StreamHandler* handler_ = nullptr;
  // Set once the handshake is complete.
  std::optional<Identity> peer_;
  // Set during the handler's OnData, to detect that it destroyed the stream.
  bool* is_destroyed_ = nullptr;
  bool is_paused_ = false;
  bool is_close_reported_ = false;
  Status close_status_;
  const uint64_t key_update_bytes_;
  uint64_t key_usage_bytes_ = 0;

  // During OnData, the bytes that OpenSSL has not yet read.
  ByteSpan ciphertext_;
  // Both hold plaintext.
  InputBuffer input_{pool_};
  OutputQueue output_{pool_};
  Timer encryption_timer_;
  Timer delivery_timer_;
  // Limits the wait for an alert to be sent.
  Timer alert_timer_;
};

}  // namespace petal
