#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "runtime/identity.h"

namespace petal {

using TrafficSecret = std::array<uint8_t, 32>;

// One direction of a TLS session.
struct CipherState {
  TrafficSecret secret{};
  // Of the next record.
  uint64_t sequence = 0;
};

// What another process needs, besides the socket, to continue a stream.
struct StreamState {
  struct Tls {
    Identity peer;
    CipherState sender;
    CipherState receiver;
    uint64_t remaining_key_bytes = 0;
    uint64_t max_content_bytes = 0;
    bool has_close_notify = false;
    // Plaintext that is not yet consumed, and not yet encrypted.
    std::string input;
    std::string output;
  };

  // The bytes that the handler is offered first.
  std::string& GetHandlerInput() { return tls ? tls->input : input; }

  // The saved stream still owns this descriptor. Restoring ignores it.
  int socket = -1;
  // Received from the socket but not consumed, and queued but not sent.
  std::string input;
  std::string output;
  std::optional<Tls> tls;
};

}  // namespace petal
