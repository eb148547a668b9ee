#include "client/clones/parent_holes.h"

#include <algorithm>

#include "protocol/geometry.h"

namespace petal {

void ParentHoles::QueryPrefix(CloneReader& reader, const std::shared_ptr<State>& state,
                              uint32_t segment, BlockRange blocks) {
  if (blocks.GetCount() == 0) return;
  const BlockRange prefix{blocks.begin, std::min(blocks.end, blocks.begin + kMaxExtentQueryBlocks)};
  const auto on_done = [&reader, state, segment, blocks, prefix](const Status& status,
                                                                 ByteSpan extents) {
    if (!status.ok() || state->is_cancelled) return;
    uint64_t hole_begin = prefix.begin;
    const auto end_hole = [&](uint64_t end) {
      if (end >= hole_begin + kStripeBlocks) state->holes[segment].push_back({hole_begin, end});
    };
    ForEachExtent(extents, prefix, [&](const IoExtent& extent) {
      end_hole(extent.blocks.begin);
      hole_begin = extent.blocks.end;
    });
    end_hole(prefix.end);
    QueryPrefix(reader, state, segment, {prefix.end, blocks.end});
  };
  reader.ReadParent(segment, {.operation = IoOperation::kListExtents,
                              .blocks = prefix,
                              .on_done = on_done,
                              .cancellation = state});
}

}  // namespace petal
