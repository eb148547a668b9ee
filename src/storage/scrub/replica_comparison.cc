#include "storage/scrub/replica_comparison.h"

#include <algorithm>
#include <limits>

#include "protocol/conversions.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

constexpr uint64_t kMaxListedRecordCount = 4096;
constexpr int64_t kUnknownContent = -2;

using Records = std::span<const BlockRecord>;

// Removes the records of `block` from the front of `records`, and returns them.
Records TakeBlock(Records& records, uint64_t block) {
  size_t count = 0;
  while (count < records.size() && records[count].block == block) ++count;
  return std::exchange(records, records.subspan(count)).first(count);
}

// `left` and `right` are the records of one block.
bool HaveSameContent(Records left, Records right, const LayerSet& live_layers) {
  constexpr Layer kEndLayer = std::numeric_limits<Layer>::max();
  const auto get_next_layer = [&] {
    return std::min(left.empty() ? kEndLayer : left.front().layer,
                    right.empty() ? kEndLayer : right.front().layer);
  };
  // Sets `content` to the checksum that `layer` sees, to -1 for zeros, or to kUnknownContent.
  const auto advance = [](Records& records, Layer layer, int64_t& content) {
    if (records.empty() || records.front().layer != layer) return;
    content = records.front().kind == RecordKind::kZero ? -1 : int64_t{records.front().checksum};
    if (records.front().kind == RecordKind::kLost) content = kUnknownContent;
    records = records.subspan(1);
  };
  int64_t left_content = -1;
  int64_t right_content = -1;
  while (!left.empty() || !right.empty()) {
    const Layer layer = get_next_layer();
    advance(left, layer, left_content);
    advance(right, layer, right_content);
    if (left_content != right_content && std::min(left_content, right_content) != kUnknownContent &&
        live_layers.HasLiveLayer(layer, get_next_layer())) {
      return false;
    }
  }
  return true;
}

// Returns the parts of `blocks` that the replica has written after `position`.
StatusOr<std::vector<BlockRange>> ListBlocksWrittenAfter(const Replica& replica, Version position,
                                                         BlockRange blocks) {
  const ReplicaProgress& progress = replica.GetProgress();
  if (!replica.IsCurrent() || !progress.IsComplete() ||
      progress.last.generation != position.generation ||
      position < std::max(progress.horizon, progress.run_start)) {
    return absl::UnavailableError("the replicas' positions are not comparable");
  }
  std::vector<BlockRange> ranges;
  for (const Change& write : ListWritesAfter(replica.GetChanges(), position)) {
    ranges.push_back(write.blocks);
  }
  MergeRanges(ranges);
  return ClipRanges(ranges, blocks);
}

}  // namespace

std::optional<uint64_t> FindDifferentBlock(Records left, Records right, const LayerSet& live_layers,
                                           std::span<const BlockRange> ignored) {
  while (!left.empty() || !right.empty()) {
    const uint64_t block = std::min(left.empty() ? kSegmentBlockLimit : left.front().block,
                                    right.empty() ? kSegmentBlockLimit : right.front().block);
    const bool is_same =
        HaveSameContent(TakeBlock(left, block), TakeBlock(right, block), live_layers);
    while (!ignored.empty() && ignored.front().end <= block) ignored = ignored.subspan(1);
    if (!is_same && (ignored.empty() || block < ignored.front().begin)) return block;
  }
  return std::nullopt;
}

pb::ListRecords BuildRecordQuery(const Replica& replica, StoreId peer_store, BlockRange blocks) {
  pb::ListRecords request;
  request.set_store(peer_store);
  *request.mutable_segment() = Encode(replica.GetId());
  request.set_first_block(blocks.begin);
  request.set_end_block(blocks.end);
  *request.mutable_position() = Encode(replica.GetProgress().last);
  return request;
}

CallResult ListRecords(const Replica& replica, const pb::ListRecords& request) {
  const BlockStore& store = replica.GetStore().GetBlocks();
  BlockRange blocks{request.first_block(), request.end_block()};
  if (blocks.begin >= blocks.end || blocks.end > kSegmentBlockLimit) {
    return absl::InvalidArgumentError("invalid block range");
  }
  // Lost records match any content, so the peer ignores a long run of them like newer writes.
  const BlockStore::RangeEnd lost = store.FindLostRunEnd(replica.GetId(), blocks);
  const bool is_lost = lost.record_count > kMaxListedRecordCount;
  blocks.end = is_lost ? lost.end
                       : store
                             .FindRangeEnd(replica.GetId(), blocks, Tombstones::kHidingData,
                                           kMaxListedRecordCount)
                             .end;
  PETAL_ASSIGN_OR_RETURN(std::vector<BlockRange> written,
                         ListBlocksWrittenAfter(replica, Decode(request.position()), blocks));
  if (is_lost) written.assign(1, blocks);
  pb::Response response;
  pb::Records& answer = *response.mutable_records();
  *answer.mutable_progress() = Encode(replica.GetProgress());
  *answer.mutable_layers() = Encode(store.GetLayers(replica.GetId()));
  *answer.mutable_newer_writes() = Encode(written);
  answer.set_end_block(blocks.end);
  if (!is_lost) EncodeRecords({.records = store.ListRecords(replica.GetId(), blocks)}, answer);
  return response;
}

StatusOr<Comparison> CompareRecords(const Replica& replica, const pb::ListRecords& request,
                                    const pb::Records& answer) {
  const BlockRange blocks{request.first_block(), answer.end_block()};
  PETAL_ASSIGN_OR_RETURN(const std::vector<BlockRecord> peer_records, DecodeRecordFields(answer));
  const bool is_in_range = blocks.begin < blocks.end && blocks.end <= request.end_block() &&
                           (peer_records.empty() || (peer_records.front().block >= blocks.begin &&
                                                     peer_records.back().block < blocks.end));
  if (!is_in_range) return absl::InvalidArgumentError("the records are outside the block range");
  // The peer has listed its writes after the position in the request.
  if (replica.GetProgress().last < Decode(request.position())) {
    return absl::UnavailableError("the replica was rebuilt during the comparison");
  }
  PETAL_ASSIGN_OR_RETURN(std::vector<BlockRange> ignored,
                         ListBlocksWrittenAfter(replica, Decode(answer.progress().last()), blocks));
  std::ranges::copy(Decode(answer.newer_writes()), std::back_inserter(ignored));
  MergeRanges(ignored);
  const BlockStore& store = replica.GetStore().GetBlocks();
  const LayerSet live_layers = store.GetLayers(replica.GetId()).Intersect(Decode(answer.layers()));
  return Comparison{blocks.end, FindDifferentBlock(store.ListRecords(replica.GetId(), blocks),
                                                   peer_records, live_layers, ignored)};
}

}  // namespace petal
