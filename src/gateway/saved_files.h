#pragma once

#include <cstdint>
#include <vector>

#include "runtime/uring/file_descriptor.h"

namespace petal {

// The open files that a saved state refers to. Their owners keep them.
struct SavedFiles {
  // Returns the file's number, which is 0 for a negative `descriptor`.
  uint32_t AddFile(int descriptor) {
    if (descriptor < 0) return 0;
    descriptors.push_back(descriptor);
    return static_cast<uint32_t>(descriptors.size());
  }

  std::vector<int> descriptors;
};

// The same files in the successor process.
struct ReceivedFiles {
  FileDescriptor TakeFile(uint32_t number) {
    return number == 0 ? FileDescriptor() : std::move(descriptors.at(number - 1));
  }

  std::vector<FileDescriptor> descriptors;
};

}  // namespace petal
