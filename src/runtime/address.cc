#include "runtime/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <charconv>
#include <string_view>

namespace petal {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr size_t kMaxUnixPathBytes = sizeof(sockaddr_un::sun_path) - 1;

Status MakeSyntaxError(const std::string& text) {
  return absl::InvalidArgumentError(
      fmt::format("invalid address '{}': use HOST:PORT or [IPV6]:PORT with a PORT from 1 to 65535, "
                  "or unix:PATH",
                  text));
}

}  // namespace

bool Address::IsLocal() const {
  if (IsUnix() || host == "localhost") return true;
  if (in_addr ipv4{}; inet_pton(AF_INET, host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  in6_addr ipv6{};
  return inet_pton(AF_INET6, host.c_str(), &ipv6) == 1 && IN6_IS_ADDR_LOOPBACK(&ipv6);
}

StatusOr<Address> ParseAddress(const std::string& text) {
  if (text.find('\0') != std::string::npos) return MakeSyntaxError(text);
  Address address;
  if (text.starts_with(kUnixPrefix)) {
    address.unix_path = text.substr(kUnixPrefix.size());
    if (address.unix_path.empty()) return MakeSyntaxError(text);
    if (address.unix_path.size() > kMaxUnixPathBytes) {
      return absl::InvalidArgumentError(
          fmt::format("socket path {} has {} bytes, above the limit of {}: use a shorter path",
                      address.unix_path, address.unix_path.size(), kMaxUnixPathBytes));
    }
    return address;
  }

  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string::npos) return MakeSyntaxError(text);
  address.host = text.substr(0, colon_index);
  if (address.host.starts_with('[') && address.host.ends_with(']')) {
    address.host = address.host.substr(1, address.host.size() - 2);
  } else if (address.host.find(':') != std::string::npos) {
    return MakeSyntaxError(text);
  }
  const char* text_end = text.data() + text.size();
  const auto [port_end, error] =
      std::from_chars(text.data() + colon_index + 1, text_end, address.port);
  if (address.host.empty() || error != std::errc() || port_end != text_end || address.port == 0) {
    return MakeSyntaxError(text);
  }
  return address;
}

}  // namespace petal
