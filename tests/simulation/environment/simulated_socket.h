#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "simulation/environment/simulated_network.h"

namespace petal {

// One end of a simulated TCP connection; internal to SimulatedNetwork. Both ends share one
// allocation, which streams and pending events keep alive.
class SimulatedSocket {
 public:
  // With `is_transport`, the listener gets a SimulatedTlsStream and not the identity of `source`.
  static std::unique_ptr<Stream> Connect(SimulatedNetwork& network, SimulatedHost& source,
                                         SimulatedHost& destination, std::string port,
                                         bool is_transport);

  bool IsOpenOn(const SimulatedHost& host) const { return is_open_ && host_ == &host; }

  // Ends this socket's events. The peer receives the packets in flight and then the close.
  void Close();

  // Drops the packets in flight and reports a reset to both ends.
  void Reset();

  // Delivers this socket's due packets after `delay`.
  void ScheduleDelivery(Duration delay);
  // The same for packets that were blocked.
  void ScheduleRetransmission(Duration delay);

 private:
  class SocketStream;
  struct Connection;

  enum class PacketKind { kConnect, kAccept, kRefuse, kData, kClose };

  struct Packet {
    PacketKind kind;
    Duration arrival_time;
    std::string data;
  };

  std::shared_ptr<SimulatedSocket> Share();
  void ScheduleOnce(bool SimulatedSocket::*is_scheduled, void (SimulatedSocket::*method)());
  void ScheduleSend();
  void ScheduleNotify();
  void SendOutput();
  void SendPacket(PacketKind kind, std::string data = {});
  bool IsBlocked(const Packet& packet) const;
  void DeliverPackets();
  void ReceivePacket(const Packet& packet);
  void ReceiveConnect(const std::string& port);
  void NotifyHandler();

  SimulatedNetwork* network_ = nullptr;
  SimulatedHost* host_ = nullptr;
  SimulatedSocket* peer_ = nullptr;
  Identity identity_;
  std::weak_ptr<Connection> connection_;
  StreamHandler* handler_ = nullptr;
  bool is_open_ = false;
  bool is_transport_ = false;
  bool is_established_ = false;
  bool has_received_data_ = false;  // Until then, a TLS handshake would be incomplete.
  bool is_reading_paused_ = false;
  bool is_send_scheduled_ = false;
  bool is_notify_scheduled_ = false;
  bool is_delivery_scheduled_ = false;
  std::optional<Status> close_status_;  // Received, and reported after the data before it.
  std::string unfiltered_output_;       // Left by NetworkOptions::filter_output.
  std::string output_;                  // Written, and not yet sent from output_offset_ on.
  size_t output_offset_ = 0;
  std::list<Packet> packets_;  // In flight to the peer.
  size_t unread_bytes_ = 0;    // In `packets_` or in the peer's `received_`.
  std::string received_;       // Arrived and not yet read by the process.
  std::string input_;          // Read and not yet consumed by the handler.
  bool has_unoffered_input_ = false;
};

}  // namespace petal
