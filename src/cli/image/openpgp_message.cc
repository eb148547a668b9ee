#include "cli/image/openpgp_message.h"

#include <cstdint>

#include "cli/image/container_file.h"

namespace petal {
namespace {

enum PacketTag : uint8_t {
  kPublicKeySessionKey = 1,
  kSymmetricSessionKey = 3,
  kUnprotectedData = 9,
  kProtectedData = 18,
  kAuthenticatedData = 20,
};

struct PacketHeader {
  uint8_t tag = 0;
  size_t size = 0;
  // Meaningless for the data packet, whose length can be partial or indeterminate.
  uint64_t body_length = 0;
};

// A header and the version byte of the body.
constexpr size_t kMinPacketPrefixSize = 7;

PacketHeader ParsePacketHeader(std::string_view bytes) {
  const auto get_integer = [&](size_t offset, size_t width) {
    return DecodeInteger(bytes.substr(offset, width), std::endian::big);
  };
  const uint64_t first_byte = get_integer(0, 1);
  if ((first_byte & 0x80) == 0) return {};
  if ((first_byte & 0x40) == 0) {
    const size_t width = (size_t{1} << (first_byte & 3)) % 8;
    return {static_cast<uint8_t>(first_byte >> 2 & 15), 1 + width, get_integer(1, width)};
  }
  const auto tag = static_cast<uint8_t>(first_byte & 63);
  const uint64_t length = get_integer(1, 1);
  if (length < 192) return {tag, 2, length};
  if (length < 224) return {tag, 3, get_integer(1, 2) - (192 << 8) + 192};
  return {tag, 6, get_integer(2, 4)};
}

}  // namespace

bool IsEncryptedOpenPgpMessage(std::string_view first_bytes) {
  for (uint64_t offset = 0; offset + kMinPacketPrefixSize <= first_bytes.size();) {
    const PacketHeader header = ParsePacketHeader(first_bytes.substr(offset));
    if (header.tag != kPublicKeySessionKey && header.tag != kSymmetricSessionKey) {
      return offset != 0 && (header.tag == kUnprotectedData || header.tag == kProtectedData ||
                             header.tag == kAuthenticatedData);
    }
    const char version = first_bytes[offset + header.size];
    if (version < 3 || version > 6) return false;
    offset += header.size + header.body_length;
  }
  return false;
}

}  // namespace petal
