#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "client/requests/requester.h"

namespace petal {

// The data of an unfinished write. It does not change while the other fields are the same.
struct WritePayload {
  const void* request = nullptr;
  DiskRequestId request_id = 0;
  Time start_time;
  ByteSpan data;
};

// Holds the data of unfinished writes during a handover, outside the saved message.
class PayloadStore {
 public:
  // Returns the offset for LoadPayload, or nothing if the message must hold the data.
  virtual std::optional<uint64_t> SavePayload(const WritePayload& payload) = 0;
  // The result may outlive this object.
  virtual std::shared_ptr<const uint8_t> LoadPayload(uint64_t offset, uint64_t length) = 0;

 protected:
  ~PayloadStore() = default;
};

}  // namespace petal
