#pragma once

#include <sys/socket.h>

#include <memory>
#include <vector>

#include "runtime/address.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// An address in the form that bind(2) and connect(2) take.
struct SocketAddress {
  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t length = 0;
};

// On success, holds at least one address, in order of preference.
using ResolveResult = StatusOr<std::vector<SocketAddress>>;

// Blocks while it resolves a host name.
ResolveResult ResolveAddress(const Address& address);

// Resolves an address without blocking the loop. Concurrent lookups of one host name and port share
// a thread. Destruction cancels the callback and does not wait for the thread.
class AsyncLookup {
 public:
  using ResultCallback = absl::AnyInvocable<void(ResolveResult)>;

  // `on_result` runs from the loop, and may destroy the lookup.
  AsyncLookup(UringLoop& loop, const StatusOr<Address>& address, ResultCallback on_result);
  AsyncLookup(const AsyncLookup&) = delete;
  AsyncLookup& operator=(const AsyncLookup&) = delete;
  ~AsyncLookup();

 private:
  struct Registry;
  static Registry& GetRegistry();
  static void ResolveAndPost(const Address& address);

  UringLoop& loop_;
  // Shared with posted results, and emptied on destruction.
  std::shared_ptr<ResultCallback> on_result_;
  std::pair<std::string, uint16_t> registry_key_;
};

}  // namespace petal
