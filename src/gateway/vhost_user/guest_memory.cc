#include "gateway/vhost_user/guest_memory.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"

namespace petal::vhost_user {
namespace {

// Leaves address space for the other guests.
constexpr uint64_t kMaxGuestMemoryBytes = 4096 * kGiB;

}  // namespace

Status GuestMemory::SetRegions(std::span<const MemoryRegion> regions,
                               std::span<const FileDescriptor> files) {
  if (regions.size() != files.size()) {
    return absl::InvalidArgumentError("each memory region needs one file descriptor");
  }
  std::vector<Region> mapped_regions;
  uint64_t total_size = 0;
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryRegion& region = regions[index];
    if (region.size > kMaxGuestMemoryBytes - total_size ||
        region.guest_address + region.size < region.size) {
      return absl::InvalidArgumentError("guest memory exceeds 4 TiB or the address space");
    }
    total_size += region.size;
    PETAL_ASSIGN_OR_RETURN(auto memory,
                           SharedMemory::Map(files[index], region.file_offset, region.size));
    mapped_regions.push_back({region, std::move(memory)});
  }
  regions_ = std::move(mapped_regions);
  return absl::OkStatus();
}

uint8_t* GuestMemory::FindUserRange(uint64_t user_address, uint64_t length,
                                    size_t alignment) const {
  for (const auto& [description, memory] : regions_) {
    const uint64_t offset = user_address - description.user_address;
    if (offset >= description.size || length > description.size - offset) continue;
    uint8_t* data = &memory->GetBytes()[offset];
    return reinterpret_cast<uintptr_t>(data) % alignment == 0 ? data : nullptr;
  }
  return nullptr;
}

template <typename Visitor>
bool GuestMemory::VisitRange(const GuestBuffer& buffer, uint64_t offset, uint64_t length,
                             Visitor visit) const {
  for (const GuestBuffer::Range& range : buffer.ranges) {
    while (length != 0 && offset < range.length) {
      const uint64_t address = range.address + offset;
      const auto region = std::ranges::find_if(regions_, [address](const Region& candidate) {
        return address - candidate.description.guest_address < candidate.description.size;
      });
      if (region == regions_.end() || address < range.address) return false;
      const MutableByteSpan rest =
          region->memory->GetBytes().subspan(address - region->description.guest_address);
      const uint64_t part_length = std::min({rest.size(), range.length - offset, length});
      visit(rest.first(part_length));
      if (region->memory->HasFaulted()) return false;
      offset += part_length;
      length -= part_length;
    }
    if (length == 0) break;
    offset -= range.length;
  }
  return length == 0;
}

bool GuestMemory::Read(const GuestBuffer& buffer, uint64_t offset, MutableByteSpan data) const {
  return VisitRange(buffer, offset, data.size(), [&](ByteSpan part) {
    std::memcpy(data.data(), part.data(), part.size());
    data = data.subspan(part.size());
  });
}

bool GuestMemory::Write(const GuestBuffer& buffer, uint64_t offset, ByteSpan data) {
  return VisitRange(buffer, offset, data.size(), [&](MutableByteSpan part) {
    std::memcpy(part.data(), data.data(), part.size());
    data = data.subspan(part.size());
  });
}

bool GuestMemory::HasFaulted() const {
  return std::ranges::any_of(regions_,
                             [](const Region& region) { return region.memory->HasFaulted(); });
}

}  // namespace petal::vhost_user
