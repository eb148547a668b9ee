#pragma once

#include "blockstore/background_pacer.h"
#include "blockstore/device_io.h"
#include "blockstore/space/space_manager.h"

namespace petal::blockstore {

// Discards the groups of the FreeSpaceMap that have stayed empty for one to two times `delay`, if
// the device supports that. Groups that writes reuse sooner are left alone, because a write into
// a hole of a file is slower than an overwrite.
class Discarder {
 public:
  Discarder(DeviceIo io, FreeSpaceMap& free_space, SpaceManager& space, LogWriter& log,
            BackgroundPacer pacer, Duration delay)
      : io_(io),
        free_space_(free_space),
        space_(space),
        log_(log),
        pacer_(pacer),
        delay_(delay),
        is_supported_(io.device.SupportsDiscard()) {}

  // Nothing is discarded before. Another process may be using a store that the cluster refuses.
  void Enable() {
    if (!std::exchange(is_enabled_, true)) HandleMutation();
  }

  // Any mutation may free blocks.
  void HandleMutation() {
    if (is_enabled_ && std::exchange(remaining_round_count_, kRoundCount) == 0 && is_supported_)
      tasks_.Spawn(RunRounds());
  }

 private:
  // The round in progress may miss a group. The next finds it empty, and the third discards it.
  static constexpr int kRoundCount = 3;

  Task<> RunRounds();
  Task<> DiscardUnusedGroups();

  const DeviceIo io_;
  FreeSpaceMap& free_space_;
  SpaceManager& space_;
  LogWriter& log_;
  BackgroundPacer pacer_;
  const Duration delay_;
  bool is_supported_;
  bool is_enabled_ = false;
  int remaining_round_count_ = 0;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
