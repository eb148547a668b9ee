#pragma once

#include <map>
#include <span>
#include <tuple>

#include "base/status.h"
#include "client/payload_store.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// A PayloadStore in a memory file. The successor maps it, and so copies nothing.
class PayloadFile final : public PayloadStore {
 public:
  // Copies a payload only at its first call.
  std::optional<uint64_t> SavePayload(const WritePayload& payload) override;
  // Saves those of `payloads` that started before `end_time`, until it has copied `byte_limit`.
  // Returns true if it has stopped at that limit.
  bool SavePayloadsBefore(std::span<const WritePayload> payloads, Time end_time,
                          uint64_t byte_limit);
  uint64_t GetCopiedBytes() const { return copied_bytes_; }
  // It is not open if no payload was saved.
  const FileDescriptor& GetFile() const { return file_; }

  // Call it before LoadPayload.
  Status MapFile(const FileDescriptor& file);
  std::shared_ptr<const uint8_t> LoadPayload(uint64_t offset, uint64_t length) override;

 private:
  FileDescriptor file_;
  uint64_t size_ = 0;
  uint64_t copied_bytes_ = 0;
  // By the fields of a WritePayload that identify it.
  std::map<std::tuple<const void*, DiskRequestId, Time>, uint64_t> offsets_;
  std::shared_ptr<uint8_t> mapping_;
};

}  // namespace petal
