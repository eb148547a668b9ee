#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <vector>

namespace petal {

// A few addresses of storage servers. A gateway thread without a leader session asks them for a
// tunnel to the leader. The threads of a gateway share it.
class ServerAddressCache {
 public:
  using Addresses = std::vector<std::string>;

  // `on_changed` may save the addresses for the gateway's next process. It runs under the lock.
  explicit ServerAddressCache(Addresses addresses = {},
                              std::function<void(const Addresses&)> on_changed = nullptr)
      : addresses_(std::move(addresses)), on_changed_(std::move(on_changed)) {}

  void SetAddresses(Addresses addresses);
  Addresses ListAddresses() const;

 private:
  mutable std::mutex mutex_;
  Addresses addresses_;
  const std::function<void(const Addresses&)> on_changed_;
};

}  // namespace petal
