#include "simulation/checker/linearizability.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <utility>

#include "base/units.h"

namespace petal {
namespace {

using Block = std::array<uint8_t, kBlockSize>;

uint64_t HashBytes(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// The exception to a session's order that Disk describes. `later` takes effect by `effect_time`.
bool MayOvertake(const BlockOperation& later, const BlockOperation& earlier, Duration effect_time) {
  return later.stripes.GetCount() != 0 && earlier.stripes.GetCount() != 0 &&
         (earlier.may_be_refused_read || earlier.stripes.begin < later.stripes.begin ||
          earlier.stripes.end > later.stripes.end) &&
         effect_time >= earlier.begin_time + 1s;
}

// A possible state of the block: its content, and the pending operations that have taken effect.
struct Configuration {
  std::shared_ptr<const Block> content;
  uint64_t content_hash = 0;
  std::set<size_t> linearized;

  bool operator<(const Configuration& other) const {
    return std::tie(content_hash, linearized) < std::tie(other.content_hash, other.linearized);
  }
};

// Just-in-time linearization: an operation takes effect only when a completion requires it to.
class Search {
 public:
  Search(uint64_t block_index, std::span<const BlockOperation> operations,
         const BlockContents& initial_contents, bool allows_overtaking)
      : block_offset_(block_index * kBlockSize),
        operations_(operations),
        allows_overtaking_(allows_overtaking) {
    for (const auto& [hash, content] : initial_contents)
      configurations_.insert({content, hash, {}});
    if (!initial_contents.empty()) return;
    const auto zeroes = std::make_shared<const Block>();
    configurations_.insert({zeroes, HashBytes(*zeroes), {}});
  }

  void Invoke(size_t index) { pending_.push_back(index); }

  // Returns false if no configuration remains.
  bool Complete(size_t index) {
    std::set<Configuration> visited;
    for (const auto& configuration : std::exchange(configurations_, {})) {
      Explore(configuration, index, visited);
    }
    std::erase(pending_, index);
    return !configurations_.empty();
  }

 private:
  // Adds every configuration that is reachable from `start` and in which `target` is the last
  // operation to have taken effect.
  void Explore(Configuration start, size_t target, std::set<Configuration>& visited) {
    if (!visited.insert(start).second) return;
    if (start.linearized.erase(target) != 0) {
      configurations_.insert(std::move(start));
      return;
    }
    if (operations_[target].is_indeterminate) configurations_.insert(start);
    // Each session's earlier operations that have yet to take effect.
    std::map<uint32_t, std::vector<const BlockOperation*>> earlier_operations;
    for (const size_t index : pending_) {
      const BlockOperation& operation = operations_[index];
      if (start.linearized.contains(index)) continue;
      auto& session_operations = earlier_operations[operation.session_id];
      const bool is_blocked =
          std::ranges::any_of(session_operations, [&](const BlockOperation* earlier) {
            return (operation.observations.empty() || earlier->observations.empty()) &&
                   !(allows_overtaking_ &&
                     MayOvertake(operation, *earlier, operations_[target].end_time));
          });
      session_operations.push_back(&operation);
      if (is_blocked) continue;
      Configuration next = start;
      next.linearized.insert(index);
      if (operation.is_indeterminate) Explore(next, target, visited);
      if (!Apply(operation, next)) continue;
      if (operation.seen_contents != nullptr)
        operation.seen_contents->emplace(next.content_hash, next.content);
      Explore(std::move(next), target, visited);
    }
  }

  // Returns false if `operation` is a read that did not return the configuration's content.
  bool Apply(const BlockOperation& operation, Configuration& configuration) const {
    if (operation.observations.empty()) {
      const auto content = std::make_shared<Block>(*configuration.content);
      FillWritePattern(
          operation.pattern_id, block_offset_ + operation.write_begin,
          {content->data() + operation.write_begin, content->data() + operation.write_end});
      configuration.content = content;
      configuration.content_hash = HashBytes(*content);
    }
    return std::ranges::all_of(operation.observations, [&](const Observation& observation) {
      const uint8_t* bytes = configuration.content->data();
      return observation.hash == HashBytes({bytes + observation.begin, bytes + observation.end});
    });
  }

  const uint64_t block_offset_;
  const std::span<const BlockOperation> operations_;
  const bool allows_overtaking_;
  std::vector<size_t> pending_;  // In the order of invocation.
  std::set<Configuration> configurations_;
};

}  // namespace

Observation Observation::Make(uint64_t offset, ByteSpan data) {
  const auto begin = static_cast<uint32_t>(offset % kBlockSize);
  return {begin, static_cast<uint32_t>(begin + data.size()), HashBytes(data),
          DecodeWritePattern(offset, data)};
}

std::optional<size_t> FindLinearizabilityViolation(uint64_t block_index,
                                                   std::span<const BlockOperation> operations,
                                                   const BlockContents& initial_contents) {
  std::vector<std::tuple<uint64_t, bool, size_t>> events;
  for (size_t index = 0; index < operations.size(); ++index) {
    events.emplace_back(operations[index].begin_tick, false, index);
    events.emplace_back(operations[index].end_tick, true, index);
  }
  std::ranges::sort(events);
  const auto find_violation = [&](bool allows_overtaking) -> std::optional<size_t> {
    Search search(block_index, operations, initial_contents, allows_overtaking);
    for (const auto& [tick, is_completion, index] : events) {
      if (!is_completion) {
        search.Invoke(index);
      } else if (!search.Complete(index)) {
        return index;
      }
    }
    return std::nullopt;
  };
  // The search without overtaking has far fewer orders to try, but its `seen_contents` would lack
  // those of the other orders.
  const bool collects_contents = std::ranges::any_of(
      operations, [](const BlockOperation& operation) { return operation.seen_contents; });
  if (!collects_contents && !find_violation(/*allows_overtaking=*/false)) return std::nullopt;
  return find_violation(/*allows_overtaking=*/true);
}

}  // namespace petal
