#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "runtime/device.h"
#include "runtime/event_loop.h"

namespace petal {

// 0 means unlimited.
struct DeviceRateLimit {
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;
  // Optional. Returns the present factor on all service times.
  std::function<int64_t()> get_slowdown;
};

// Wraps `device` in a FIFO queue with one server, for capacity experiments. The service time of a
// read or write is the larger of 1 / operations_per_second and length / bytes_per_second; that of
// a flush is 0. An operation completes when both the queue and `device` have completed it.
std::unique_ptr<Device> LimitDeviceRate(EventLoop& loop, std::unique_ptr<Device> device,
                                        DeviceRateLimit limit);

}  // namespace petal
