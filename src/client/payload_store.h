#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"

namespace petal {

// Holds the data of unfinished writes during a handover, outside the saved message.
class PayloadStore {
 public:
  // Returns the offset for LoadPayload, or nothing if the message must hold the data.
  virtual std::optional<uint64_t> SavePayload(ByteSpan data) = 0;
  // The result may outlive this object.
  virtual std::shared_ptr<const uint8_t> LoadPayload(uint64_t offset, uint64_t length) = 0;

 protected:
  ~PayloadStore() = default;
};

}  // namespace petal
