#include "blockstore/index/leaf_summary.h"

namespace petal::blockstore {

void LeafSummary::AddPages(const BlockIndex& index, BlockRange blocks) {
  index.VisitRuns(blocks, [this](const IndexPage& page, BlockRange run_blocks) {
    flags |= kRecordFlag;
    highest_layer = std::max(highest_layer, page.GetLayers().back().layer);
    const uint64_t last_page_start = GetPageStart(run_blocks.end - 1);
    for (const PageLayer& layer : page.GetLayers()) {
      last_record_block = std::max<uint32_t>(last_record_block,
                                             last_page_start + layer.GetRecordMask().FindEnd() - 1);
      if (page.GetLayers().size() > 1 || !layer.tombstones.IsEmpty()) flags |= kCollectableFlag;
      if (layer.entries.IsEmpty()) continue;
      flags |= kEntryFlag;
      last_block = std::max<uint32_t>(last_block, last_page_start + layer.stored.FindEnd() - 1);
      if (layer.entries.GetSize() == layer.data_block_count || HasFlag(kDamageFlag)) continue;
      for (uint32_t i = 0; i < layer.entries.GetSize(); ++i) {
        if (IsUnreadable(layer.entries[i].GetKind())) flags |= kDamageFlag;
      }
    }
    return true;
  });
}

}  // namespace petal::blockstore
