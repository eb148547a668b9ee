#pragma once

#include <cstddef>

#include "base/units.h"

namespace petal {

// A payload has stopped if less than kMinPayloadProgress arrives within kPayloadTimeout.
inline constexpr size_t kMinPayloadProgress = 64 * kKiB;
inline constexpr Duration kPayloadTimeout = 1s;

// What NBD clients may use of a gateway. docs/nbd.md explains the resulting bounds.
struct NbdLimits {
  // Connections that have chosen a disk count only against that disk, so every disk can be served.
  size_t max_negotiations = 1024;
  size_t max_connections_per_disk = 16;
  // A disk with this many closed connections whose requests still wait accepts no new one.
  size_t max_closed_connections_per_disk = 128;
  // Whether every client counts as direct; see ConnectionFence.
  bool allows_multi_conn = false;
  // For how long the negotiation of a client that is not direct waits for the disk's ownership.
  Duration ownership_timeout = 15s;

  Duration negotiation_timeout = 30s;
  size_t max_option_bytes = 16 * kKiB;
  // A client that sends an option while this much output is unread is disconnected.
  size_t max_negotiation_output_bytes = 256 * kKiB;

  // Disk operations in flight. A connection exceeds its reservation only within both maximums.
  size_t reserved_operations_per_connection = 32;
  size_t max_operations_per_connection = 512;
  size_t max_operations_per_disk = 512;

  // Buffers and unsent replies that a connection may hold whatever the others hold. Longer reads
  // are split into operations of this size, and longer writes are large writes. A power of two.
  size_t reserved_bytes_per_connection = 2 * kMiB;
  // A connection exceeds its reservation only within all of these.
  size_t max_bytes_per_connection = 16 * kMiB;
  size_t max_bytes_per_disk = 32 * kMiB;
  size_t max_total_bytes = 48 * kMiB;

  // While its disks execute this many operations, or max_total_bytes, a server is saturated. All
  // connections of a disk then share one reservation for them, which shrinks in proportion if more
  // than max_reserving_disks are busy. A disk may always execute one operation.
  size_t saturation_operations = 1024;
  size_t max_reserving_disks = 16;

  // This long after its arrival, a large write neither waits for nor blocks those of other disks.
  Duration large_write_stall_timeout = 250ms;

  // Of unsent replies and unsubmitted payloads; see ClientMemory.
  size_t max_client_bytes = 256 * kMiB;
  Duration client_stall_timeout = 5s;
};

}  // namespace petal
