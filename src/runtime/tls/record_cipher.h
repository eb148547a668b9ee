#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/units.h"
#include "runtime/stream_state.h"
#include "runtime/tls/aes_gcm.h"

namespace petal {

enum class RecordType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// Protects the records of one direction of a TLS 1.3 connection after its handshake, with
// TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2 to 5.4, 7.2 and 7.3).
class RecordCipher {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kMaxContentBytes = 16 * kKiB;
  // The header, the content's type and the tag.
  static constexpr size_t kOverheadBytes = kHeaderBytes + 1 + sizeof(AesGcm::Tag);

  struct Content {
    RecordType type;
    ByteSpan data;
  };

  explicit RecordCipher(const TrafficSecret& secret, uint64_t sequence = 0);
  ~RecordCipher();

  // Returns the size of the record that starts with `header`, or nothing if it is not a valid one.
  static std::optional<size_t> ParseRecordSize(ByteSpan header);

  // `record` has the size of its content plus kOverheadBytes, and the content at kHeaderBytes.
  void Encrypt(RecordType type, MutableByteSpan record);

  // `record` has the size that ParseRecordSize returned, and `output` at least that size. Returns
  // a prefix of `output`, or nothing if the record is damaged or is not the next one.
  std::optional<Content> Decrypt(ByteSpan record, MutableByteSpan output);

  // Continues with the next traffic secret.
  void UpdateKey();

  CipherState GetState() const { return {secret_, sequence_}; }

 private:
  void DeriveKey();
  AesGcm::Nonce TakeNonce();

  TrafficSecret secret_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t sequence_ = 0;
};

}  // namespace petal
