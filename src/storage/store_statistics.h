#pragma once

#include <cstdint>

#include "base/metrics.h"

namespace petal {

// What one store has done since the server started.
struct StoreStatistics {
  RequestStatistics reads;
  // Includes requests that write zeros, with a length of 0.
  RequestStatistics writes;
  // Blocks of data or metadata that were unreadable or failed verification. See IntegrityReporter.
  uint64_t checksum_error_count = 0;
  // Client requests that damaged or lost records have failed.
  uint64_t data_loss_count = 0;
  // Damaged records that were restored from a peer. Unlike the errors, none is counted twice.
  uint64_t restored_block_count = 0;
  uint64_t scrubbed_bytes = 0;
};

}  // namespace petal
