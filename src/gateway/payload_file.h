#pragma once

#include "base/status.h"
#include "client/payload_store.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// A PayloadStore in a memory file. The successor maps it, and so copies nothing.
class PayloadFile final : public PayloadStore {
 public:
  std::optional<uint64_t> SavePayload(ByteSpan data) override;
  // It is not open if no payload was saved.
  FileDescriptor TakeFile() { return std::move(file_); }

  // Call it before LoadPayload.
  Status MapFile(const FileDescriptor& file);
  std::shared_ptr<const uint8_t> LoadPayload(uint64_t offset, uint64_t length) override;

 private:
  FileDescriptor file_;
  uint64_t size_ = 0;
  std::shared_ptr<uint8_t> mapping_;
};

}  // namespace petal
