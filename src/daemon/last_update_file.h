#pragma once

#include <mutex>

#include "client/client.h"
#include "runtime/files.h"

namespace petal {

// Keeps a gateway's newest UpdatePosition for its next process. Thread-safe. It never flushes, so
// a power loss may leave an older position, which only reveals fewer rollbacks.
class LastUpdateFile {
 public:
  // Creates the file if it is absent. Returns the stored position, or zeros if there is none.
  StatusOr<UpdatePosition> Open(const std::filesystem::path& path);
  void SavePosition(const UpdatePosition& position);

 private:
  std::mutex mutex_;
  std::filesystem::path path_;
  FileDescriptor file_;
  UpdatePosition position_;
};

}  // namespace petal
