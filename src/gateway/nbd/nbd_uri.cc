#include "gateway/nbd/nbd_uri.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <string_view>

#include "runtime/address.h"

namespace petal {
namespace {

std::string PercentEncodePath(const std::string& path) {
  constexpr std::string_view kUnescapedSymbols = "-._~/";
  std::string encoded;
  for (const char character : path) {
    if (absl::ascii_isalnum(character) || kUnescapedSymbols.find(character) != std::string::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

}  // namespace

StatusOr<std::string> MakeNbdUriTemplate(const std::string& nbd_address, bool uses_tls) {
  PETAL_ASSIGN_OR_RETURN(const Address address, ParseAddress(nbd_address));
  if (uses_tls) {
    if (!address.IsUnix()) return fmt::format("nbds://{}/{{}}", nbd_address);
    return absl::InvalidArgumentError("nbd_tls needs a TCP address: set nbd_address to HOST:PORT");
  }
  if (!address.IsLocal()) {
    return absl::InvalidArgumentError(fmt::format(
        "NBD address {} would expose disks without authentication: use unix:PATH or 127.0.0.1:PORT",
        nbd_address));
  }
  if (!address.IsUnix()) return fmt::format("nbd://{}/{{}}", nbd_address);
  if (!address.unix_path.starts_with('/')) {
    return absl::InvalidArgumentError(
        fmt::format("NBD socket path {} is relative: use an absolute path", address.unix_path));
  }
  return "nbd+unix:///{}?socket=" + PercentEncodePath(address.unix_path);
}

}  // namespace petal
