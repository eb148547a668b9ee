#pragma once

#include <functional>
#include <string>
#include <utility>

#include "protocol/channel.h"
#include "simulation/environment/simulated_network.h"

namespace petal {

// Passes each frame of `type` that any host sends from now on to `edit_frame`, with its header.
// That may change it, or append further frames.
inline void EditFrames(
    SimulatedNetwork& network, FrameType type,
    std::function<void(const std::string& host, std::string& frame)> edit_frame) {
  network.GetOptions().filter_output = [type, edit_frame = std::move(edit_frame)](
                                           const std::string& host, std::string& bytes) {
    if (bytes.size() < sizeof(FrameHeader)) return std::string();
    const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
    if (bytes.size() < sizeof(header) + header.body_size) return std::string();
    if (header.type == type) edit_frame(host, bytes);
    return std::exchange(bytes, {});
  };
}

inline ByteSpan GetFrameBody(const std::string& frame) {
  return AsBytes(frame).subspan(sizeof(FrameHeader));
}

}  // namespace petal
