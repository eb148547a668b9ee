#include "runtime/tls/tls_stream.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/uring/socket.h"

namespace petal {
namespace {

constexpr Duration kAlertTimeout = 1s;
constexpr std::array<uint8_t, 2> kCloseNotify = {SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};
constexpr std::array<uint8_t, 5> kKeyUpdate = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                               SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr std::array<uint8_t, 5> kKeyUpdateRequest = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                      SSL_KEY_UPDATE_REQUESTED};

}  // namespace

TlsStream::TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context,
                     std::unique_ptr<Stream> transport)
    : pool_(pool),
      transport_(std::move(transport)),
      key_update_bytes_(context.GetKeyUpdateBytes()),
      encryption_timer_(loop),
      delivery_timer_(loop),
      limiter_timer_(loop),
      alert_timer_(loop) {
  transport_->SetHandler(this);
}

TlsStream::TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context, TlsSide side,
                     std::unique_ptr<Stream> transport)
    : TlsStream(loop, pool, context, std::move(transport)) {
  handshake_ = std::make_unique<TlsHandshake>(context, side, *transport_);
}

TlsStream::TlsStream(EventLoop& loop, BufferPool& pool, const TlsContext& context,
                     const StreamState::Tls& state, std::unique_ptr<Stream> transport)
    : TlsStream(loop, pool, context, std::move(transport)) {
  PETAL_CHECK(state.output.size() < state.max_content_bytes);
  peer_ = state.peer;
  sender_ = std::make_unique<RecordCipher>(state.sender.secret, state.sender.sequence);
  receiver_ = std::make_unique<RecordCipher>(state.receiver.secret, state.receiver.sequence);
  remaining_key_bytes_ = state.remaining_key_bytes;
  max_content_bytes_ = state.max_content_bytes;
  has_close_notify_ = state.has_close_notify;
  if (has_close_notify_) close_status_ = TlsHandshake::DescribeAlert(SSL_AD_CLOSE_NOTIFY);
  input_.Append(AsBytes(state.input));
  delivery_timer_.Start(Duration::zero(), [this] { DeliverInput(); });
  Write(AsBytes(state.output));
}

StatusOr<StreamState> TlsStream::SaveState() {
  if (!MaySend()) return absl::AbortedError("the TLS session has ended");
  if (!peer_) return absl::UnavailableError("a TLS handshake is in progress");
  PETAL_ASSIGN_OR_RETURN(StreamState state, transport_->SaveState());
  state.tls = {.peer = *peer_,
               .sender = sender_->GetState(),
               .receiver = receiver_->GetState(),
               .remaining_key_bytes = remaining_key_bytes_,
               .max_content_bytes = max_content_bytes_,
               .has_close_notify = has_close_notify_,
               .input = std::string(AsStringView(input_.GetData()))};
  if (record_) {
    state.tls->output = AsStringView({record_.get() + RecordCipher::kHeaderBytes, content_size_});
  }
  return state;
}

TlsStream::~TlsStream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  if (!peer_ || GetQueuedBytes() != 0 || !(close_status_.ok() || has_close_notify_)) return;
  transport_->WriteBeforeClose(EncryptControlMessage(RecordType::kAlert, kCloseNotify));
}

void TlsStream::Write(ByteSpan data) {
  if (!MaySend()) return;
  if (!peer_) return early_output_.Append(data);
  while (!data.empty()) {
    if (!record_) record_ = pool_.Allocate(max_content_bytes_ + RecordCipher::kOverheadBytes);
    const size_t length = std::min(data.size(), max_content_bytes_ - content_size_);
    std::memcpy(record_.get() + RecordCipher::kHeaderBytes + content_size_, data.data(), length);
    content_size_ += length;
    data = data.subspan(length);
    if (content_size_ == max_content_bytes_) SendContent();
  }
  encryption_timer_.StartIfIdle(Duration::zero(), [this] { SendContent(); });
}

void TlsStream::SendContent() {
  if (content_size_ == 0 || !MaySend()) return;
  if (remaining_key_bytes_ < content_size_) {
    transport_->Write(EncryptControlMessage(RecordType::kHandshake, kKeyUpdate));
    sender_->UpdateKey();
    remaining_key_bytes_ = key_update_bytes_;
  }
  remaining_key_bytes_ -= std::min<uint64_t>(content_size_, remaining_key_bytes_);
  const MutableByteSpan record(record_.get(),
                               std::exchange(content_size_, 0) + RecordCipher::kOverheadBytes);
  sender_->Encrypt(RecordType::kApplicationData, record);
  transport_->Write(record);
  record_.reset();
}

template <size_t kSize>
std::array<uint8_t, kSize + RecordCipher::kOverheadBytes> TlsStream::EncryptControlMessage(
    RecordType type, const std::array<uint8_t, kSize>& message) {
  std::array<uint8_t, kSize + RecordCipher::kOverheadBytes> record{};
  std::ranges::copy(message, &record[RecordCipher::kHeaderBytes]);
  sender_->Encrypt(type, record);
  return record;
}

void TlsStream::SetReadingPaused(bool paused) {
  if (std::exchange(is_paused_, paused) == paused || is_close_reported_) return;
  if (!paused) delivery_timer_.StartIfIdle(Duration::zero(), [this] { DeliverInput(); });
  transport_->SetReadingPaused(paused);
}

// Until the server answers, no ping can be sent that would show a half-open connection. The kernel
// of a paused server acknowledges the keepalive, so its queued handshakes stay.
void TlsStream::OnConnected() {
  SetShortKeepalive(true);
  handshake_->SendClientHello();
}

void TlsStream::SetShortKeepalive(bool is_short) {
  const FileDescriptor* socket = GetSocket();
  if (socket == nullptr || !socket->IsOpen() ||
      std::exchange(has_short_keepalive_, is_short) == is_short)
    return;
  SetKeepalivePeriod(*socket, is_short ? KeepalivePeriod::kShort : KeepalivePeriod::kNormal);
}

size_t TlsStream::OnData(ByteSpan data) {
  if (!close_status_.ok()) return data.size();
  ByteSpan input = data;
  if (!peer_) {
    const auto run_step = [&] { close_status_ = ContinueHandshake(input); };
    if (!limiter_ || std::exchange(submitted_step_, nullptr)) {
      run_step();
    } else if (std::exchange(may_continue_handshake_, false) ||
               limiter_->AdmitStep(HandshakeLimiter::Step::kLater)) {
      if (handshake_workers_) {
        SubmitHandshakeStep(data);
        return 0;
      }
      limiter_->RunSteps(1, run_step);
    } else {
      transport_->SetReadingPaused(true);
      WaitForLimiter();
      return 0;
    }
  }
  if (peer_) close_status_ = DecryptRecords(input);
  if (!MaySend() && transport_->GetQueuedBytes() != 0) {
    alert_timer_.Start(kAlertTimeout, [this] { ReportClosed(); });
  }
  DeliverInput();
  return data.size() - input.size();
}

void TlsStream::SubmitHandshakeStep(ByteSpan input) {
  transport_->SetReadingPaused(true);
  submitted_step_ = std::make_shared<HandshakeWorkers::Step>();
  submitted_step_->compute = [this, copy = std::string(AsStringView(input))] {
    handshake_->Precompute(AsBytes(copy));
  };
  submitted_step_->on_done = [this] { transport_->SetReadingPaused(is_paused_); };
  handshake_workers_->SubmitStep(submitted_step_);
}

void TlsStream::WaitForLimiter() {
  limiter_timer_.Start(HandshakeLimiter::kRetryDelay, [this] {
    if (!limiter_->AdmitStep(HandshakeLimiter::Step::kLater)) return WaitForLimiter();
    may_continue_handshake_ = true;
    transport_->SetReadingPaused(is_paused_);
  });
}

Status TlsStream::ContinueHandshake(ByteSpan& input) {
  PETAL_ASSIGN_OR_RETURN(const TlsHandshake::Result* result, handshake_->Continue(input));
  if (result == nullptr) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(handler_->CheckPeer(result->peer));
  peer_ = result->peer;
  sender_ = std::make_unique<RecordCipher>(result->send_secret);
  receiver_ = std::make_unique<RecordCipher>(result->receive_secret);
  max_content_bytes_ = result->max_content_bytes;
  handshake_.reset();
  SetShortKeepalive(false);
  for (iovec chunk{}; early_output_.FillVectors({&chunk, 1}) != 0;) {
    Write({static_cast<const uint8_t*>(chunk.iov_base), chunk.iov_len});
    early_output_.Consume(chunk.iov_len);
  }
  return absl::OkStatus();
}

Status TlsStream::DecryptRecords(ByteSpan& input) {
  while (input.size() >= RecordCipher::kHeaderBytes) {
    const std::optional<size_t> size = RecordCipher::ParseRecordSize(input);
    if (!size) return RejectRecord(SSL_AD_UNEXPECTED_MESSAGE);
    if (input.size() < *size) break;
    const auto content = receiver_->Decrypt(input.first(*size), input_.Reserve(*size));
    if (!content) return RejectRecord(SSL_AD_BAD_RECORD_MAC);
    input = input.subspan(*size);
    PETAL_RETURN_IF_ERROR(HandleContent(*content));
  }
  return absl::OkStatus();
}

Status TlsStream::HandleContent(const RecordCipher::Content& content) {
  if (content.type == RecordType::kApplicationData) {
    input_.Commit(content.data.size());
    return absl::OkStatus();
  }
  if (content.type == RecordType::kAlert && content.data.size() == 2) {
    has_close_notify_ = content.data[1] == SSL_AD_CLOSE_NOTIFY;
    return TlsHandshake::DescribeAlert(content.data[1]);
  }
  // A petal server sends no session tickets, so no other handshake message may follow.
  const bool is_request = std::ranges::equal(content.data, kKeyUpdateRequest);
  if (content.type != RecordType::kHandshake ||
      !(is_request || std::ranges::equal(content.data, kKeyUpdate))) {
    return RejectRecord(SSL_AD_UNEXPECTED_MESSAGE);
  }
  receiver_->UpdateKey();
  if (is_request) remaining_key_bytes_ = 0;
  return absl::OkStatus();
}

Status TlsStream::RejectRecord(uint8_t alert) {
  transport_->Write(
      EncryptControlMessage(RecordType::kAlert, std::array<uint8_t, 2>{SSL3_AL_FATAL, alert}));
  return absl::DataLossError(std::string("invalid TLS record: ") +
                             SSL_alert_desc_string_long(alert));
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
  if (has_close_notify_ && !is_close_reported_) handler_->OnInputEnded();
  if (close_status_.ok() || is_paused_ || delivery_timer_.IsPending()) return;
  if (!alert_timer_.IsPending()) ReportClosed();
}

void TlsStream::OnDrained() {
  if (alert_timer_.IsPending()) {
    alert_timer_.Cancel();
    DeliverInput();
  } else if (MaySend() && peer_ && content_size_ == 0) {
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
  early_output_.Consume(early_output_.GetSize());
  record_.reset();
  content_size_ = 0;
  input_ = InputBuffer(pool_);
  // The handler may destroy the stream while it uses the status.
  handler_->OnClosed(Status(close_status_));
}

}  // namespace petal
