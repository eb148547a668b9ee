#pragma once

#include <cstdlib>
#include <string_view>

namespace petal {

// PETAL_COMMIT selects an experimental commit for batches of up to 3 device writes:
//   dsync   every write has RWF_DSYNC, and no flush follows
//   single  as dsync, but one write of the same total size replaces them; recovery does not work
//   inline  the loop's thread calls fdatasync itself
inline const std::string_view kCommitMode = [] {
  const char* const mode = std::getenv("PETAL_COMMIT");
  return mode == nullptr ? "" : mode;
}();
inline thread_local bool is_write_durable = false;
inline thread_local bool is_flush_inline = false;

}  // namespace petal
