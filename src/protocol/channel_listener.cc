#include "protocol/channel_listener.h"

#include "protocol/credential_memory.h"

namespace petal {

Status ChannelListener::Listen(const std::string& address) {
  PETAL_ASSIGN_OR_RETURN(listener_,
                         node_.network.Listen(address, [this](std::unique_ptr<Stream> stream) {
                           AcceptStream(std::move(stream));
                         }));
  return absl::OkStatus();
}

void ChannelListener::Disconnect(Channel& channel) {
  channel.Close();
  EndHandshake(channel);
  if (const auto counted = counted_channels_.extract(&channel)) {
    if (--counted.mapped()->second == 0) channel_counts_.erase(counted.mapped());
  }
  if (const auto key = channel_keys_.extract(&channel)) channels_.erase(key.mapped());
}

void ChannelListener::NotifyNodes(const pb::Request& request) {
  for (const auto& [key, channel] : channels_) {
    const pb::Hello& peer = channel->GetPeer();
    const bool is_node = peer.role() == pb::ROLE_STORAGE || peer.role() == pb::ROLE_GATEWAY;
    if (channel->IsEstablished() && is_node && peer.relay_target().empty())
      channel->Notify(request);
  }
}

std::vector<std::shared_ptr<Channel>> ChannelListener::ListChannels(pb::Role role) const {
  std::vector<std::shared_ptr<Channel>> channels;
  for (const auto& [key, channel] : channels_) {
    const pb::Hello& peer = channel->GetPeer();
    if (channel->IsEstablished() && peer.role() == role && peer.relay_target().empty())
      channels.push_back(channel);
  }
  return channels;
}

void ChannelListener::AcceptStream(std::unique_ptr<Stream> stream) {
  const std::string host = stream->GetPeerHost();
  auto channel = Channel::Accept(node_, std::move(stream));
  channel->SetHandlers({.on_hello = [this](Channel& self) { return HandleHello(self); },
                        .on_closed = [this](Channel& self, const Status&) { Disconnect(self); }});
  handshake_handles_[channel.get()] = handshakes_.Push(host, channel.get());
  channel_keys_[channel.get()] = next_key_;
  channels_[next_key_++] = std::move(channel);
  if (handshakes_.GetSize() > kMaxHandshakeCount) {
    Disconnect(*handshakes_.Get(handshakes_.SelectForEviction()));
  }
}

void ChannelListener::EndHandshake(const Channel& channel) {
  if (const auto handle = handshake_handles_.extract(&channel)) handshakes_.Remove(handle.mapped());
}

Status ChannelListener::HandleHello(Channel& channel) {
  if (counted_channels_.size() >= kMaxChannelCount) {
    return absl::UnavailableError("the server has too many connections");
  }
  const auto count =
      channel_counts_.try_emplace({channel.GetPeer().role(), channel.GetPeer().name()}).first;
  if (count->second >= kMaxChannelCountPerPeer) {
    return absl::UnavailableError("this node has too many connections to the server");
  }
  EndHandshake(channel);
  ++count->second;
  counted_channels_[&channel] = count;
  std::shared_ptr<CredentialMemory>& memory = credential_memories_[channel.GetPeerSerial()];
  if (!memory) memory = std::make_shared<CredentialMemory>(channel.GetPeerCredential());
  channel.ChargeTo(memory);
  const std::string& relay_target = channel.GetPeer().relay_target();
  if (!relay_target.empty()) {
    if (!may_relay_(relay_target)) return absl::UnavailableError("relay: unknown target address");
    return channel.StartRelay();
  }
  PETAL_ASSIGN_OR_RETURN(Channel::Handlers handlers, on_accept_(channel));
  handlers.on_closed = [this, on_closed = std::move(handlers.on_closed)](Channel& self,
                                                                         const Status& status) {
    if (on_closed) on_closed(self, status);
    Disconnect(self);
  };
  channel.SetHandlers(std::move(handlers));
  return absl::OkStatus();
}

}  // namespace petal
