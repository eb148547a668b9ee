#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/status.h"
#include "runtime/identity.h"

namespace petal {

class Channel;

// The revoked credentials that one node knows of. The list only grows.
class RevocationList {
 public:
  // Refuses the watched channels that depend on one of `serials`. Runs no handler.
  template <typename Serials>
  void Add(const Serials& serials) {
    const size_t old_size = serials_.size();
    serials_.insert(serials.begin(), serials.end());
    if (serials_.size() != old_size) RefuseRevokedChannels();
  }

  // Fails with Unauthenticated if `credential` is revoked.
  Status Check(const Identity& credential) const;

  const std::set<uint64_t>& GetSerials() const { return serials_; }

  void Watch(std::weak_ptr<Channel> channel);

 private:
  void RefuseRevokedChannels();

  std::set<uint64_t> serials_;
  std::vector<std::weak_ptr<Channel>> channels_;
  // Destroyed channels are removed when `channels_` reaches this size.
  size_t prune_size_ = 0;
};

}  // namespace petal
