#include "gateway/payload_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "base/units.h"
#include "runtime/files.h"

namespace petal {
namespace {

// A multiple of every page size, and the shortest payload that is worth a system call.
constexpr uint64_t kPayloadAlignment = 64 * kKiB;

}  // namespace

std::optional<uint64_t> PayloadFile::SavePayload(const WritePayload& payload) {
  const ByteSpan data = payload.data;
  if (data.size() < kPayloadAlignment) return std::nullopt;
  const std::tuple key(payload.request, payload.request_id, payload.start_time);
  if (const auto entry = offsets_.find(key); entry != offsets_.end()) return entry->second;
  if (!file_.IsOpen()) file_ = FileDescriptor(memfd_create("petal-payloads", MFD_CLOEXEC));
  const uint64_t offset = DivideRoundingUp(size_, kPayloadAlignment) * kPayloadAlignment;
  if (pwrite(file_.Get(), data.data(), data.size(), static_cast<off_t>(offset)) != std::ssize(data))
    return std::nullopt;
  size_ = offset + data.size();
  copied_bytes_ += data.size();
  offsets_.emplace(key, offset);
  return offset;
}

bool PayloadFile::SavePayloadsBefore(std::span<const WritePayload> payloads, Time end_time,
                                     uint64_t byte_limit) {
  const uint64_t initial_bytes = copied_bytes_;
  for (const WritePayload& payload : payloads) {
    if (payload.start_time < end_time) SavePayload(payload);
    if (copied_bytes_ - initial_bytes >= byte_limit) return true;
  }
  return false;
}

Status PayloadFile::MapFile(const FileDescriptor& file) {
  const off_t size = file.IsOpen() ? lseek(file.Get(), 0, SEEK_END) : 0;
  if (size == 0) return absl::OkStatus();
  size_ = size;
  void* address = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  if (address == MAP_FAILED) return MakeFileError("map", "the payloads of the waiting writes");
  mapping_.reset(static_cast<uint8_t*>(address), [size](uint8_t* bytes) { munmap(bytes, size); });
  return absl::OkStatus();
}

std::shared_ptr<const uint8_t> PayloadFile::LoadPayload(uint64_t offset, uint64_t length) {
  PETAL_CHECK(offset + length <= size_);
  // One write that waits for long must not keep the memory of the others.
  return {mapping_.get() + offset,
          [mapping = mapping_, length](uint8_t* bytes) { madvise(bytes, length, MADV_REMOVE); }};
}

}  // namespace petal
