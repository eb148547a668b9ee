#include "storage/repair/salvage_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "blockstore/index/layer_groups.h"
#include "protocol/salvage_failure.h"

namespace petal {
namespace {

// A checksum, or one of these. All kLost records count as one content.
using ContentId = uint64_t;
constexpr ContentId kWhiteoutId = uint64_t{1} << 32;
constexpr ContentId kLostId = kWhiteoutId + 1;

// Returns nothing for a tombstone.
std::optional<ContentId> GetContentId(const BlockRecord& record) {
  if (record.kind == RecordKind::kZero) return std::nullopt;
  if (record.kind == RecordKind::kWhiteout) return kWhiteoutId;
  return record.kind == RecordKind::kLost ? kLostId : record.checksum;
}

// What one replica knows of one block. Each layer stands for its group, of which it is the first.
struct BlockState {
  // The checksum of each record; nothing for a tombstone.
  std::map<Layer, std::optional<ContentId>> records;
  // The last logged write or repair of each layer, and the last change that may be a salvage.
  std::map<Layer, Version> writes;
  Version salvage;
};

// The states of all replicas, by the first of the consecutive blocks that share them.
using StateMap = std::map<uint64_t, std::vector<BlockState>>;

// One block of one replica, as one live layer sees it.
struct Content {
  // Of the visible record, unless the block reads as zeros.
  std::optional<ContentId> checksum;
  Layer record_layer = 0;
  // It has every write up to `min_version`, and none above `max_version`.
  Version min_version;
  Version max_version;
};

StateMap SplitBlocks(std::span<const RecordBatch> replicas, BlockRange blocks) {
  StateMap states;
  const auto split = [&](BlockRange range) {
    for (const uint64_t block : {range.begin, range.end}) {
      if (block >= blocks.begin && block < blocks.end) states.try_emplace(block, replicas.size());
    }
  };
  split(blocks);
  for (const RecordBatch& replica : replicas) {
    for (const BlockRecord& record : replica.records.records) {
      split({record.block, record.block + 1});
    }
    for (const ZeroRun& run : replica.zero_runs) split(run.blocks);
    for (const Change& change : replica.changes) split(change.blocks);
    if (const std::optional<Gap>& gap = replica.progress.gap) {
      split({0, gap->delta_cursor});
      split({0, gap->copy_cursor});
    }
  }
  return states;
}

void AddReplica(const RecordBatch& replica, size_t index, const LayerSet& live_layers,
                StateMap& states) {
  const auto update = [&](BlockRange range, Layer layer, auto function) {
    const Layer group = GetLayerGroup(live_layers, layer).begin;
    for (auto entry = states.lower_bound(range.begin);
         entry != states.end() && entry->first < range.end; ++entry) {
      function(entry->second[index], group);
    }
  };
  for (const ZeroRun& run : replica.zero_runs) {
    update(run.blocks, run.layer,
           [](BlockState& state, Layer group) { state.records[group] = std::nullopt; });
  }
  for (const BlockRecord& record : replica.records.records) {
    update({record.block, record.block + 1}, record.layer,
           [&](BlockState& state, Layer group) { state.records[group] = GetContentId(record); });
  }
  for (const Change& change : replica.changes) {
    update(change.blocks, change.layer, [&](BlockState& state, Layer group) {
      Version& last = change.layer == kSalvageLayer ? state.salvage : state.writes[group];
      last = std::max(last, change.version);
    });
  }
}

// Returns whether the block is a hole because its first write came after all that the replica has.
bool PrecedesFirstWrite(const ReplicaProgress& progress, const BlockState& state, uint64_t block) {
  const Gap gap = progress.gap.value_or(Gap());
  return state.records.empty() && state.writes.empty() && state.salvage == Version() &&
         GetSyncedVersion(progress, block).sequence == 0 &&
         (progress.horizon == Version() || gap.StartedEmpty());
}

// Layers only grow, so a write leaves no earlier one missing in its layer or above.
Content GetContent(const ReplicaProgress& progress, const BlockState& state, uint64_t block,
                   Layer layer) {
  if (PrecedesFirstWrite(progress, state, block)) return {};
  Content content{.min_version = GetSyncedVersion(progress, block), .max_version = state.salvage};
  for (const auto& [write_layer, version] : state.writes) {
    if (write_layer > layer) break;
    content.min_version =
        std::max(content.min_version, version > progress.run_start ? progress.last : version);
  }
  if (const auto above = state.records.upper_bound(layer); above != state.records.begin()) {
    std::tie(content.record_layer, content.checksum) = *std::prev(above);
    const Gap gap = progress.gap.value_or(Gap());
    if (gap.StartedEmpty()) content.min_version = progress.last;
    content.max_version = std::max({content.max_version, progress.horizon,
                                    block >= gap.copy_cursor ? progress.run_start : Version()});
  }
  content.max_version = std::max(content.max_version, content.min_version);
  return content;
}

// Returns nothing if a replica with another content may be newer, and neither of them is given up.
std::optional<size_t> FindNewest(std::span<const Content> contents,
                                 const std::set<size_t>& given_up_indexes) {
  const auto newest = std::ranges::max_element(contents, {}, [](const Content& content) {
    return std::pair(content.min_version, content.max_version);
  });
  const size_t newest_index = newest - contents.begin();
  std::optional<size_t> omitted_index;
  for (size_t index = 0; index < contents.size(); ++index) {
    const Content& other = contents[index];
    if (other.max_version > newest->min_version && other.checksum != newest->checksum) {
      // Of two that are given up, the one that can have the later write stays.
      const bool is_omitted =
          given_up_indexes.contains(index) &&
          (!given_up_indexes.contains(newest_index) || other.max_version <= newest->max_version);
      omitted_index = is_omitted ? index : omitted_index.value_or(newest_index);
    }
  }
  if (!omitted_index) return newest_index;
  if (!given_up_indexes.contains(*omitted_index)) return std::nullopt;
  // With the lowest versions, it is older than every other content.
  std::vector<Content> remaining(contents.begin(), contents.end());
  remaining[*omitted_index].min_version = remaining[*omitted_index].max_version = Version();
  return FindNewest(remaining, given_up_indexes);
}

// Returns the steps for `blocks`, which share `states`; nothing if the newest version is unknown.
std::optional<std::vector<SalvageStep>> PlanBlocks(std::span<const RecordBatch> replicas,
                                                   std::span<const BlockState> states,
                                                   BlockRange blocks,
                                                   const std::set<size_t>& given_up_indexes) {
  std::set<Layer> layers = {0};
  for (const BlockState& state : states) {
    for (const auto& record : state.records) layers.insert(record.first);
    for (const auto& write : state.writes) layers.insert(write.first);
  }
  std::vector<SalvageStep> steps;
  bool is_outdated = false;
  size_t last_source = 0;
  // From this layer up, the blocks are zeros, and the first replica has data in it.
  std::optional<Layer> trimmed_layer;
  std::vector<Content> contents(replicas.size());
  for (const Layer layer : layers) {
    for (size_t index = 0; index < replicas.size(); ++index) {
      contents[index] = GetContent(replicas[index].progress, states[index], blocks.begin, layer);
    }
    const std::optional<size_t> source = FindNewest(contents, given_up_indexes);
    if (!source) return std::nullopt;
    const Content& newest = contents[*source];
    is_outdated = is_outdated || contents.front().checksum != newest.checksum;
    // A later step stores the whiteouts of another replica.
    if (newest.checksum &&
        (newest.checksum != kWhiteoutId || contents.front().checksum == kWhiteoutId)) {
      trimmed_layer.reset();
    } else if (!trimmed_layer && contents.front().checksum) {
      trimmed_layer = layer;
    }
    if (!steps.empty()) {
      if (contents[last_source].checksum == newest.checksum) continue;
      if (newest.checksum && newest.record_layer != layer) return std::nullopt;
      steps.back().part.layers.end = layer;
    }
    steps.push_back({source, {blocks, {.begin = layer}}});
    last_source = *source;
  }
  if (!is_outdated) steps.clear();
  if (!steps.empty() && steps.front().source == 0) steps.erase(steps.begin());
  if (trimmed_layer) steps.push_back({std::nullopt, {blocks, {.begin = *trimmed_layer}}});
  return steps;
}

}  // namespace

StatusOr<std::vector<SalvageStep>> PlanSalvageSteps(std::span<const RecordBatch> replicas,
                                                    const LayerSet& live_layers, BlockRange blocks,
                                                    const std::set<size_t>& given_up_indexes) {
  StateMap states = SplitBlocks(replicas, blocks);
  for (size_t index = 0; index < replicas.size(); ++index) {
    AddReplica(replicas[index], index, live_layers, states);
  }
  std::vector<SalvageStep> steps;
  for (auto entry = states.begin(); entry != states.end(); ++entry) {
    const auto next = std::next(entry);
    const BlockRange range{entry->first, next == states.end() ? blocks.end : next->first};
    const auto block_steps = PlanBlocks(replicas, entry->second, range, given_up_indexes);
    if (!block_steps) {
      return absl::FailedPreconditionError(
          fmt::format("they differ in its block {}, and {}", range.begin, kAmbiguousSalvageText));
    }
    steps.insert(steps.end(), block_steps->begin(), block_steps->end());
  }
  return steps;
}

}  // namespace petal
