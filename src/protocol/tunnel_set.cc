#include "protocol/tunnel_set.h"

#include <algorithm>

#include "base/coverage.h"

namespace petal {

enum class TunnelSet::Operation : uint32_t {
  kOpen = 1,    // The payload is the address.
  kData = 2,    // The payload is the stream's next bytes.
  kCredit = 3,  // The payload is a uint64_t: the bytes that the sender has offered to its handler.
  kClose = 4,
};

struct TunnelSet::Header {
  uint32_t id;
  Operation operation;
};

// One end of the part of a tunnel that lies within the channel.
class TunnelSet::Endpoint final : public Stream {
 public:
  Endpoint(TunnelSet& set, uint32_t id)
      : set_(&set), id_(id), send_timer_(set.loop_), delivery_timer_(set.loop_) {
    set.endpoints_[id] = this;
    if (set.is_closed_) Detach();
  }

  ~Endpoint() override {
    if (is_destroyed_ != nullptr) *is_destroyed_ = true;
    if (set_ == nullptr) return;
    set_->endpoints_.erase(id_);
    set_->SendFrame(id_, Operation::kClose);
  }

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  size_t GetQueuedBytes() const override { return output_.size() - output_offset_; }
  size_t GetBufferedBytes() const { return input_.capacity() + output_.capacity(); }

  void Write(ByteSpan data) override {
    if (set_ == nullptr) return;
    output_.append(AsStringView(data));
    ScheduleSend();
  }

  void SetReadingPaused(bool paused) override {
    if (std::exchange(is_paused_, paused) && !paused) ScheduleDelivery();
  }

  // These two return false if the peer violates the window.
  bool ReceiveData(ByteSpan data) {
    if (data.size() > kWindowBytes - uncredited_bytes_) return false;
    uncredited_bytes_ += data.size();
    input_.append(AsStringView(data));
    ScheduleDelivery();
    return true;
  }

  bool ReceiveCredit(uint64_t byte_count) {
    if (byte_count > kWindowBytes - sendable_bytes_) return false;
    sendable_bytes_ += byte_count;
    ScheduleSend();
    return true;
  }

  // The handler gets the remaining input, and then OnClosed.
  void Detach() {
    std::exchange(set_, nullptr)->endpoints_.erase(id_);
    send_timer_.Cancel();
    ScheduleDelivery();
  }

 private:
  void ScheduleSend() {
    send_timer_.StartIfIdle(Duration::zero(), [this] { SendOutput(); });
  }

  void ScheduleDelivery() {
    delivery_timer_.StartIfIdle(Duration::zero(), [this] { DeliverInput(); });
  }

  void SendOutput() {
    const size_t size = std::min(GetQueuedBytes(), sendable_bytes_);
    if (size == 0) return;
    set_->SendFrame(id_, Operation::kData, AsBytes(output_).subspan(output_offset_, size));
    sendable_bytes_ -= size;
    output_offset_ += size;
    // Erasing after each window would take quadratic time for a large map update.
    if (2 * output_offset_ >= output_.size()) output_.erase(0, std::exchange(output_offset_, 0));
    if (output_.empty()) handler_->OnDrained();
  }

  void DeliverInput() {
    if (is_paused_ || is_close_reported_) return;
    if (set_ != nullptr && uncredited_bytes_ != 0) {
      set_->SendFrame(id_, Operation::kCredit, GetStructBytes(std::exchange(uncredited_bytes_, 0)));
    }
    if (!input_.empty()) {
      // On the stack, the data stays valid if the handler destroys the stream.
      std::string input = std::move(input_);
      bool is_destroyed = false;
      is_destroyed_ = &is_destroyed;
      input.erase(0, handler_->OnData(AsBytes(input)));
      if (is_destroyed) return;
      is_destroyed_ = nullptr;
      input_ = std::move(input);
    }
    if (set_ != nullptr || is_paused_ || delivery_timer_.IsPending()) return;
    is_close_reported_ = true;
    handler_->OnClosed(absl::UnavailableError("the tunnel has closed"));
  }

  // Null once the tunnel has closed.
  TunnelSet* set_;
  const uint32_t id_;
  StreamHandler* handler_ = nullptr;
  // Set during the handler's OnData, to detect that it destroyed the stream.
  bool* is_destroyed_ = nullptr;
  bool is_paused_ = false;
  bool is_close_reported_ = false;
  std::string input_;
  uint64_t uncredited_bytes_ = 0;
  // Not yet sent from `output_offset_` on.
  std::string output_;
  size_t output_offset_ = 0;
  size_t sendable_bytes_ = kWindowBytes;
  Timer send_timer_;
  Timer delivery_timer_;
};

// Copies bytes between an endpoint and the connection to its target, until either closes.
class TunnelSet::Forwarder {
 public:
  Forwarder(TunnelSet& set, uint32_t id, std::unique_ptr<Stream> target)
      : set_(set), id_(id), endpoint_(set, id), target_(std::move(target)) {}

  size_t GetBufferedBytes() const {
    return endpoint_.GetBufferedBytes() + target_->GetQueuedBytes();
  }

 private:
  class Direction final : private StreamHandler {
   public:
    Direction(Forwarder& forwarder, Stream& source, Stream& destination)
        : forwarder_(forwarder), source_(source), destination_(destination) {
      source.SetHandler(this);
    }

   private:
    size_t OnData(ByteSpan data) override {
      destination_.Write(data);
      if (destination_.GetQueuedBytes() > kWindowBytes) source_.SetReadingPaused(true);
      return data.size();
    }
    // `source_` has sent what the opposite direction wrote to it.
    void OnDrained() override { destination_.SetReadingPaused(false); }
    void OnClosed(const Status&) override {
      const uint32_t id = forwarder_.id_;
      forwarder_.set_.forwarders_.erase(id);
    }

    Forwarder& forwarder_;
    Stream& source_;
    Stream& destination_;
  };

  TunnelSet& set_;
  const uint32_t id_;
  Endpoint endpoint_;
  const std::unique_ptr<Stream> target_;
  Direction outbound_{*this, endpoint_, *target_};
  Direction inbound_{*this, *target_, endpoint_};
};

TunnelSet::TunnelSet(EventLoop& loop, Delegate& delegate, bool is_acceptor)
    : loop_(loop), delegate_(delegate), next_id_(is_acceptor ? 1 : 0) {}

TunnelSet::~TunnelSet() { CloseTunnels(); }

std::unique_ptr<Stream> TunnelSet::OpenTunnel(const std::string& address) {
  next_id_ += 2;
  SendFrame(next_id_, Operation::kOpen, AsBytes(address));
  return std::make_unique<Endpoint>(*this, next_id_);
}

size_t TunnelSet::GetForwardedBytes() const {
  size_t byte_count = 0;
  for (const auto& [id, forwarder] : forwarders_) byte_count += forwarder->GetBufferedBytes();
  return byte_count;
}

void TunnelSet::CloseTunnels() {
  is_closed_ = true;
  while (!endpoints_.empty()) endpoints_.begin()->second->Detach();
  forwarders_.clear();
}

void TunnelSet::SendFrame(uint32_t id, Operation operation, ByteSpan payload) {
  const Header header{id, operation};
  delegate_.SendTunnelFrame(
      std::string(AsStringView(GetStructBytes(header))).append(AsStringView(payload)));
}

Status TunnelSet::AcceptTunnel(uint32_t id, const std::string& address) {
  if (id % 2 == next_id_ % 2 || forwarders_.contains(id)) {
    return absl::InvalidArgumentError("the tunnel identifier is in use");
  }
  if (std::unique_ptr<Stream> target = delegate_.ConnectForPeer(address, forwarders_.size())) {
    MarkCovered("channel.tunnel");
    forwarders_[id] = std::make_unique<Forwarder>(*this, id, std::move(target));
  } else {
    SendFrame(id, Operation::kClose);
  }
  return absl::OkStatus();
}

Status TunnelSet::HandleFrame(ByteSpan body) {
  if (body.size() < sizeof(Header)) return absl::InvalidArgumentError("truncated tunnel frame");
  const auto [id, operation] = LoadStruct<Header>(body);
  const ByteSpan payload = body.subspan(sizeof(Header));
  if (operation == Operation::kOpen) return AcceptTunnel(id, std::string(AsStringView(payload)));
  // This end may have closed the tunnel while the frame was in flight.
  const auto entry = endpoints_.find(id);
  if (entry == endpoints_.end()) return absl::OkStatus();
  Endpoint& endpoint = *entry->second;
  bool is_valid = operation == Operation::kClose;
  if (is_valid) {
    endpoint.Detach();
  } else if (operation == Operation::kData) {
    is_valid = endpoint.ReceiveData(payload);
  } else if (operation == Operation::kCredit && payload.size() == sizeof(uint64_t)) {
    is_valid = endpoint.ReceiveCredit(LoadStruct<uint64_t>(payload));
  }
  if (is_valid) return absl::OkStatus();
  return absl::InvalidArgumentError("the tunnel frame is malformed or exceeds its window");
}

}  // namespace petal
