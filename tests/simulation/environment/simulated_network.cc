#include "simulation/environment/simulated_network.h"

#include "simulation/environment/simulated_process.h"
#include "simulation/environment/simulated_socket.h"
#include "simulation/environment/simulated_tls_stream.h"

namespace petal {
namespace {

// The default of Timing::probe_timeout.
constexpr Duration kMinInterruptingDelay = 150ms;

class SimulatedListener final : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<Network::AcceptCallback> on_accept)
      : on_accept_(std::move(on_accept)) {}

 private:
  std::shared_ptr<Network::AcceptCallback> on_accept_;  // The host has a weak reference.
};

std::string GetPort(const std::string& address) { return address.substr(address.rfind(':') + 1); }

}  // namespace

class SimulatedNetwork::Interface final : public Network {
 public:
  Interface(SimulatedNetwork& network, SimulatedHost& host) : network_(network), host_(host) {}

  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override {
    auto& registered = host_.listeners_by_port[GetPort(address)];
    if (!registered.expired()) {
      return absl::AlreadyExistsError("address " + address + " is in use; choose another port");
    }
    auto callback = std::make_shared<AcceptCallback>(std::move(on_accept));
    registered = callback;
    return std::make_unique<SimulatedListener>(std::move(callback));
  }

  std::unique_ptr<Stream> Connect(const std::string& address) override {
    return OpenSocket(address, /*is_transport=*/false);
  }

  std::unique_ptr<Stream> ConnectTransport(const std::string& address) override {
    return OpenSocket(address, /*is_transport=*/true);
  }

  std::unique_ptr<Stream> StartTls(std::unique_ptr<Stream> transport) override {
    if (host_.blocks_tunnels) return Connect("unix:no-listener");
    return std::make_unique<SimulatedTlsStream>(network_.tls_identities_, host_.identity,
                                                std::move(transport));
  }

 private:
  std::unique_ptr<Stream> OpenSocket(const std::string& address, bool is_transport) {
    const std::string name = address.substr(0, address.rfind(':'));
    SimulatedHost& destination = name == "unix" ? host_ : network_.GetHost(name);
    return SimulatedSocket::Connect(network_, host_, destination, GetPort(address), is_transport);
  }

  SimulatedNetwork& network_;
  SimulatedHost& host_;
};

void SimulatedNetwork::SetLinkLatency(const std::string& source, const std::string& destination,
                                      Duration latency) {
  link_latencies_[GetLink(source, destination)] = latency;
}

void SimulatedNetwork::BlockLink(const std::string& source, const std::string& destination) {
  if (source != destination) blocked_links_.insert(GetLink(source, destination));
}

void SimulatedNetwork::UnblockLink(const std::string& source, const std::string& destination) {
  blocked_links_.erase(GetLink(source, destination));
  RetransmitHeldPackets();
}

void SimulatedNetwork::Partition(const std::vector<std::string>& left,
                                 const std::vector<std::string>& right) {
  for (const std::string& left_host : left) {
    for (const std::string& right_host : right) {
      BlockLink(left_host, right_host);
      BlockLink(right_host, left_host);
    }
  }
}

void SimulatedNetwork::Isolate(const std::string& host) {
  for (const auto& entry : hosts_) Partition({host}, {entry.first});
}

bool SimulatedNetwork::HasLink(const std::string& source, const std::string& destination) {
  const auto is_open = [this](Link link) {
    return !blocked_links_.contains(link) &&
           interruption_end_times_[link] <= simulation_.GetElapsedTime();
  };
  return !GetHost(destination).refuses_connections &&
         !GetHost(destination).refused_hosts.contains(source) &&
         is_open(GetLink(source, destination)) && is_open(GetLink(destination, source));
}

void SimulatedNetwork::Heal() {
  blocked_links_.clear();
  for (auto& [name, host] : hosts_) {
    host.blocks_tunnels = false;
    host.refused_hosts.clear();
  }
  RetransmitHeldPackets();
}

void SimulatedNetwork::ResetConnections(const std::string& host) {
  for (const auto& socket : ListSockets(GetHost(host))) socket->Reset();
}

std::unique_ptr<Network> SimulatedNetwork::CreateInterface(SimulatedProcess& process) {
  return std::make_unique<Interface>(*this, GetHost(process.GetHost()));
}

void SimulatedNetwork::StartHost(SimulatedProcess& process) {
  SimulatedHost& host = GetHost(process.GetHost());
  PETAL_CHECK(host.process == nullptr);
  host.process = &process;
  host.is_powered = true;
  RetransmitHeldPackets();
}

void SimulatedNetwork::StopHost(const std::string& name, bool is_powered) {
  SimulatedHost& host = GetHost(name);
  host.process = nullptr;
  host.is_powered = host.is_powered && is_powered;
  host.listeners_by_port.clear();
  for (const auto& socket : ListSockets(host)) socket->Close();
}

SimulatedHost& SimulatedNetwork::GetHost(const std::string& name) {
  const auto [entry, is_new] = hosts_.try_emplace(name, SimulatedHost{.name = name});
  if (is_new) {
    const std::string prefix = name.substr(0, name.find('-'));
    const bool is_node = prefix == "metadata" || prefix == "storage" || prefix == "gateway";
    entry->second.identity = {is_node ? prefix : "admin", name, hosts_.size()};
  }
  return entry->second;
}

SimulatedNetwork::Link SimulatedNetwork::GetLink(const std::string& source,
                                                 const std::string& destination) {
  return {&GetHost(source), &GetHost(destination)};
}

std::vector<std::shared_ptr<SimulatedSocket>> SimulatedNetwork::ListSockets(
    const SimulatedHost& host) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  std::vector<std::shared_ptr<SimulatedSocket>> sockets;
  for (const auto& weak_socket : sockets_) {
    if (auto socket = weak_socket.lock(); socket->IsOpenOn(host)) sockets.push_back(socket);
  }
  return sockets;
}

Duration SimulatedNetwork::DrawLatency(Link link) {
  Random& random = simulation_.GetRandom();
  const auto entry = link_latencies_.find(link);
  const Duration latency = entry == link_latencies_.end() ? options_.min_latency : entry->second;
  if (random.DrawChance(std::max(link.first->loss_probability, link.second->loss_probability)))
    return latency + options_.max_retransmit_delay;
  const bool is_long = random.DrawChance(options_.long_delay_probability);
  const Duration delay =
      random.DrawDuration({}, is_long ? options_.max_long_delay : options_.max_jitter);
  if (delay >= kMinInterruptingDelay) RecordInterruption(link, delay);
  return latency + delay;
}

void SimulatedNetwork::RecordInterruption(Link link, Duration duration) {
  Duration& end_time = interruption_end_times_[link];
  end_time = std::max(end_time, simulation_.GetElapsedTime() + duration);
}

void SimulatedNetwork::RetransmitHeldPackets() {
  for (const auto& socket : std::exchange(blocked_senders_, {})) {
    socket->ScheduleRetransmission(
        simulation_.GetRandom().DrawDuration({}, options_.max_retransmit_delay));
  }
}

}  // namespace petal
