#pragma once

#include <cstdint>

#include "client/disk.h"
#include "gateway/vhost_user/virtqueue.h"

// The virtio-blk device's features, configuration space and request format.
namespace petal::vhost_user {

// A validated request.
struct BlockRequest {
  enum class Kind {
    // Completes with `status`, without an operation.
    kNone,
    kGetId,
    kRead,
    kWrite,
    kZero,
    kAllocatedZero,
  };

  Kind kind = Kind::kNone;
  // In bytes, within the disk. The length of a disk operation is not 0.
  uint64_t offset = 0;
  uint64_t length = 0;
  uint8_t status = VIRTIO_BLK_S_OK;
};

uint64_t GetBlockFeatures(const Disk& disk);
virtio_blk_config GetBlockConfig(const Disk& disk);

// `chain.writable` must not be empty: its last byte takes the status.
BlockRequest ParseBlockRequest(const GuestMemory& memory, const DescriptorChain& chain,
                               const Disk& disk);

}  // namespace petal::vhost_user
