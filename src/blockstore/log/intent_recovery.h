#pragma once

#include "blockstore/log/recovery.h"

namespace petal::blockstore {

// Advances `store.last` through the frames that follow it, and adds their blocks to
// `store.frame_blocks`. The resulting commit names no ring position. It has the loss mark unless
// the next frame was provably never acknowledged. Writes nothing.
Task<> ReadIntentLog(DeviceIo io, RecoveredStore& store);

// Makes `store.frame_blocks` durable at their locations, and clears them.
Task<Status> WriteFrameBlocks(DeviceIo io, RecoveredStore& store);

// A read-only view of `device` in which `blocks` are written already. If such a block is unreadable
// on the device, only a read of that block alone succeeds.
class OverlayDevice final : public Device {
 public:
  OverlayDevice(Device& device, const BlockRepairs& blocks) : device_(device), blocks_(blocks) {}

  uint64_t GetSize() const override { return device_.GetSize(); }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override;
  void Write(uint64_t, ByteSpan, StatusCallback) override { PETAL_CHECK(false); }
  void Flush(StatusCallback) override { PETAL_CHECK(false); }

 private:
  Device& device_;
  const BlockRepairs& blocks_;
};

}  // namespace petal::blockstore
