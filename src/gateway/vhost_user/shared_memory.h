#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "base/status.h"
#include "runtime/uring/file_descriptor.h"

namespace petal::vhost_user {

// A shared mapping of a file that another process controls. If that process truncates the file, an
// access does not kill this one: the mapping becomes private zeros, and HasFaulted returns true.
//
// Create, access and destroy it on one thread.
class SharedMemory {
 public:
  // Returns a zero-filled memfd whose size cannot change.
  static StatusOr<FileDescriptor> CreateFile(uint64_t size);

  static StatusOr<std::unique_ptr<SharedMemory>> Map(const FileDescriptor& file, uint64_t offset,
                                                     uint64_t size);

  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  MutableByteSpan GetBytes() const { return bytes_; }

  // For a successor process.
  const FileDescriptor& GetFile() const { return file_; }
  bool HasFaulted() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return has_faulted_ != 0;
  }

 private:
  SharedMemory(FileDescriptor file, MutableByteSpan mapping, MutableByteSpan bytes);

  static void HandleBusError(int signal_number, siginfo_t* information, void* context);

  const FileDescriptor file_;
  // `bytes_`, extended to whole pages of the file.
  const MutableByteSpan mapping_;
  const MutableByteSpan bytes_;
  volatile std::sig_atomic_t has_faulted_ = 0;
  // In the list of this thread's mappings.
  SharedMemory* next_;
};

}  // namespace petal::vhost_user
