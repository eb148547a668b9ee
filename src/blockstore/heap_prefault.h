#pragma once

#include <cstdint>
#include <memory>
#include <thread>
#include <vector>

namespace petal::blockstore {

// Takes the page faults of the calling thread's next small allocations on other threads, while it
// exists. In a virtual machine they can cost more than all other work of a restart.
//
// It allocates and frees that memory, and has the kernel populate the addresses, which changes no
// content. Only speed depends on where malloc puts the next allocations.
class HeapPrefault {
 public:
  HeapPrefault(uint64_t size, size_t thread_count);

 private:
  struct AddressRange {
    uintptr_t begin = 0;
    uintptr_t end = 0;
  };

  // The last allocation. While it exists, malloc tends not to return the memory below it to the
  // kernel.
  std::unique_ptr<uint8_t[]> anchor_;
  std::vector<AddressRange> ranges_;
  std::vector<std::jthread> threads_;
};

}  // namespace petal::blockstore
