#include "simulation/environment/simulated_socket.h"

#include "simulation/environment/simulated_process.h"
#include "simulation/environment/simulated_tls_stream.h"

namespace petal {

struct SimulatedSocket::Connection {
  SimulatedSocket client;
  SimulatedSocket server;
};

class SimulatedSocket::SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~SocketStream() override { socket_->Close(); }

  void SetHandler(StreamHandler* handler) override { socket_->handler_ = handler; }
  size_t GetQueuedBytes() const override {
    return socket_->output_.size() - socket_->output_offset_;
  }
  std::string GetPeerHost() const override { return socket_->peer_->host_->name; }
  const Identity* GetPeerIdentity() const override { return &socket_->peer_->identity_; }
  bool IsHandshaking() const override {
    return socket_->is_established_ && !socket_->has_received_data_;
  }

  void Write(ByteSpan data) override {
    if (!socket_->is_open_) return;
    if (const auto& filter = socket_->network_->options_.filter_output;
        filter && !socket_->is_transport_) {
      socket_->output_ +=
          filter(socket_->host_->name, socket_->unfiltered_output_.append(AsStringView(data)));
    } else {
      socket_->output_.append(AsStringView(data));
    }
    socket_->ScheduleSend();
  }

  void SetReadingPaused(bool paused) override {
    if (std::exchange(socket_->is_reading_paused_, paused) && !paused) {
      socket_->has_unoffered_input_ = true;
      socket_->ScheduleNotify();
    }
  }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

std::unique_ptr<Stream> SimulatedSocket::Connect(SimulatedNetwork& network, SimulatedHost& source,
                                                 SimulatedHost& destination, std::string port,
                                                 bool is_transport) {
  const std::shared_ptr<Connection> connection = std::make_unique<Connection>();
  const auto initialize = [&](SimulatedSocket& socket, SimulatedHost& host, SimulatedSocket& peer) {
    socket.network_ = &network;
    socket.host_ = &host;
    socket.peer_ = &peer;
    socket.identity_ = host.identity;
    socket.is_transport_ = is_transport;
    socket.connection_ = connection;
    network.sockets_.push_back(socket.Share());
  };
  SimulatedSocket& client = connection->client;
  initialize(client, source, connection->server);
  initialize(connection->server, destination, client);
  ++network.counters_.connection_count;
  ++network.connection_counts_[{&source, &destination}];
  client.is_open_ = source.process != nullptr;
  if (client.is_open_) client.SendPacket(PacketKind::kConnect, std::move(port));
  return std::make_unique<SocketStream>(client.Share());
}

void SimulatedSocket::Close() {
  if (!std::exchange(is_open_, false)) return;
  output_.clear();
  output_offset_ = 0;
  SendPacket(PacketKind::kClose);
}

void SimulatedSocket::Reset() {
  if (!is_established_) return;
  ++network_->counters_.reset_count;
  for (SimulatedSocket* socket : {this, peer_}) {
    socket->packets_.clear();
    socket->is_established_ = false;
    socket->SendPacket(PacketKind::kClose);
  }
}

void SimulatedSocket::ScheduleDelivery(Duration delay) {
  is_delivery_scheduled_ = true;
  network_->simulation_.Schedule(delay, [socket = Share()] { socket->DeliverPackets(); });
}

std::shared_ptr<SimulatedSocket> SimulatedSocket::Share() { return {connection_.lock(), this}; }

void SimulatedSocket::ScheduleOnce(bool SimulatedSocket::*is_scheduled,
                                   void (SimulatedSocket::*method)()) {
  if (!is_open_ || std::exchange(this->*is_scheduled, true)) return;
  host_->process->StartTimer(Duration::zero(), [socket = Share(), is_scheduled, method] {
    (*socket).*is_scheduled = false;
    if (socket->is_open_) ((*socket).*method)();
  });
}

void SimulatedSocket::ScheduleRetransmission(Duration delay) {
  // ReachabilityRecorder samples a longer block itself.
  constexpr Duration kMaxUnsampledBlockTime = 100ms;
  // A gateway waits longer for the only second server.
  constexpr Duration kMinInterruptingSilence = 210ms;
  const Duration block_time =
      packets_.empty() ? Duration::max()
                       : network_->simulation_.GetElapsedTime() - packets_.front().arrival_time;
  if (block_time < kMaxUnsampledBlockTime && block_time + delay >= kMinInterruptingSilence)
    network_->RecordInterruption({host_, peer_->host_}, delay);
  ScheduleDelivery(delay);
}

void SimulatedSocket::ScheduleSend() {
  if (output_.empty()) return;
  ScheduleOnce(&SimulatedSocket::is_send_scheduled_, &SimulatedSocket::SendOutput);
}

void SimulatedSocket::ScheduleNotify() {
  ScheduleOnce(&SimulatedSocket::is_notify_scheduled_, &SimulatedSocket::NotifyHandler);
}

void SimulatedSocket::SendOutput() {
  const NetworkOptions& options = network_->options_;
  Random& random = network_->simulation_.GetRandom();
  if (random.DrawChance(options.reset_probability)) Reset();
  if (!is_established_ || unread_bytes_ >= options.window_size) return;
  const size_t total_size =
      std::min(output_.size() - output_offset_, options.window_size - unread_bytes_);
  for (size_t offset = 0; offset < total_size;) {
    size_t size = total_size - offset;
    if (random.DrawChance(options.fragment_probability)) {
      // Half of the splits are near the start, where a message header is.
      size = random.DrawBetween(1, random.DrawChance(0.5) ? size : std::min<size_t>(size, 64));
    }
    SendPacket(PacketKind::kData, output_.substr(output_offset_ + offset, size));
    offset += size;
  }
  // Erasing after each small packet would take quadratic time.
  output_offset_ += total_size;
  if (2 * output_offset_ >= output_.size()) output_.erase(0, std::exchange(output_offset_, 0));
  unread_bytes_ += total_size;
  network_->counters_.sent_bytes += total_size;
  PETAL_CHECK(handler_ != nullptr);
  if (output_.empty()) handler_->OnDrained();
}

void SimulatedSocket::SendPacket(PacketKind kind, std::string data) {
  const Duration latency = network_->DrawLatency({host_, peer_->host_});
  packets_.push_back({kind, network_->simulation_.GetElapsedTime() + latency, std::move(data)});
  if (!is_delivery_scheduled_) ScheduleDelivery(latency);
}

bool SimulatedSocket::IsBlocked(const Packet& packet) const {
  return !peer_->host_->is_powered || (packet.kind == PacketKind::kClose && !host_->is_powered) ||
         network_->blocked_links_.contains({host_, peer_->host_});
}

void SimulatedSocket::DeliverPackets() {
  const Duration now = network_->simulation_.GetElapsedTime();
  for (; !packets_.empty(); packets_.pop_front()) {
    const Packet& packet = packets_.front();
    if (packet.arrival_time > now) return ScheduleDelivery(packet.arrival_time - now);
    if (IsBlocked(packet)) return network_->blocked_senders_.push_back(Share());
    peer_->ReceivePacket(packet);
  }
  is_delivery_scheduled_ = false;
}

void SimulatedSocket::ReceivePacket(const Packet& packet) {
  if (packet.kind == PacketKind::kConnect) return ReceiveConnect(packet.data);
  if (!is_open_ || close_status_.has_value()) return;
  if (packet.kind == PacketKind::kAccept) {
    is_established_ = true;
    return ScheduleSend();
  }
  if (packet.kind == PacketKind::kData) {
    received_.append(packet.data);
    has_received_data_ = true;
  } else if (packet.kind == PacketKind::kRefuse) {
    close_status_ = absl::FailedPreconditionError("connection refused by " + peer_->host_->name);
  } else {
    close_status_ = absl::AbortedError("connection reset by " + peer_->host_->name);
  }
  // The server end has no handler until its accept event, which is ahead of this one.
  ScheduleNotify();
}

void SimulatedSocket::ReceiveConnect(const std::string& port) {
  const std::weak_ptr<Network::AcceptCallback> listener = host_->listeners_by_port[port];
  if (listener.expired() || host_->refuses_connections ||
      host_->refused_hosts.contains(peer_->host_->name))
    return SendPacket(PacketKind::kRefuse);
  is_open_ = true;
  is_established_ = true;
  SendPacket(PacketKind::kAccept);
  std::unique_ptr<Stream> stream = std::make_unique<SocketStream>(Share());
  host_->process->StartTimer(Duration::zero(),
                             [this, listener, stream = std::move(stream)]() mutable {
                               if (is_transport_) {
                                 stream = std::make_unique<SimulatedTlsStream>(
                                     network_->tls_identities_, identity_, std::move(stream));
                               }
                               if (const auto on_accept = listener.lock())
                                 (*on_accept)(std::move(stream));
                             });
}

void SimulatedSocket::NotifyHandler() {
  PETAL_CHECK(handler_ != nullptr);
  if (is_reading_paused_) return;
  if (!received_.empty()) {
    peer_->unread_bytes_ -= received_.size();
    peer_->ScheduleSend();
    if (input_.empty()) {
      input_.swap(received_);
    } else {
      input_.append(received_);
    }
    received_.clear();
    has_unoffered_input_ = true;
  }
  if (std::exchange(has_unoffered_input_, false) && !input_.empty()) {
    const size_t consumed_size = handler_->OnData(AsBytes(input_));
    PETAL_CHECK(consumed_size <= input_.size());
    input_.erase(0, consumed_size);
  }
  if (is_open_ && !is_reading_paused_ && !has_unoffered_input_ && close_status_.has_value()) {
    const Status status = *close_status_;
    Close();
    handler_->OnClosed(status);
  }
}

}  // namespace petal
