#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

// The wire format of https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md.
namespace petal::nbd {

// An integer or enumeration in network byte order, with an alignment of 1.
template <typename T>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(T value) {  // NOLINT(google-explicit-constructor)
    auto bits = static_cast<uint64_t>(value);
#pragma GCC unroll 8
    for (size_t index = sizeof(T); index > 0; --index, bits >>= 8) bytes_[index - 1] = bits & 0xff;
  }

  operator T() const {  // NOLINT(google-explicit-constructor)
    uint64_t bits = 0;
#pragma GCC unroll 8
    for (const uint8_t byte : bytes_) bits = bits << 8 | byte;
    return static_cast<T>(bits);
  }

 private:
  std::array<uint8_t, sizeof(T)> bytes_{};
};

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

// Handshake and client flags.
inline constexpr uint16_t kFlagFixedNewstyle = 1 << 0;
inline constexpr uint16_t kFlagNoZeroes = 1 << 1;

// Transmission flags.
inline constexpr uint16_t kFlagHasFlags = 1 << 0;
inline constexpr uint16_t kFlagReadOnly = 1 << 1;
inline constexpr uint16_t kFlagSendFlush = 1 << 2;
inline constexpr uint16_t kFlagSendFua = 1 << 3;
inline constexpr uint16_t kFlagSendTrim = 1 << 5;
inline constexpr uint16_t kFlagSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kFlagSendDontFragment = 1 << 7;
inline constexpr uint16_t kFlagCanMultiConn = 1 << 8;
inline constexpr uint16_t kFlagSendCache = 1 << 10;
inline constexpr uint16_t kFlagSendFastZero = 1 << 11;

inline constexpr uint16_t kCommandFlagFua = 1 << 0;
inline constexpr uint16_t kCommandFlagNoHole = 1 << 1;
inline constexpr uint16_t kCommandFlagDontFragment = 1 << 2;
inline constexpr uint16_t kCommandFlagRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFlagFastZero = 1 << 4;

inline constexpr uint16_t kChunkFlagDone = 1 << 0;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;  // The server's choice.
// An earlier snapshot's name follows. The flag is that of QEMU's docs/interop/nbd.rst.
inline constexpr std::string_view kBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kBitmapContextId = 2;
inline constexpr uint32_t kStateDirty = 1;
inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorPolicy = 0x80000002,
  kErrorInvalid = 0x80000003,
  kErrorTlsRequired = 0x80000005,
  kErrorUnknown = 0x80000006,
  kErrorTooBig = 0x80000009,
};

enum class InfoType : uint16_t { kExport = 0, kBlockSize = 3 };

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

enum class ChunkType : uint16_t { kNone = 0, kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

enum class Error : uint32_t {
  kNone = 0,
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kOverflow = 75,
  kNotSupported = 95,
};

struct Greeting {
  BigEndian<uint64_t> magic = kGreetingMagic;
  BigEndian<uint64_t> option_magic = kOptionMagic;
  BigEndian<uint16_t> flags = kFlagFixedNewstyle | kFlagNoZeroes;
};

struct OptionHeader {
  BigEndian<uint64_t> magic = kOptionMagic;
  BigEndian<Option> option;
  BigEndian<uint32_t> length;
};

struct OptionReplyHeader {
  BigEndian<uint64_t> magic = kOptionReplyMagic;
  BigEndian<Option> option;
  BigEndian<OptionReply> type;
  BigEndian<uint32_t> length;
};

struct ExportInfo {
  BigEndian<uint64_t> size;
  BigEndian<uint16_t> flags;
};

struct BlockSizeInfo {
  BigEndian<uint32_t> minimum;
  BigEndian<uint32_t> preferred;
  BigEndian<uint32_t> maximum;
};

struct RequestHeader {
  bool HasFlag(uint16_t flag) const { return (flags & flag) != 0; }

  BigEndian<uint32_t> magic = kRequestMagic;
  BigEndian<uint16_t> flags;
  BigEndian<Command> command;
  BigEndian<uint64_t> cookie;
  BigEndian<uint64_t> offset;
  BigEndian<uint32_t> length;
};

struct SimpleReply {
  BigEndian<uint32_t> magic = kSimpleReplyMagic;
  BigEndian<Error> error;
  BigEndian<uint64_t> cookie;
};

struct ChunkHeader {
  BigEndian<uint32_t> magic = kChunkMagic;
  BigEndian<uint16_t> flags;
  BigEndian<ChunkType> type;
  BigEndian<uint64_t> cookie;
  BigEndian<uint32_t> length;
};

struct BlockDescriptor {
  BigEndian<uint32_t> length;
  BigEndian<uint32_t> state;
};

// What a client has negotiated for the transmission phase.
struct Features {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  // The size that the client was told. The disk may have grown since.
  uint64_t export_size = 0;
  // The snapshot of the dirty bitmap; 0 if none is selected.
  uint32_t bitmap_layer = 0;
  // No proxy can hide that the client has closed; see ConnectionFence.
  bool is_direct = true;
  // The client reconnects, and sends its unanswered requests again.
  bool repeats_requests = false;
};

}  // namespace petal::nbd
