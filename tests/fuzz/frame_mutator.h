#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace petal::fuzz {

// Changes, drops and repeats selected frames of real nodes. A frame is selected by its kind (the
// frame type, and the action, result or operation in it) and its index among the frames of that
// kind, so that a rare kind is changed as often as a heartbeat.
class FrameMutator {
 public:
  using FrameCounts = std::map<std::string, size_t>;

  // The bytes of input that describe one mutation.
  static constexpr size_t kMutationSize = 16;

  // `expected_counts` are those of the same run without mutations.
  FrameMutator(ByteSpan input, const FrameCounts& expected_counts);

  // Removes the complete frames from `bytes`, and returns them, changed if `may_mutate`.
  std::string FilterFrames(std::string& bytes, bool may_mutate);

  // Of the frames with `may_mutate`.
  const FrameCounts& GetFrameCounts() const { return frame_counts_; }

 private:
  struct Mutation {
    std::string kind;
    size_t begin_index;
    size_t end_index;
    // Decides what changes.
    ByteSpan input;
  };

  std::string MutateFrame(const std::string& frame);

  std::vector<Mutation> mutations_;
  FrameCounts frame_counts_;
};

}  // namespace petal::fuzz
