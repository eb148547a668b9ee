#include "simulation/checker/durability_checker.h"

#include <fmt/format.h>

#include <array>
#include <bit>

namespace petal {

void DurabilityChecker::RecordDurableBlock(size_t server_index, ByteSpan block) {
  server_masks_[LoadStruct<uint64_t>(block)] |= uint64_t{1} << server_index;
}

void DurabilityChecker::CheckWrite(const History& history, RequestId id,
                                   const DiskRequest& request) {
  const uint64_t end_block = (request.offset + request.length) / kBlockSize;
  for (uint64_t block = DivideRoundingUp(request.offset, kBlockSize); block < end_block; ++block) {
    std::array<uint8_t, sizeof(uint64_t)> word{};
    FillWritePattern(id, block * kBlockSize, word);
    const int copy_count = std::popcount(server_masks_[LoadStruct<uint64_t>(word)]);
    if (copy_count >= required_copy_count_) continue;
    return violation_.Update(absl::InternalError(
        fmt::format("P1/P7: block {} was durable on {} of {} servers at the acknowledgement of {}",
                    block, copy_count, required_copy_count_, history.DescribeRequest(id))));
  }
}

}  // namespace petal
