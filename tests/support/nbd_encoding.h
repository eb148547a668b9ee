#pragma once

#include <string>

#include "base/bytes.h"
#include "gateway/nbd/nbd_protocol.h"

// The bytes that an NBD client sends.
namespace petal {

template <typename T>
std::string Encode(const T& value) {
  return std::string(AsStringView(GetStructBytes(value)));
}

inline std::string EncodeUint32(uint32_t value) { return Encode(nbd::BigEndian(value)); }
inline std::string EncodeString(const std::string& text) {
  return EncodeUint32(text.size()) + text;
}

inline std::string EncodeOption(nbd::Option option, const std::string& payload = "") {
  return Encode(nbd::OptionHeader{.option = option, .length = payload.size()}) + payload;
}

inline std::string EncodeGo(const std::string& name) {
  return EncodeOption(nbd::Option::kGo, EncodeString(name) + std::string(2, '\0'));
}

inline std::string EncodeRequest(nbd::Command command, uint64_t offset, uint32_t length,
                                 uint16_t flags = 0) {
  return Encode(
      nbd::RequestHeader{.flags = flags, .command = command, .offset = offset, .length = length});
}

inline std::string EncodeWrite(uint64_t offset, const std::string& data) {
  return EncodeRequest(nbd::Command::kWrite, offset, data.size()) + data;
}

}  // namespace petal
