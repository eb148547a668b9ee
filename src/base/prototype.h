#pragma once

#include <chrono>
#include <string_view>

namespace petal {

// The commit of a batch of up to 3 device writes changes every 50 ms of the system clock:
//   flush    the writes, and then a flush on an io_uring worker
//   sibling  the flush goes through the parent directory, so ext4 does not write the file's inode
//   aio      the flush is IOCB_CMD_FDSYNC, which runs on a kernel worker of the submitting CPU
//   thread   the flush runs on a thread of the device that is pinned to the submitting CPU
//   touch    the loop's thread updates the modification time, so no write needs a worker
//   dsync    every write has RWF_DSYNC, and no flush follows
//   single   as dsync, but one write of the same total size replaces them; recovery does not work
inline bool HasCommitMode(std::string_view name) {
  constexpr std::string_view kModes[] = {"flush", "thread", "aio", "thread+sibling"};
  return kModes[std::chrono::system_clock::now().time_since_epoch() /
                std::chrono::milliseconds(50) % 4]
             .find(name) != std::string_view::npos;
}

}  // namespace petal
