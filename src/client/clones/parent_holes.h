#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "client/clones/clone_reader.h"

namespace petal {

// Finds the long holes of a clone's parent in the background, for as long as it exists.
class ParentHoles {
 public:
  ParentHoles() = default;
  ParentHoles(const ParentHoles&) = delete;
  ParentHoles& operator=(const ParentHoles&) = delete;
  ~ParentHoles() { state_->is_cancelled = true; }

  // Call it once for a segment.
  void StartQuery(CloneReader& reader, uint32_t segment, BlockRange blocks) {
    QueryPrefix(reader, state_, segment, reader.ClipToParent(segment, blocks));
  }

  // Returns those that are known so far, ascending.
  std::span<const BlockRange> GetHoles(uint32_t segment) const { return state_->holes[segment]; }

 private:
  struct State : ReadCancellation {
    std::map<uint32_t, std::vector<BlockRange>> holes;
  };

  static void QueryPrefix(CloneReader& reader, const std::shared_ptr<State>& state,
                          uint32_t segment, BlockRange blocks);

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace petal
