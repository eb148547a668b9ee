#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "fuzz/message_generator.h"
#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "simulation/environment/simulated_process.h"

namespace petal::fuzz {

// A node that completes the handshake like a real one, and then sends generated frames: requests,
// I/O requests, and answers to whatever the real nodes send to it.
class FuzzedPeer {
 public:
  // It listens at `address`, and connects to `peer_addresses`, of which the first is the leader's.
  FuzzedPeer(SimulatedProcess& process, const ClusterOptions& cluster, pb::Role role,
             const std::string& address, std::vector<std::string> peer_addresses,
             MessageGenerator& generator);

  // Sends one frame, or closes one connection.
  void RunStep();

 private:
  // The result is valid until the next call.
  Channel& GetChannel(const std::string& address);
  void SetHandlers(Channel& channel);
  pb::Request DrawRequest();
  void SendIoRequest();
  void SendMalformedFrame(Channel& channel);
  void AnswerRequest(Channel& channel, const pb::Request& request);
  void HandleFrame(Channel& channel, FrameType type, ByteSpan body);
  void ObserveView(const pb::SegmentView& view);

  Node node_;
  const std::vector<std::string> peer_addresses_;
  MessageGenerator& generator_;
  std::map<std::string, std::shared_ptr<Channel>> connected_channels_;
  std::vector<std::shared_ptr<Channel>> accepted_channels_;
  std::deque<pb::SegmentView> views_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace petal::fuzz
