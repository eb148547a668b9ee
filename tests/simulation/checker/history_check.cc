// The part of History that checks block contents.

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "protocol/geometry.h"
#include "simulation/checker/history.h"

namespace petal {

Status History::Check() const {
  OperationMap operations = ListBlockOperations();
  AddParentReads(operations);
  std::map<BlockKey, BlockContents> snapshot_contents;
  for (const auto& entry : snapshots_) {
    PETAL_RETURN_IF_ERROR(AddSnapshotReads(entry.first, operations, snapshot_contents));
  }
  AlignGroupCuts(operations);
  // The check of a parent yields the initial contents of its clones, so it comes first.
  std::vector<std::tuple<size_t, BlockKey, std::string>> blocks;
  std::map<std::string, size_t> ranks;
  for (size_t index = 0; index < clones_.size(); ++index)
    ranks.emplace(clones_[index].first, index + 1);
  for (const auto& entry : operations) {
    const size_t rank = ranks[entry.first.first];
    blocks.emplace_back(rank, entry.first, rank == 0 ? "" : clones_[rank - 1].second);
  }
  std::ranges::sort(blocks);
  // The earliest violation is the most likely cause of the others.
  uint64_t earliest_tick = std::numeric_limits<uint64_t>::max();
  Status violation;
  for (const auto& [rank, key, parent] : blocks) {
    const std::vector<BlockOperation>& block_operations = operations.at(key);
    const auto index = FindLinearizabilityViolation(key.second, block_operations,
                                                    snapshot_contents[{parent, key.second}]);
    if (!index.has_value() || block_operations[*index].end_tick > earliest_tick) continue;
    earliest_tick = block_operations[*index].end_tick;
    violation =
        absl::InternalError(DescribeViolation(key, block_operations, block_operations[*index]));
  }
  return violation.ok() ? first_violation_ : violation;
}

History::OperationMap History::ListBlockOperations() const {
  OperationMap operations;
  for (RequestId id = 1; id < requests_.size(); ++id) {
    const Request& request = requests_[id];
    const std::string& export_name = sessions_[request.session_id].export_name;
    BlockOperation common{id, request.session_id, request.begin.tick, request.end.tick};
    common.end_time = request.end.time;
    common.begin_time = request.begin.time;
    if (request.begin.overtake_count != request.end.overtake_count) {
      common.stripes = {
          request.parameters.offset / kStripeSize,
          DivideRoundingUp(request.parameters.offset + request.parameters.length, kStripeSize)};
    }
    for (const auto& [block_index, observation] : request.observations) {
      BlockOperation& read = operations[{export_name, block_index}].emplace_back(common);
      read.observations = {observation};
      read.may_be_refused_read =
          request.begin.refused_read_count != request.end.refused_read_count ||
          (request.begin.unlinked_read_count != request.end.unlinked_read_count &&
           MayLoseAncestor(export_name, request.end.tick));
    }
    if (!request.parameters.IsMutation() || request.result == StatusCode::kResourceExhausted ||
        snapshots_.contains(export_name)) {
      continue;
    }
    const uint64_t end = request.parameters.offset + request.parameters.length;
    for (uint64_t offset = request.parameters.offset; offset < end;) {
      BlockOperation& write = operations[{export_name, offset / kBlockSize}].emplace_back(common);
      write.pattern_id = request.parameters.kind == RequestKind::kWrite ? id : 0;
      write.write_begin = offset % kBlockSize;
      write.write_end = std::min(kBlockSize, write.write_begin + end - offset);
      write.is_indeterminate = request.result != StatusCode::kOk;
      offset += write.write_end - write.write_begin;
    }
  }
  return operations;
}

bool History::MayLoseAncestor(const std::string& export_name, uint64_t tick) const {
  const std::string disk = export_name.substr(0, export_name.find('@'));
  const auto flatten = flatten_ticks_.find(disk);
  if (flatten != flatten_ticks_.end() && flatten->second < tick) return true;
  const auto restore = names_before_restore_.find(disk);
  if (restore != names_before_restore_.end()) return MayLoseAncestor(restore->second, tick);
  return std::ranges::any_of(clones_, [&](const auto& clone) {
    return clone.first == disk && MayLoseAncestor(clone.second, tick);
  });
}

// Adds a read of no bytes of the parent for each block that a request of a clone has touched.
void History::AddParentReads(OperationMap& operations) const {
  for (size_t index = clones_.size(); index-- > 0;) {
    const auto& [clone, parent] = clones_[index];
    for (auto entry = operations.lower_bound({clone, 0});
         entry != operations.end() && entry->first.first.starts_with(clone); ++entry) {
      const auto& [key, block_operations] = *entry;
      if (key.first != clone && !key.first.starts_with(clone + "@")) continue;
      operations[{parent, key.second}].push_back({.request_id = block_operations.front().request_id,
                                                  .observations = {Observation::Make(0, {})}});
    }
  }
}

// A snapshot is a read of every block at one instant during its creation. That instant follows the
// invocation of every write that the snapshot contains, and also its acknowledgement unless that
// came after the creation.
Status History::AddSnapshotReads(const std::string& name, OperationMap& operations,
                                 std::map<BlockKey, BlockContents>& snapshot_contents) const {
  const Snapshot& snapshot = snapshots_.at(name);
  uint64_t begin_tick = snapshot.begin.tick;
  std::map<uint64_t, BlockOperation> reads;
  auto entry = operations.lower_bound({name, 0});
  for (; entry != operations.end() && entry->first.first == name; entry = operations.erase(entry)) {
    BlockOperation& read = reads[entry->first.second];
    for (const BlockOperation& operation : entry->second) {
      const Observation& observation = operation.observations.front();
      if (std::ranges::count(read.observations, observation) != 0) continue;
      read.request_id = operation.request_id;
      read.observations.push_back(observation);
      for (const RequestId id : observation.write_ids) {
        if (id == 0 || id >= requests_.size()) continue;
        const Request& write = requests_[id];
        const bool is_acknowledged =
            write.result == StatusCode::kOk && write.end.tick < snapshot.end.tick;
        begin_tick = std::max(begin_tick, is_acknowledged ? write.end.tick : write.begin.tick);
        if (begin_tick < snapshot.end.tick) continue;
        return absl::InternalError(fmt::format("P5: {}, created at {:.6f} s, contains {}", name,
                                               ToSeconds(snapshot.end.time), DescribeRequest(id)));
      }
    }
  }
  for (auto& [block_index, read] : reads) {
    // Unordered with every other session.
    read.session_id = sessions_.size() + std::distance(snapshots_.begin(), snapshots_.find(name));
    if (!clones_.empty()) read.seen_contents = &snapshot_contents[{name, block_index}];
    read.begin_tick = begin_tick;
    read.end_tick = snapshot.end.tick;
    operations[{snapshot.disk, block_index}].push_back(std::move(read));
  }
  return absl::OkStatus();
}

// The snapshots of a group have one instant. Only their reads have the group's end_tick.
void History::AlignGroupCuts(OperationMap& operations) const {
  std::map<uint64_t, uint64_t> begin_ticks;
  std::vector<BlockOperation*> reads;
  for (auto& [key, block_operations] : operations) {
    for (BlockOperation& read : block_operations) {
      if (read.session_id < sessions_.size() || read.end_tick > tick_) continue;
      begin_ticks[read.end_tick] = std::max(begin_ticks[read.end_tick], read.begin_tick);
      reads.push_back(&read);
    }
  }
  for (BlockOperation* read : reads) read->begin_tick = begin_ticks[read->end_tick];
}

std::string History::DescribeViolation(const BlockKey& key,
                                       std::span<const BlockOperation> operations,
                                       const BlockOperation& violation) const {
  constexpr size_t kMaxLineCount = 16;
  std::vector<std::string> lines;
  for (const BlockOperation& operation : operations) {
    if (operation.begin_tick > violation.end_tick) continue;
    std::string& line = lines.emplace_back(DescribeRequest(operation.request_id));
    const std::string& name = sessions_[requests_[operation.request_id].session_id].export_name;
    if (const auto snapshot = snapshots_.find(name); snapshot != snapshots_.end()) {
      line +=
          fmt::format(" (P5: cut between {:.6f} s and {:.6f} s)",
                      ToSeconds(snapshot->second.begin.time), ToSeconds(snapshot->second.end.time));
    }
    for (const Observation& observation : operation.observations) {
      line += fmt::format(", saw writes [{}]", fmt::join(observation.write_ids, " "));
    }
  }
  return fmt::format(
      "P1/P2: block {} of {} is not linearizable at request #{}; its last requests:\n  {}",
      key.second, key.first, violation.request_id,
      fmt::join(std::span(lines).last(std::min(lines.size(), kMaxLineCount)), "\n  "));
}

}  // namespace petal
