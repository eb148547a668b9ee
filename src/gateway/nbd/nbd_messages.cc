#include "gateway/nbd/nbd_messages.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace petal::nbd {
namespace {

// Returns the flags that `command` takes besides FUA, or nothing if it is not available.
std::optional<uint16_t> GetValidFlags(Command command, Features features) {
  switch (command) {
    case Command::kRead:
      return features.has_structured_replies ? kCommandFlagDontFragment : 0;
    case Command::kWrite:
    case Command::kDisconnect:
    case Command::kFlush:
    case Command::kTrim:
    case Command::kCache:
      return 0;
    case Command::kWriteZeroes:
      return kCommandFlagNoHole | kCommandFlagFastZero;
    case Command::kBlockStatus:
      if (features.has_allocation_context || features.bitmap_layer != 0)
        return kCommandFlagRequestOne;
      break;
  }
  return std::nullopt;
}

void WriteChunkHeader(ReplyStream& stream, const RequestHeader& request, ChunkType type,
                      size_t length, bool is_final) {
  const ChunkHeader header{.flags = is_final ? kChunkFlagDone : 0,
                           .type = type,
                           .cookie = request.cookie,
                           .length = length};
  stream.Write(GetStructBytes(header));
}

}  // namespace

Error ValidateRequest(const RequestHeader& request, const Disk& disk, Features features) {
  const Command command = request.command;
  const uint64_t offset = request.offset;
  const uint64_t length = request.length;
  const std::optional<uint16_t> valid_flags = GetValidFlags(command, features);
  if (!valid_flags || request.HasFlag(~(*valid_flags | kCommandFlagFua))) return Error::kInvalid;
  if (command == Command::kFlush)
    return offset == 0 && length == 0 ? Error::kNone : Error::kInvalid;

  const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
  if ((is_write || command == Command::kTrim) && disk.IsReadOnly()) return Error::kPermission;
  if (const uint64_t size = features.export_size; offset > size || length > size - offset) {
    return is_write ? Error::kNoSpace : Error::kInvalid;
  }
  if (length > Disk::kMaxTransferBytes &&
      (command == Command::kRead || command == Command::kWrite)) {
    return command == Command::kRead && features.has_structured_replies ? Error::kOverflow
                                                                        : Error::kInvalid;
  }
  // A block status reply must describe at least one byte.
  if (command == Command::kBlockStatus && length == 0) return Error::kInvalid;
  // Allocated zeros are ordinary writes.
  if (request.HasFlag(kCommandFlagNoHole) && request.HasFlag(kCommandFlagFastZero)) {
    return Error::kNotSupported;
  }
  return Error::kNone;
}

Error ConvertToError(const Status& disk_status) {
  switch (disk_status.code()) {
    case StatusCode::kOk:
      return Error::kNone;
    case StatusCode::kOutOfRange:
      return Error::kInvalid;
    case StatusCode::kPermissionDenied:
      return Error::kPermission;
    case StatusCode::kResourceExhausted:
      return Error::kNoSpace;
    default:
      return Error::kIo;
  }
}

void WriteFinalReply(ReplyStream& stream, const RequestHeader& request, Features features,
                     Error error) {
  const bool has_payload =
      request.command == Command::kRead || request.command == Command::kBlockStatus;
  if (!features.has_structured_replies || !(has_payload || stream.HasStartedReply())) {
    stream.Write(GetStructBytes(SimpleReply{.error = error, .cookie = request.cookie}));
  } else if (error == Error::kNone) {
    WriteChunkHeader(stream, request, ChunkType::kNone, 0, /*is_final=*/true);
  } else {
    const struct {
      BigEndian<Error> error;
      BigEndian<uint16_t> message_length;
    } payload{error, 0};
    WriteChunkHeader(stream, request, ChunkType::kError, sizeof(payload), /*is_final=*/true);
    stream.Write(GetStructBytes(payload));
  }
}

void WriteDataChunkHeader(ReplyStream& stream, const RequestHeader& request, uint64_t offset,
                          uint32_t length, bool is_final) {
  WriteChunkHeader(stream, request, ChunkType::kOffsetData, sizeof(offset) + length, is_final);
  stream.Write(GetStructBytes(BigEndian(offset)));
}

uint32_t WriteBlockStatusChunk(ReplyStream& stream, const RequestHeader& request,
                               uint32_t context_id, std::span<const DiskExtent> extents,
                               bool is_final) {
  const size_t max_count = request.HasFlag(kCommandFlagRequestOne) ? 1 : kMaxBlockDescriptorCount;
  std::vector<BlockDescriptor> descriptors;
  uint32_t remaining = request.length;
  for (const DiskExtent& extent : extents) {
    const auto length = static_cast<uint32_t>(std::min<uint64_t>(extent.length, remaining));
    if (length == 0) continue;
    uint32_t state = extent.is_allocated ? 0 : kStateHole | kStateZero;
    if (context_id == kBitmapContextId) state = extent.is_changed ? kStateDirty : 0;
    if (descriptors.empty() || descriptors.back().state != state) {
      if (descriptors.size() == max_count) break;
      descriptors.push_back({0, state});
    }
    descriptors.back().length = descriptors.back().length + length;
    remaining -= length;
  }
  PETAL_CHECK(!descriptors.empty());
  WriteChunkHeader(stream, request, ChunkType::kBlockStatus,
                   sizeof(context_id) + descriptors.size() * sizeof(BlockDescriptor), is_final);
  stream.Write(GetStructBytes(BigEndian(context_id)));
  for (const BlockDescriptor& descriptor : descriptors) stream.Write(GetStructBytes(descriptor));
  return request.length - remaining;
}

}  // namespace petal::nbd
