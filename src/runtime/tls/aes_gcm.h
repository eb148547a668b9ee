#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace petal {

// AES-128-GCM with one key. No nonce may be used twice for encryption.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  // Uses the fastest library for this processor: OpenSSL 3.0 lacks the vector AES instructions.
  static std::unique_ptr<AesGcm> Create(const Key& key);
  static std::unique_ptr<AesGcm> CreateWithOpenSsl(const Key& key);

  virtual ~AesGcm() = default;

  // Encrypts `data` in place.
  virtual Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, MutableByteSpan data) = 0;

  // Writes ciphertext.size() bytes to `output`. They must not be used unless it returns true.
  [[nodiscard]] virtual bool Decrypt(const Nonce& nonce, ByteSpan associated_data,
                                     ByteSpan ciphertext, Tag tag, uint8_t* output) = 0;
};

}  // namespace petal
