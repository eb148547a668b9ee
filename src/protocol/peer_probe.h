#pragma once

// What gateways, storage servers and the leader share when they compare a storage server with its
// peers, or ask those peers whether they reach it.

#include <memory>
#include <string>

#include "protocol/channel.h"

namespace petal {

inline constexpr size_t kPeerCount = 3;
// A server is late if it takes this many times as long as its peers.
inline constexpr int kLateFactor = 4;
inline constexpr Duration kConnectTimeout = 1s;
// A device test commits one block and reads the others. One operation on an idle slow device takes
// no longer than one on a loaded healthy device.
inline constexpr uint64_t kTestBlockCount = 9;

// Longer than a jumbo frame. A path with an MTU mismatch still carries handshakes and short pings.
inline constexpr size_t kPathTestBytes = 10 * kKiB;

inline pb::Request MakeProbe(const std::string& address, bool is_padded = false) {
  pb::Request request;
  request.mutable_probe()->set_address(address);
  request.mutable_probe()->set_is_padded(is_padded);
  return request;
}

// A direct connection to a server that may be silent.
class ProbeConnection {
 public:
  // Call it before each use. It replaces a connection that has closed, or that has been silent for
  // kConnectTimeout since an earlier use. One that waits for its TLS handshake is kept, so a paused
  // server finds at most one handshake from this object when it resumes.
  void Renew(Node& node, const std::string& address, pb::Role role = pb::ROLE_STORAGE) {
    const Time now = node.loop.GetTime();
    if (channel_ && channel_->IsOpen()) {
      if (channel_->GetLastReceiveTime() > use_time_) use_time_ = now;
      if (channel_->IsHandshaking() || now - use_time_ < kConnectTimeout) return;
    }
    channel_ = Channel::Connect(node, role, address);
    use_time_ = channel_->GetLastReceiveTime();
  }

  // Null before the first call of Renew.
  const std::shared_ptr<Channel>& GetChannel() const { return channel_; }

 private:
  std::shared_ptr<Channel> channel_;
  // Of the first use that no received byte has followed.
  Time use_time_;
};

}  // namespace petal
