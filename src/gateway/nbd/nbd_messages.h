#pragma once

#include <cstdint>
#include <span>

#include "client/disk.h"
#include "gateway/nbd/nbd_protocol.h"
#include "gateway/nbd/reply_stream.h"

// The checks and replies of the transmission phase.
namespace petal::nbd {

inline constexpr size_t kMaxBlockDescriptorCount = 4096;

// Returns the error with which to refuse a request, or kNone.
Error ValidateRequest(const RequestHeader& request, const Disk& disk, Features features);

Error ConvertToError(const Status& disk_status);

// Ends the reply to `request`. Without structured replies, a successful read's data follows this.
void WriteFinalReply(ReplyStream& stream, const RequestHeader& request, Features features,
                     Error error);

// `length` bytes of data must follow.
void WriteDataChunkHeader(ReplyStream& stream, const RequestHeader& request, uint64_t offset,
                          uint32_t length, bool is_final);

// Writes one context's part of the reply to a block status request. `extents` must not be empty.
// Returns the number of bytes that it describes.
uint32_t WriteBlockStatusChunk(ReplyStream& stream, const RequestHeader& request,
                               uint32_t context_id, std::span<const DiskExtent> extents,
                               bool is_final);

}  // namespace petal::nbd
