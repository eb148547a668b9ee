#pragma once

#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/tls/record_cipher.h"
#include "runtime/tls/tls_context.h"

namespace petal {

enum class TlsSide { kClient, kServer };

// One mutually authenticated TLS 1.3 handshake, by OpenSSL. It neither reads nor writes a record
// under the traffic secrets, except for an alert when it fails.
class TlsHandshake {
 public:
  struct Result {
    Identity peer;
    TrafficSecret send_secret{};
    TrafficSecret receive_secret{};
    // The most content that the peer accepts in a record.
    size_t max_content_bytes = RecordCipher::kMaxContentBytes;
  };

  // Writes its messages to `transport`; a client's first one at once, unless `transport` is still
  // connecting.
  TlsHandshake(const TlsContext& context, TlsSide side, Stream& transport);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // For a client, once `transport` has connected. A refused connection then costs no key
  // generation.
  void SendClientHello();

  // Removes what it reads from the start of `input`. Returns null if it needs more, and
  // Unauthenticated if either end rejects the handshake.
  StatusOr<const Result*> Continue(ByteSpan& input);
  // Does the work of the next Continue, whose input must start with `input`, on any thread.
  void Precompute(ByteSpan input) { precomputed_ = RunStep(input); }

  // Returns the status for a peer's alert with the code `description`, after the handshake.
  static Status DescribeAlert(int description);

  // The key log callback of every context.
  static void StoreSecret(const SSL* session, const char* line);

 private:
  struct StepResult {
    size_t read_bytes = 0;
    StatusOr<const Result*> result;
  };

  StepResult RunStep(ByteSpan input);
  StatusOr<const Result*> ProcessInput();
  static const BIO_METHOD* GetBioMethod();
  Status GetError() const;

  Stream& transport_;
  OpenSslPointer<SSL> session_;
  std::optional<StepResult> precomputed_;
  // What OpenSSL has written since the last Continue.
  std::string output_;
  // During RunStep, the bytes that OpenSSL has not yet read.
  ByteSpan input_;
  int secret_count_ = 0;
  Result result_;
};

}  // namespace petal
