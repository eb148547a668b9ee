#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <set>

#include "base/status.h"

namespace petal {

// Keeps the serials of revoked credentials for a gateway's next process. Thread-safe.
class RevocationFile {
 public:
  // Returns the stored serials, or none if the file is absent.
  StatusOr<std::set<uint64_t>> Open(const std::filesystem::path& path);
  // If one of `serials` is new, it blocks until the file is durable. It logs a failure.
  void AddSerials(const std::set<uint64_t>& serials);

 private:
  std::mutex mutex_;
  std::filesystem::path path_;
  std::set<uint64_t> stored_serials_;
};

}  // namespace petal
