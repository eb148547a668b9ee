#include "blockstore/space/discarder.h"

#include "base/coverage.h"

namespace petal::blockstore {

// A file system locks the whole file while it makes a hole.
constexpr uint64_t kMaxDiscardBlockCount = 32 * kMiB / kBlockSize;

Task<> Discarder::RunRounds() {
  for (; remaining_round_count_ > 0 && is_supported_; --remaining_round_count_) {
    co_await Sleep(io_.loop, delay_);
    co_await DiscardUnusedGroups();
    co_await space_.ReleaseFreedLocations();
    free_space_.MarkEmptyGroupsUnused();
  }
}

Task<> Discarder::DiscardUnusedGroups() {
  const auto find_extent = [this](uint64_t begin) {
    return free_space_.FindUnusedGroups(
        begin, std::min(kMaxDiscardBlockCount, space_.CountSpareLocations()));
  };
  for (Extent extent = find_extent(0); extent.count > 0 && is_supported_;
       extent = find_extent(extent.GetEnd())) {
    co_await pacer_.BeginStep();
    extent = find_extent(extent.location);
    if (extent.count == 0) break;
    free_space_.Take(extent);
    // An overflow block of the log is freed before the batch that releases it is durable.
    Future<Status> durable(io_.loop);
    log_.WaitDurable(durable.GetSetter());
    Status status = co_await durable;
    if (status.ok()) {
      MarkCovered("blockstore.discard");
      Future<Status> discarded(io_.loop);
      io_.device.Discard(extent.location * kBlockSize, extent.count * kBlockSize,
                         discarded.GetSetter());
      status = co_await discarded;
    }
    is_supported_ = !absl::IsUnimplemented(status) && log_.GetHealth().ok();
    free_space_.FreeDiscardedGroups(extent);
    pacer_.EndStep();
  }
}

}  // namespace petal::blockstore
