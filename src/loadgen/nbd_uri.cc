#include "loadgen/nbd_uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <regex>

namespace petal::bench {
namespace {

std::string DecodePercentEscapes(const std::string& text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '%' && i + 2 < text.size() && absl::ascii_isxdigit(text[i + 1]) &&
        absl::ascii_isxdigit(text[i + 2])) {
      decoded += absl::HexStringToBytes(text.substr(i + 1, 2));
      i += 2;
    } else {
      decoded += text[i];
    }
  }
  return decoded;
}

}  // namespace

StatusOr<NbdUri> ParseNbdUri(const std::string& text) {
  constexpr size_t kMaxLength = 4096;
  static const std::regex tcp_pattern(R"(nbd://([^/:?\[]+|\[[^\]]+\])(:\d+)?(?:/([^?]*))?)");
  static const std::regex unix_pattern(R"(nbd\+unix://(?:/([^?]*))?\?socket=([^&]+))");
  std::smatch match;
  if (text.size() <= kMaxLength && std::regex_match(text, match, tcp_pattern)) {
    return NbdUri{match.str(1) + (match[2].matched ? match.str(2) : ":10809"),
                  DecodePercentEscapes(match[3])};
  }
  if (text.size() <= kMaxLength && std::regex_match(text, match, unix_pattern)) {
    return NbdUri{"unix:" + DecodePercentEscapes(match[2]), DecodePercentEscapes(match[1])};
  }
  return absl::InvalidArgumentError(fmt::format(
      "invalid NBD URI '{}'; use nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH", text));
}

}  // namespace petal::bench
