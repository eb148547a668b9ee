#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "protocol/identifiers.h"
#include "simulation/checker/write_pattern.h"

namespace petal {

// Bytes [begin, end) of one block, as a read returned them.
struct Observation {
  uint32_t begin = 0;
  uint32_t end = 0;
  uint64_t hash = 0;
  std::vector<RequestId> write_ids;  // See DecodeWritePattern.

  // `data` was read at disk offset `offset`, and lies within one block.
  static Observation Make(uint64_t offset, ByteSpan data);
  friend bool operator==(const Observation&, const Observation&) = default;
};

// The contents that a block may have, by their hash.
using BlockContents = std::map<uint64_t, std::shared_ptr<const std::array<uint8_t, kBlockSize>>>;

// One request's access to one block. Ticks order all invocations and completions of a history.
struct BlockOperation {
  RequestId request_id = 0;
  // Operations of one session take effect in the order of their invocations, unless both are reads.
  uint32_t session_id = 0;
  uint64_t begin_tick = 0;
  uint64_t end_tick = 0;
  // A read has observations. A write has none, and stores the pattern `pattern_id` in bytes
  // [write_begin, write_end).
  std::vector<Observation> observations;
  RequestId pattern_id = 0;
  uint32_t write_begin = 0;
  uint32_t write_end = 0;
  // The write took effect before `end_tick`, or never does.
  bool is_indeterminate = false;
  // The stripes of its request. Empty unless a gateway reordered requests while it was pending.
  BlockRange stripes;
  // It is a read, and some read was refused by every current replica, or lost the parent that it
  // waited for, while it was pending.
  bool may_be_refused_read = false;
  Duration begin_time{};
  Duration end_time{};
  // Unless it is null, it receives every content that this read may have seen.
  BlockContents* seen_contents = nullptr;
};

// Checks that `operations` are linearizable on a block that starts with one of `initial_contents`,
// or as zeros if there is none. Otherwise returns the index of the first operation to complete that
// no order explains. A torn block matches no order.
std::optional<size_t> FindLinearizabilityViolation(uint64_t block_index,
                                                   std::span<const BlockOperation> operations,
                                                   const BlockContents& initial_contents = {});

}  // namespace petal
