#pragma once

#include "blockstore/block_buffer.h"
#include "runtime/device.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal::blockstore {

// Device operations for coroutines. A coroutine must await each before it frees the buffer.
struct DeviceIo {
  Future<Status> Read(uint64_t location, MutableByteSpan buffer) const {
    Future<Status> result(loop);
    device.Read(location * kBlockSize, buffer, result.GetSetter());
    return result;
  }

  Future<Status> Flush() const {
    Future<Status> result(loop);
    device.Flush(result.GetSetter());
    return result;
  }

  Future<Status> WriteDurably(uint64_t location, ByteSpan data) const {
    Future<Status> result(loop);
    device.WriteDurably(location * kBlockSize, data, result.GetSetter());
    return result;
  }

  EventLoop& loop;
  Device& device;
};

}  // namespace petal::blockstore
