#pragma once

#include <algorithm>
#include <cstddef>

#include "gateway/nbd/nbd_resources.h"

namespace petal {

// The operations and memory of one connection, counted against its own, its disk's and the server's
// limits. A connection's reserved memory is available whatever the others hold.
class NbdConnectionUsage {
 public:
  NbdConnectionUsage(NbdResources& resources, NbdDiskUsage& disk)
      : resources_(resources), disk_(disk) {}

  NbdDiskUsage& GetDiskUsage() { return disk_; }
  size_t GetOperationCount() const { return operation_count_; }
  size_t GetBytes() const { return operation_bytes_ + output_bytes_; }

  // Returns whether another operation of `bytes` fits.
  bool HasCapacity(size_t bytes) const {
    const NbdLimits& limits = resources_.limits;
    if (operation_count_ >= limits.max_operations_per_connection ||
        (operation_count_ >= limits.reserved_operations_per_connection &&
         disk_.operation_count >= limits.max_operations_per_disk)) {
      return false;
    }
    return GetBytes() + bytes <= limits.reserved_bytes_per_connection ||
           (GetBytes() + bytes <= limits.max_bytes_per_connection &&
            disk_.bytes + bytes <= limits.max_bytes_per_disk &&
            resources_.total_bytes + bytes <= limits.max_total_bytes);
  }

  // Returns whether the disk may execute another operation of `bytes`.
  bool MayExecute(size_t bytes) const {
    const NbdLimits& limits = resources_.limits;
    if (disk_.execution.operation_count == 0 ||
        (resources_.execution.operation_count < limits.saturation_operations &&
         resources_.execution.bytes + bytes <= limits.max_total_bytes)) {
      return true;
    }
    const auto get_share = [&](size_t reservation) {
      return std::min(reservation,
                      reservation * limits.max_reserving_disks / resources_.busy_disk_count);
    };
    return disk_.execution.operation_count < get_share(limits.reserved_operations_per_connection) &&
           disk_.execution.bytes + bytes <= get_share(limits.reserved_bytes_per_connection);
  }

  void BeginExecution(size_t bytes) {
    if (disk_.execution.operation_count++ == 0) ++resources_.busy_disk_count;
    ++resources_.execution.operation_count;
    disk_.execution.bytes += bytes;
    resources_.execution.bytes += bytes;
  }

  void EndExecution(size_t bytes) {
    if (--disk_.execution.operation_count == 0) --resources_.busy_disk_count;
    --resources_.execution.operation_count;
    disk_.execution.bytes -= bytes;
    resources_.execution.bytes -= bytes;
  }

  void AddOperation(size_t bytes) {
    ++operation_count_;
    ++disk_.operation_count;
    SetBytes(operation_bytes_, operation_bytes_ + bytes);
  }

  void RemoveOperation(size_t bytes) {
    --operation_count_;
    --disk_.operation_count;
    SetBytes(operation_bytes_, operation_bytes_ - bytes);
  }

  // `bytes` is the stream's unsent output.
  void SetOutputBytes(size_t bytes) { SetBytes(output_bytes_, bytes); }

 private:
  void SetBytes(size_t& counter, size_t bytes) {
    disk_.bytes = disk_.bytes - counter + bytes;
    resources_.total_bytes = resources_.total_bytes - counter + bytes;
    counter = bytes;
  }

  NbdResources& resources_;
  NbdDiskUsage& disk_;
  size_t operation_count_ = 0;
  size_t operation_bytes_ = 0;
  size_t output_bytes_ = 0;
};

}  // namespace petal
