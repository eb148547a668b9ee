#include "runtime/uring/resolver.h"

#include <fmt/format.h>
#include <netdb.h>
#include <sys/un.h>

#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <thread>

namespace petal {
namespace {

ResolveResult Resolve(const Address& address, int getaddrinfo_flags) {
  std::vector<SocketAddress> result;
  if (address.IsUnix()) {
    sockaddr_un unix_address{.sun_family = AF_UNIX};
    address.unix_path.copy(unix_address.sun_path, sizeof(unix_address.sun_path) - 1);
    result.push_back({.length = sizeof(unix_address)});
    std::memcpy(&result.back().storage, &unix_address, sizeof(unix_address));
    return result;
  }

  const addrinfo hints{.ai_flags = getaddrinfo_flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const std::string port = std::to_string(address.port);
  if (const int error = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &entries)) {
    return absl::UnavailableError(
        fmt::format("cannot resolve host '{}' ({}): correct the name or use an IP address",
                    address.host, gai_strerror(error)));
  }
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    result.push_back({.length = entry->ai_addrlen});
    std::memcpy(&result.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return result;
}

Callback BindResult(std::shared_ptr<AsyncLookup::ResultCallback> on_result, ResolveResult result) {
  return [on_result = std::move(on_result), result = std::move(result)]() mutable {
    if (*on_result) std::exchange(*on_result, nullptr)(std::move(result));
  };
}

}  // namespace

ResolveResult ResolveAddress(const Address& address) { return Resolve(address, 0); }

// The lookups that wait for each running thread.
struct AsyncLookup::Registry {
  std::mutex mutex;
  std::map<std::pair<std::string, uint16_t>, std::set<AsyncLookup*>> lookups;
};

AsyncLookup::Registry& AsyncLookup::GetRegistry() {
  static auto* const registry = new Registry();  // Threads may outlive static destructors.
  return *registry;
}

AsyncLookup::AsyncLookup(UringLoop& loop, const StatusOr<Address>& address,
                         ResultCallback on_result)
    : loop_(loop), on_result_(std::make_shared<ResultCallback>(std::move(on_result))) {
  ResolveResult result = address.ok() ? Resolve(*address, AI_NUMERICHOST) : address.status();
  if (result.ok() || !address.ok()) {
    loop_.StartTimer(Duration::zero(), BindResult(on_result_, std::move(result)));
    return;
  }
  registry_key_ = {address->host, address->port};
  const std::lock_guard lock(GetRegistry().mutex);
  const auto [entry, is_new] = GetRegistry().lookups.try_emplace(registry_key_);
  entry->second.insert(this);
  if (is_new) std::thread(ResolveAndPost, *address).detach();
}

AsyncLookup::~AsyncLookup() {
  *on_result_ = nullptr;
  const std::lock_guard lock(GetRegistry().mutex);
  const auto entry = GetRegistry().lookups.find(registry_key_);
  if (entry != GetRegistry().lookups.end()) entry->second.erase(this);
}

void AsyncLookup::ResolveAndPost(const Address& address) {
  const ResolveResult result = ResolveAddress(address);
  const std::lock_guard lock(GetRegistry().mutex);
  const auto entry = GetRegistry().lookups.extract({address.host, address.port});
  for (AsyncLookup* lookup : entry.mapped()) {
    lookup->loop_.PostFromAnyThread(BindResult(lookup->on_result_, result));
  }
}

}  // namespace petal
