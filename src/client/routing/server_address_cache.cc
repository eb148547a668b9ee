#include "client/routing/server_address_cache.h"

namespace petal {

void ServerAddressCache::SetAddresses(Addresses addresses) {
  const std::lock_guard lock(mutex_);
  if (addresses == addresses_) return;
  addresses_ = std::move(addresses);
  if (on_changed_) on_changed_(addresses_);
}

ServerAddressCache::Addresses ServerAddressCache::ListAddresses() const {
  const std::lock_guard lock(mutex_);
  return addresses_;
}

}  // namespace petal
