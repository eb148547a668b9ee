#pragma once

#include <string_view>

namespace petal {

// Whether `first_bytes` of a file are packets with encrypted session keys, followed by one with
// encrypted data (RFC 9580, section 10.3). Such a file has no signature, and libmagic knows only
// some key types.
bool IsEncryptedOpenPgpMessage(std::string_view first_bytes);

}  // namespace petal
