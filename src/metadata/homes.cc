#include "metadata/homes.h"

namespace petal {

uint32_t FindThirdHomeOffset(uint32_t slot_count, uint32_t segment, SlotLocator locate_slot) {
  const SlotLocation first = locate_slot(segment);
  const SlotLocation second = locate_slot((segment + 1) % slot_count);
  uint32_t other_server_offset = 0;
  for (uint32_t offset = kMinCopyCount;
       offset < slot_count && (offset < kHomeWindowSize || other_server_offset == 0); ++offset) {
    const SlotLocation third = locate_slot((segment + offset) % slot_count);
    if (third.server == first.server || third.server == second.server) continue;
    if (third.rack != first.rack && third.rack != second.rack) return offset;
    if (other_server_offset == 0) other_server_offset = offset;
  }
  return other_server_offset;
}

ThirdHomes::ThirdHomes(uint32_t slot_count, SlotLocator locate_slot)
    : offsets_(slot_count), segment_counts_(slot_count, kMinCopyCount) {
  for (uint32_t segment = 0; segment < slot_count; ++segment) {
    const uint32_t offset = FindThirdHomeOffset(slot_count, segment, locate_slot);
    offsets_[segment] = static_cast<uint16_t>(offset);
    if (offset != 0 && offset < kHomeWindowSize) ++segment_counts_[(segment + offset) % slot_count];
  }
}

bool ThirdHomes::IsDistantHome(uint32_t slot) const {
  for (size_t offset = kHomeWindowSize; offset < offsets_.size(); ++offset) {
    if (offsets_[(slot + offsets_.size() - offset) % offsets_.size()] == offset) return true;
  }
  return false;
}

}  // namespace petal
