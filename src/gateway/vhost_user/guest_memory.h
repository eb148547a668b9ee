#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "gateway/vhost_user/protocol.h"
#include "gateway/vhost_user/shared_memory.h"

namespace petal::vhost_user {

// Ranges of guest-physical addresses that form one buffer. They need not be valid.
struct GuestBuffer {
  struct Range {
    uint64_t address;
    uint32_t length;
  };

  void Append(uint64_t address, uint32_t length) {
    ranges.push_back({address, length});
    size += length;
  }

  absl::InlinedVector<Range, 2> ranges;
  uint64_t size = 0;
};

// A guest's memory.
// Addresses are translated at each access, so the regions may change while requests are in flight.
class GuestMemory {
 public:
  struct Region {
    MemoryRegion description;
    std::unique_ptr<SharedMemory> memory;
  };

  // Replaces all regions, which invalidates the results of FindUserRange.
  Status SetRegions(std::span<const MemoryRegion> regions, std::span<const FileDescriptor> files);

  // Returns null unless one region holds this range of the front end's address space, and the
  // result is a multiple of `alignment`.
  uint8_t* FindUserRange(uint64_t user_address, uint64_t length, size_t alignment) const;

  // These copy from or to `buffer` at `offset`. They return false if the buffer is too short or a
  // byte is not in guest memory.
  bool Read(const GuestBuffer& buffer, uint64_t offset, MutableByteSpan data) const;
  bool Write(const GuestBuffer& buffer, uint64_t offset, ByteSpan data);

  bool HasFaulted() const;
  const std::vector<Region>& GetRegions() const { return regions_; }

 private:
  // Calls `visit(bytes)` for each contiguous part of the range, in order.
  template <typename Visitor>
  bool VisitRange(const GuestBuffer& buffer, uint64_t offset, uint64_t length, Visitor visit) const;

  std::vector<Region> regions_;
};

}  // namespace petal::vhost_user
