#pragma once

#include <chrono>
#include <string_view>

namespace petal {

// The commit of a batch of up to 3 device writes changes every 200 ms of the system clock:
//   flush   the writes, and then a flush
//   dsync   every write has RWF_DSYNC, and no flush follows
//   single  as dsync, but one write of the same total size replaces them; recovery does not work
//   inline  the loop's thread calls fdatasync itself
inline std::string_view GetCommitMode() {
  constexpr std::string_view kModes[] = {"flush", "dsync", "single", "inline"};
  return kModes[std::chrono::system_clock::now().time_since_epoch() /
                std::chrono::milliseconds(200) % 4];
}
inline thread_local bool is_write_durable = false;
inline thread_local bool is_flush_inline = false;

}  // namespace petal
