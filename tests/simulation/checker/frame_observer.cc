#include "simulation/checker/frame_observer.h"

#include <utility>

namespace petal {

void FrameObserver::operator()(ByteSpan block) {
  using blockstore::SectorHeader;
  on_durable_(block);
  const auto get_sector = [block](size_t index) {
    return block.subspan(index * blockstore::kSectorSize, blockstore::kSectorSize);
  };
  const auto first = LoadStruct<SectorHeader>(block);
  for (size_t i = 1; i < blockstore::kSectorsPerBlock; ++i) {
    const auto header = LoadStruct<SectorHeader>(get_sector(i));
    if (header.batch_number != first.batch_number || header.index != first.index + i) return;
  }
  if (std::exchange(batch_number_, first.batch_number) != first.batch_number) payloads_.clear();
  for (size_t i = 0; i < blockstore::kSectorsPerBlock && first.index + i < first.count; ++i) {
    const ByteSpan payload = get_sector(i).subspan(sizeof(SectorHeader));
    payloads_[first.index + i].assign(payload.begin(), payload.end());
  }
  if (payloads_.size() != first.count) return;
  blockstore::ByteVector payload;
  for (const auto& [index, part] : std::exchange(payloads_, {}))
    blockstore::AppendBytes(payload, part);
  blockstore::BlockRepairs blocks;
  blockstore::DecodePayload(payload, blocks);
  for (const auto& [location, bytes] : blocks) on_durable_(bytes);
}

}  // namespace petal
