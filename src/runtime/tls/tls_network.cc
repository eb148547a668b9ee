#include "runtime/tls/tls_network.h"

#include <utility>

#include "runtime/host_queues.h"
#include "runtime/tls/tls_stream.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/uring_stream.h"
#include "runtime/workers/stream_balancer.h"
#include "runtime/workers/stream_offloader.h"

namespace petal {
namespace {

constexpr size_t kMaxWaitingCount = 4096;

std::unique_ptr<Stream> RestoreOnLoop(const std::shared_ptr<const TlsContext>& context,
                                      UringLoop& loop, FileDescriptor socket,
                                      const StreamState& state) {
  auto transport = std::make_unique<UringStream>(loop, std::move(socket), AsBytes(state.input),
                                                 AsBytes(state.output));
  if (!state.tls) return transport;
  return std::make_unique<TlsStream>(loop, loop.GetRing().GetBufferPool(), *context, *state.tls,
                                     std::move(transport));
}

class TlsListener final : public Listener {
 public:
  TlsListener(EventLoop& loop, TlsNetwork& network, HandshakeLimiter& limiter,
              Network::AcceptCallback on_accept)
      : network_(network), on_accept_(std::move(on_accept)), limiter_(limiter), timer_(loop) {}

  Status Listen(const std::string& address) {
    PETAL_ASSIGN_OR_RETURN(
        listener_, network_.GetTransport().Listen(address, [this](std::unique_ptr<Stream> stream) {
          // A paused stream without output has no events.
          stream->SetReadingPaused(true);
          const std::string host = stream->GetPeerHost();
          waiting_.Push(host, std::move(stream));
          if (waiting_.GetSize() > kMaxWaitingCount) waiting_.Remove(waiting_.SelectForEviction());
          AdmitStreams();
        }));
    return absl::OkStatus();
  }

 private:
  void AdmitStreams() {
    while (waiting_.GetSize() != 0 && !limiter_.IsExhausted(HandshakeLimiter::Step::kFirst)) {
      std::unique_ptr<Stream> stream = waiting_.Remove(waiting_.SelectNext());
      if (stream->IsPeerClosed()) continue;
      limiter_.AdmitStep(HandshakeLimiter::Step::kFirst);
      stream->SetReadingPaused(false);
      on_accept_(network_.AcceptTls(std::move(stream)));
    }
    if (waiting_.GetSize() == 0) return;
    timer_.StartIfIdle(HandshakeLimiter::kRetryDelay, [this] { AdmitStreams(); });
  }

  TlsNetwork& network_;
  Network::AcceptCallback on_accept_;
  HostQueues<std::unique_ptr<Stream>> waiting_;
  HandshakeLimiter& limiter_;
  Timer timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

TlsNetwork::TlsNetwork(UringLoop& loop, std::shared_ptr<const TlsContext> context,
                       uint32_t worker_count)
    : loop_(loop),
      transport_(loop),
      context_(std::move(context)),
      limiter_(std::make_shared<HandshakeLimiter>(loop)) {
  if (worker_count == 0) return;
  balancer_ = std::make_shared<StreamBalancer>(
      std::make_shared<WorkerContext>(loop, std::bind_front(RestoreOnLoop, context_)),
      worker_count);
}

void TlsNetwork::AddHandshakeWorkers(size_t worker_count) {
  limiter_ = std::make_shared<HandshakeLimiter>(loop_, 1 + worker_count);
  handshake_workers_ = std::make_shared<HandshakeWorkers>(loop_, limiter_, worker_count);
}

void TlsNetwork::AddListenerWorkers(size_t worker_count) {
  offloader_ = std::make_shared<StreamOffloader>(
      std::make_shared<WorkerContext>(loop_, std::bind_front(RestoreOnLoop, context_)),
      worker_count);
}

StatusOr<std::unique_ptr<Listener>> TlsNetwork::Listen(const std::string& address,
                                                       AcceptCallback on_accept) {
  if (offloader_) {
    on_accept = [this, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) mutable {
      on_accept(offloader_->AddStream(std::move(stream)));
    };
  }
  auto listener = std::make_unique<TlsListener>(loop_, *this, *limiter_, std::move(on_accept));
  PETAL_RETURN_IF_ERROR(listener->Listen(address));
  return listener;
}

std::unique_ptr<Stream> TlsNetwork::Connect(const std::string& address) {
  return MakeMovable(StartTls(ConnectTransport(address)));
}

std::unique_ptr<Stream> TlsNetwork::StartTls(std::unique_ptr<Stream> transport) {
  return std::make_unique<TlsStream>(loop_, loop_.GetRing().GetBufferPool(), *context_,
                                     TlsSide::kClient, std::move(transport));
}

std::unique_ptr<Stream> TlsNetwork::AcceptTls(std::unique_ptr<Stream> stream) {
  auto accepted = std::make_unique<TlsStream>(loop_, loop_.GetRing().GetBufferPool(), *context_,
                                              TlsSide::kServer, std::move(stream));
  accepted->SetLimiter(limiter_, handshake_workers_);
  return accepted;
}

std::unique_ptr<Stream> TlsNetwork::RestoreStream(FileDescriptor socket, const StreamState& state) {
  return RestoreOnLoop(context_, loop_, std::move(socket), state);
}

std::unique_ptr<Stream> TlsNetwork::MakeMovable(std::unique_ptr<Stream> stream) {
  return balancer_ ? balancer_->AddStream(std::move(stream)) : std::move(stream);
}

}  // namespace petal
