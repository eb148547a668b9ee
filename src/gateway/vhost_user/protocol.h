#pragma once

#include <cstddef>
#include <cstdint>

// The messages of the vhost-user protocol, from docs/interop/vhost-user.rst of QEMU 7.2.
namespace petal::vhost_user {

enum class Request : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogFd = 7,
  kSetVringSize = 8,
  kSetVringAddress = 9,
  kSetVringBase = 10,
  kGetVringBase = 11,
  kSetVringKick = 12,
  kSetVringCall = 13,
  kSetVringError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetVringEnable = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kGetInflightFd = 31,
  kSetInflightFd = 32,
  kSetStatus = 39,
  kGetStatus = 40,
};

// On the back-end channel.
inline constexpr Request kConfigChangeRequest{2};

inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kFlagReply = 4;
inline constexpr uint32_t kFlagNeedsReply = 8;

// Beside the virtio features.
inline constexpr uint64_t kFeatureProtocolFeatures = 1ULL << 30;

inline constexpr uint64_t kProtocolMultipleQueues = 1ULL << 0;
inline constexpr uint64_t kProtocolReplyAck = 1ULL << 3;
inline constexpr uint64_t kProtocolBackEndChannel = 1ULL << 5;
inline constexpr uint64_t kProtocolConfig = 1ULL << 9;
inline constexpr uint64_t kProtocolInflight = 1ULL << 12;
inline constexpr uint64_t kProtocolStatus = 1ULL << 16;

inline constexpr size_t kMaxRegionCount = 8;
// The messages that carry an eventfd have 8 bits for the queue's index.
inline constexpr uint32_t kMaxQueueCount = 256;
inline constexpr uint64_t kVringHasNoDescriptor = 1 << 8;
inline constexpr size_t kMaxConfigSize = 256;
inline constexpr size_t kMaxPayloadSize = 512;

struct Header {
  Request request{};
  uint32_t flags = kVersion;
  uint32_t size = 0;
};

struct VringState {
  uint32_t index = 0;
  uint32_t value = 0;
};

// The first three addresses are in the front end's address space.
struct VringAddress {
  uint32_t index = 0;
  uint32_t flags = 0;
  uint64_t descriptors = 0;
  uint64_t used = 0;
  uint64_t available = 0;
  uint64_t used_guest_address = 0;
};

// `region_count` MemoryRegion entries follow.
struct MemoryTableHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint64_t user_address = 0;
  uint64_t file_offset = 0;
};

// `size` bytes of the configuration space follow.
struct ConfigHeader {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
};

struct InflightDescription {
  uint64_t size = 0;
  uint64_t file_offset = 0;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

}  // namespace petal::vhost_user
