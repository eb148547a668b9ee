#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "simulation/environment/simulation.h"

namespace petal {

class SimulatedSocket;

// May be changed at any time.
struct NetworkOptions {
  Duration min_latency = 50us;  // One way. Each packet adds up to `max_jitter`.
  Duration max_jitter = 100us;
  double long_delay_probability = 0;  // Per packet.
  Duration max_long_delay = 500ms;
  double fragment_probability = 0.2;      // That a packet is split, repeatedly.
  double reset_probability = 0;           // Per packet.
  size_t window_size = 256 * kKiB;        // Bytes sent that the receiving process has not read.
  Duration max_retransmit_delay = 200ms;  // From the end of a partition to delivery.
  // If set, it removes a prefix of the bytes that `host` has written to one connection, and returns
  // the bytes to send in its place.
  std::function<std::string(const std::string& host, std::string& bytes)> filter_output;
};

struct NetworkCounters {
  uint64_t connection_count = 0;
  uint64_t reset_count = 0;  // Injected resets only.
  uint64_t sent_bytes = 0;
};

// What the sockets of one host share.
struct SimulatedHost {
  std::string name;
  // What its peers see in place of a TLS certificate.
  Identity identity;
  SimulatedProcess* process = nullptr;  // Null unless running.
  bool is_powered = true;
  bool refuses_connections = false;
  bool blocks_tunnels = false;
  std::set<std::string> refused_hosts;
  double loss_probability = 0;
  std::map<std::string, std::weak_ptr<Network::AcceptCallback>> listeners_by_port;
};

// TCP between the hosts of a Simulation. Hosts are named as in SimulatedProcess, and a host that
// never had a process refuses connections. A blocked link holds packets and delivers them after it
// is unblocked, even if their sender has crashed.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulation& simulation) : simulation_(simulation) {}

  NetworkOptions& GetOptions() { return options_; }
  const NetworkCounters& GetCounters() const { return counters_; }
  // Counts the attempts of `source` to connect to `destination`.
  uint64_t CountConnections(const std::string& source, const std::string& destination) {
    return connection_counts_[GetLink(source, destination)];
  }

  // By default, a host named ROLE-N has that role, any other host is an administrator, and each has
  // its own serial. A change applies to later connections.
  Identity& GetIdentity(const std::string& host) { return GetHost(host).identity; }

  // Overrides NetworkOptions::min_latency in one direction.
  void SetLinkLatency(const std::string& source, const std::string& destination, Duration latency);

  // Each packet from or to `host` is lost with `probability`, and then arrives after
  // NetworkOptions::max_retransmit_delay.
  void SetPacketLoss(const std::string& host, double probability) {
    GetHost(host).loss_probability = probability;
  }

  // Block and unblock one direction.
  void BlockLink(const std::string& source, const std::string& destination);
  void UnblockLink(const std::string& source, const std::string& destination);

  // Blocks both directions between each host of `left` and each host of `right`.
  void Partition(const std::vector<std::string>& left, const std::vector<std::string>& right);

  // Blocks both directions between `host` and every other existing host.
  void Isolate(const std::string& host);

  // Makes the later tunnels of `host` fail, as if it had no peer that could carry them.
  void BlockTunnels(const std::string& host) { GetHost(host).blocks_tunnels = true; }

  // Returns whether `source` can open a connection to `destination`, and get answers. A packet that
  // is delayed for longer than a probe waits interrupts its link until it arrives.
  bool HasLink(const std::string& source, const std::string& destination);

  // Unblocks every link and all tunnels.
  void Heal();

  // Makes `host` refuse new connections although it listens, as a firewall's REJECT rule does.
  void RefuseConnections(const std::string& host) { GetHost(host).refuses_connections = true; }
  // The same only for those of `source`, and until Heal.
  void RefuseConnections(const std::string& host, const std::string& source) {
    GetHost(host).refused_hosts.insert(source);
  }

  // Resets every connection of `host`, dropping the data in flight.
  void ResetConnections(const std::string& host);

 private:
  friend class SimulatedProcess;
  friend class SimulatedSocket;
  class Interface;
  using Link = std::pair<const SimulatedHost*, const SimulatedHost*>;

  std::unique_ptr<Network> CreateInterface(SimulatedProcess& process);
  void StartHost(SimulatedProcess& process);
  void StopHost(const std::string& name, bool is_powered);
  SimulatedHost& GetHost(const std::string& name);
  Link GetLink(const std::string& source, const std::string& destination);
  std::vector<std::shared_ptr<SimulatedSocket>> ListSockets(const SimulatedHost& host);
  Duration DrawLatency(Link link);
  void RecordInterruption(Link link, Duration duration);
  void RetransmitHeldPackets();

  Simulation& simulation_;
  NetworkOptions options_;
  NetworkCounters counters_;
  std::map<std::string, SimulatedHost> hosts_;
  std::set<Link> blocked_links_;  // Ordered by address, so never iterated.
  std::map<Link, Duration> link_latencies_;
  std::map<Link, Duration> interruption_end_times_;
  // See SimulatedTlsStream.
  std::vector<Identity> tls_identities_;
  std::map<Link, uint64_t> connection_counts_;
  std::vector<std::weak_ptr<SimulatedSocket>> sockets_;
  std::vector<std::shared_ptr<SimulatedSocket>> blocked_senders_;
};

}  // namespace petal
