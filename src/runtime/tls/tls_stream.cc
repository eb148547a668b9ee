#include "runtime/tls/tls_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Output is encrypted early in units of this size, while it is still in the CPU cache.
constexpr size_t kEncryptionBatchBytes = 4 * kRecordBytes;
constexpr Duration kAlertTimeout = 1s;

// Returns the status for a failed OpenSSL call, or OK if the call only needs more input.
Status GetSessionError(const SSL& session, bool is_handshake) {
  if (ERR_peek_error() == 0) {
    if (SSL_want_read(&session) && SSL_get_shutdown(&session) == 0) return absl::OkStatus();
    return absl::AbortedError("the peer closed the TLS session");
  }
  // In TLS 1.3 a client learns of its rejection only after its own handshake is complete.
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  const bool is_rejected = alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_UNKNOWN_CA;
  const std::string reason = TakeOpenSslError();
  if (is_rejected || SSL_get_verify_result(&session) != X509_V_OK) {
    return absl::UnauthenticatedError(
        fmt::format("the node belongs to another cluster (TLS: {}); check the addresses in the "
                    "configuration file, and that this cluster issued the credential",
                    reason));
  }
  if (!is_handshake) return absl::DataLossError("invalid TLS record: " + reason);
  return absl::UnauthenticatedError(fmt::format(
      "the TLS handshake failed ({}); check that the address is that of a petal node", reason));
}

}  // namespace

// OpenSSL reads from the transport's receive buffer, and writes to the transport's output queue.
const BIO_METHOD* TlsStream::GetBioMethod() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "petal stream");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* length) {
      ByteSpan& ciphertext = static_cast<TlsStream*>(BIO_get_data(bio))->ciphertext_;
      *length = std::min(capacity, ciphertext.size());
      std::copy_n(ciphertext.data(), *length, reinterpret_cast<uint8_t*>(data));
      ciphertext = ciphertext.subspan(*length);
      BIO_clear_retry_flags(bio);
      if (*length == 0) BIO_set_retry_read(bio);
      return *length == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* length) {
      static_cast<TlsStream*>(BIO_get_data(bio))->transport_->Write(AsBytes({data, size}));
      *length = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return shared_method;
}

TlsStream::TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context, Side side,
                     std::unique_ptr<Stream> transport)
    : pool_(pool),
      transport_(std::move(transport)),
      session_(context.CreateSession()),
      key_update_bytes_(context.GetKeyUpdateBytes()),
      encryption_timer_(loop),
      delivery_timer_(loop),
      alert_timer_(loop) {
  transport_->SetHandler(this);
  BIO* const bio = BIO_new(GetBioMethod());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (side == Side::kServer) {
    SSL_set_accept_state(session_.get());
  } else {
    SSL_set_connect_state(session_.get());
    PETAL_CHECK(ContinueHandshake().ok());
  }
}

TlsStream::~TlsStream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void TlsStream::Write(ByteSpan data) {
  if (!close_status_.ok()) return;
  if (!peer_) return output_.Append(data);
  while (!data.empty()) {
    const size_t length = std::min(data.size(), kEncryptionBatchBytes);
    output_.Append(data.first(length));
    data = data.subspan(length);
    EncryptOutput(kEncryptionBatchBytes);
  }
  encryption_timer_.StartIfIdle(Duration::zero(), [this] { EncryptOutput(1); });
}

void TlsStream::EncryptOutput(size_t min_size) {
  while (output_.GetSize() >= min_size) {
    iovec chunk{};
    output_.FillVectors({&chunk, 1});
    key_usage_bytes_ += chunk.iov_len;
    // It is refused, and tried again, while a message of the peer's key update is incomplete.
    if (key_usage_bytes_ > key_update_bytes_) {
      if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) key_usage_bytes_ = 0;
      ERR_clear_error();
    }
    size_t length = 0;
    if (close_status_.ok() &&
        SSL_write_ex(session_.get(), chunk.iov_base, chunk.iov_len, &length) != 1) {
      close_status_ = absl::DataLossError("cannot write a TLS record: " + TakeOpenSslError());
      alert_timer_.Start(Duration::zero(), [this] { ReportClosed(); });
    }
    output_.Consume(chunk.iov_len);
  }
}

void TlsStream::SetReadingPaused(bool paused) {
  if (std::exchange(is_paused_, paused) == paused || is_close_reported_) return;
  if (!paused) delivery_timer_.StartIfIdle(Duration::zero(), [this] { DeliverInput(); });
  transport_->SetReadingPaused(paused);
}

size_t TlsStream::OnData(ByteSpan data) {
  if (!close_status_.ok()) return data.size();
  ciphertext_ = data;
  if (!peer_) close_status_ = ContinueHandshake();
  if (peer_) close_status_ = DecryptInput();
  ciphertext_ = {};
  if (!close_status_.ok() && transport_->GetQueuedBytes() != 0) {
    alert_timer_.Start(kAlertTimeout, [this] { ReportClosed(); });
  }
  DeliverInput();
  return data.size();
}

Status TlsStream::ContinueHandshake() {
  if (SSL_do_handshake(session_.get()) != 1) return GetSessionError(*session_, true);
  Identity identity = ReadIdentity(*SSL_get0_peer_certificate(session_.get()));
  PETAL_RETURN_IF_ERROR(handler_->CheckPeer(identity));
  peer_ = std::move(identity);
  EncryptOutput(1);
  return close_status_;
}

Status TlsStream::DecryptInput() {
  // With space for a whole record, OpenSSL keeps no plaintext back.
  while (!ciphertext_.empty()) {
    const MutableByteSpan space = input_.Reserve(kRecordBytes);
    size_t length = 0;
    if (SSL_read_ex(session_.get(), space.data(), space.size(), &length) != 1) {
      return GetSessionError(*session_, false);
    }
    input_.Commit(length);
  }
  return close_status_;
}

void TlsStream::DeliverInput() {
  delivery_timer_.Cancel();
  if (!is_paused_ && !input_.IsEmpty()) {
    // On the stack, the data stays valid if the handler destroys the stream.
    InputBuffer input = std::exchange(input_, InputBuffer(pool_));
    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    const size_t consumed_length = handler_->OnData(input.GetData());
    if (is_destroyed) return;
    is_destroyed_ = nullptr;
    PETAL_CHECK(consumed_length <= input.GetData().size());
    input.Consume(consumed_length);
    input_ = std::move(input);
  }
  input_.ReleaseIfEmpty();
  if (close_status_.ok() || is_paused_ || delivery_timer_.IsPending()) return;
  if (!alert_timer_.IsPending()) ReportClosed();
}

void TlsStream::OnDrained() {
  if (alert_timer_.IsPending()) {
    alert_timer_.Cancel();
    DeliverInput();
  } else if (close_status_.ok() && peer_ && output_.GetSize() == 0) {
    handler_->OnDrained();
  }
}

void TlsStream::OnClosed(const Status& status) {
  close_status_.Update(status);
  alert_timer_.Cancel();
  // A pending timer reports it after it has offered the unconsumed bytes.
  if (!delivery_timer_.IsPending()) ReportClosed();
}

void TlsStream::ReportClosed() {
  if (std::exchange(is_close_reported_, true)) return;
  encryption_timer_.Cancel();
  delivery_timer_.Cancel();
  alert_timer_.Cancel();
  output_.Consume(output_.GetSize());
  input_ = InputBuffer(pool_);
  // The handler may destroy the stream while it uses the status.
  handler_->OnClosed(Status(close_status_));
}

}  // namespace petal
