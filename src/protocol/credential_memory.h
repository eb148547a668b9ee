#pragma once

#include <vector>

#include "base/units.h"
#include "runtime/identity.h"

namespace petal {

class Channel;

// Bounds the memory that the accepted channels of one credential hold together. Beyond the limit it
// closes the largest ones, because pausing them could deadlock relays and tunnels. The very largest
// has only its own limits, so a peer whose channels are closed still makes progress.
class CredentialMemory {
 public:
  explicit CredentialMemory(const Identity& credential);

  void AddChannel(Channel& channel) { channels_.push_back(&channel); }
  void RemoveChannel(Channel& channel) { std::erase(channels_, &channel); }

  // A channel may hold `byte_count` more than before. It may close any channel, but runs no
  // handler.
  void RecordGrowth(size_t byte_count) {
    unchecked_bytes_ += byte_count;
    if (unchecked_bytes_ >= kMaxUncheckedBytes) EnforceLimit();
  }

 private:
  static constexpr size_t kMaxUncheckedBytes = 2 * kMiB;

  void EnforceLimit();

  const size_t max_bytes_;
  std::vector<Channel*> channels_;
  size_t unchecked_bytes_ = 0;
};

}  // namespace petal
