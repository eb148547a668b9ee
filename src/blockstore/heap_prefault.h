#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace petal::blockstore {

// Takes the page faults of the calling thread's next `size` bytes of small allocations now, on
// `thread_count` threads. In a virtual machine they can cost more than all other work of a restart.
//
// It allocates, touches and frees that memory. The result is the last allocation: while it exists,
// glibc does not return the memory below it to the kernel. Only speed depends on that.
[[nodiscard]] std::unique_ptr<uint8_t[]> PrefaultHeap(uint64_t size, size_t thread_count);

}  // namespace petal::blockstore
