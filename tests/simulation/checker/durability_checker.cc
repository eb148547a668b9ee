#include "simulation/checker/durability_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace petal {

void DurabilityChecker::RecordDurableBlock(size_t server_index, ByteSpan block) {
  server_masks_[LoadStruct<uint64_t>(block)].set(server_index);
}

int DurabilityChecker::CountCopies(RequestId id, uint64_t block) {
  std::array<uint8_t, sizeof(uint64_t)> word{};
  FillWritePattern(id, block * kBlockSize, word);
  return static_cast<int>(server_masks_[LoadStruct<uint64_t>(word)].count());
}

void DurabilityChecker::CheckWrite(const History& history, RequestId id, const DiskRequest& request,
                                   std::span<const RequestId> overwrites, const Origin& origin) {
  const uint64_t end_block = (request.offset + request.length) / kBlockSize;
  for (uint64_t block = DivideRoundingUp(request.offset, kBlockSize); block < end_block; ++block) {
    int copy_count = CountCopies(id, block);
    for (const RequestId overwrite : overwrites) {
      copy_count = std::max(copy_count, CountCopies(overwrite, block));
    }
    const bool lacks_second_copy =
        copy_count < 2 && count_servers_(origin.gateway, origin.start_time) >= 2;
    const int required_count = std::max(required_copy_count_, lacks_second_copy ? 2 : 0);
    if (copy_count >= required_count) continue;
    return violation_.Update(absl::InternalError(
        fmt::format("P1/P7: block {} was durable on {} of {} servers at the acknowledgement of {}",
                    block, copy_count, required_count, history.DescribeRequest(id))));
  }
}

}  // namespace petal
