#pragma once

#include <functional>
#include <map>

#include "blockstore/log/intent_frame.h"

namespace petal {

// Passes the blocks that one drive makes durable on to `on_durable`. Once all sectors of a frame of
// the intent log are among them, it also passes on the blocks that the frame holds.
class FrameObserver {
 public:
  explicit FrameObserver(std::function<void(ByteSpan)> on_durable)
      : on_durable_(std::move(on_durable)) {}

  void operator()(ByteSpan block);

 private:
  std::function<void(ByteSpan)> on_durable_;
  uint64_t batch_number_ = 0;
  // Of that batch, by sector index.
  std::map<uint16_t, blockstore::ByteVector> payloads_;
};

}  // namespace petal
