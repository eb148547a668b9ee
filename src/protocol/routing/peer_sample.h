#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace petal {

inline constexpr size_t kPeerSampleSize = 8;

// Returns at most kPeerSampleSize of `peers`. Half have the latest `get_answer_time`, because a
// partition may have cut most of the others, and the rest are random.
template <typename Peer, typename Projection>
std::vector<Peer> SelectPeerSample(EventLoop& loop, std::vector<Peer> peers,
                                   Projection get_answer_time) {
  std::ranges::stable_sort(peers, std::greater(), get_answer_time);
  const size_t sample_size = std::min(peers.size(), kPeerSampleSize);
  for (size_t index = kPeerSampleSize / 2; index < sample_size; ++index) {
    std::swap(peers[index], peers[index + loop.GetRandom() % (peers.size() - index)]);
  }
  peers.resize(sample_size);
  return peers;
}

}  // namespace petal
