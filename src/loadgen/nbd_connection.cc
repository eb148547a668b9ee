#include "loadgen/nbd_connection.h"

#include <fmt/format.h>
#include <linux/nbd.h>

#include <algorithm>
#include <array>

#include "base/units.h"

namespace petal::bench {
namespace {

// The kernel's header defines the constants of the transmission phase only.
constexpr std::string_view kGreeting = "NBDMAGICIHAVEOPT";
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint16_t kFlagFixedNewstyle = 1;
constexpr uint32_t kOptionGo = 7;
constexpr uint32_t kReplyAck = 1;
constexpr uint32_t kReplyInfo = 3;
constexpr uint32_t kReplyErrorBit = uint32_t{1} << 31;
constexpr uint16_t kInfoExport = 0;
constexpr uint32_t kErrorShutdown = 108;
constexpr size_t kMaxOptionReplyBytes = 64 * kKiB;

// Removes a big-endian integer from the start of `bytes`.
template <typename T>
T TakeInteger(ByteSpan& bytes) {
  auto digits = LoadStruct<std::array<uint8_t, sizeof(T)>>(bytes);
  bytes = bytes.subspan(sizeof(T));
  std::ranges::reverse(digits);
  return std::bit_cast<T>(digits);
}

// Writes the big-endian encoding of each integer, as wide as its type.
template <typename... Integers>
void WriteIntegers(Stream& stream, Integers... values) {
  std::array<uint8_t, (sizeof(Integers) + ...)> bytes;
  uint8_t* output = bytes.data();
  ((output = std::ranges::reverse_copy(GetStructBytes(values), output).out), ...);
  stream.Write(bytes);
}

}  // namespace

NbdConnection::NbdConnection(Network& network, const NbdUri& uri, Handler& handler)
    : handler_(handler), export_name_(uri.export_name), stream_(network.Connect(uri.address)) {
  stream_->SetHandler(this);
}

void NbdConnection::SendRequest(NbdCommand command, uint64_t cookie, uint64_t offset,
                                uint32_t length, ByteSpan payload) {
  const uint32_t flags_and_type =
      static_cast<uint32_t>(command) | (command == NbdCommand::kRead ? 0 : NBD_CMD_FLAG_FUA);
  WriteIntegers(*stream_, uint32_t{NBD_REQUEST_MAGIC}, flags_and_type, cookie, offset, length);
  if (!payload.empty()) stream_->Write(payload);
}

size_t NbdConnection::OnData(ByteSpan data) {
  size_t position = 0;
  while (true) {
    const StatusOr<size_t> length = ConsumeMessage(data.subspan(position));
    if (!length.ok()) {
      stream_.reset();
      handler_.OnDisconnected(length.status());
      return position;
    }
    if (*length == 0) return position;
    position += *length;
  }
}

StatusOr<size_t> NbdConnection::ConsumeMessage(ByteSpan data) {
  if (state_ == State::kReplyHeader) return ConsumeReplyHeader(data);
  if (state_ == State::kReplyData) return ConsumeReplyData(data);
  return state_ == State::kGreeting ? ConsumeGreeting(data) : ConsumeOptionReply(data);
}

StatusOr<size_t> NbdConnection::ConsumeGreeting(ByteSpan data) {
  constexpr size_t kLength = kGreeting.size() + sizeof(uint16_t);
  if (data.size() < kLength) return 0;
  ByteSpan flags = data.subspan(kGreeting.size());
  if (!AsStringView(data).starts_with(kGreeting) ||
      (TakeInteger<uint16_t>(flags) & kFlagFixedNewstyle) == 0) {
    return absl::InternalError("the peer is not a fixed newstyle NBD server");
  }
  const auto name_length = static_cast<uint32_t>(export_name_.size());
  const uint32_t option_length = sizeof(name_length) + name_length + sizeof(uint16_t);
  WriteIntegers(*stream_, uint32_t{kFlagFixedNewstyle}, kOptionMagic, kOptionGo, option_length,
                name_length);
  stream_->Write(AsBytes(export_name_));
  WriteIntegers(*stream_, /*information request count*/ uint16_t{0});
  state_ = State::kOptionReply;
  return kLength;
}

StatusOr<size_t> NbdConnection::ConsumeOptionReply(ByteSpan data) {
  constexpr size_t kHeaderLength = 20;
  constexpr size_t kExportInfoLength = 12;
  if (data.size() < kHeaderLength) return 0;
  const auto magic = TakeInteger<uint64_t>(data);
  const auto option = TakeInteger<uint32_t>(data);
  const auto type = TakeInteger<uint32_t>(data);
  const auto length = TakeInteger<uint32_t>(data);
  if (magic != kOptionReplyMagic || option != kOptionGo || length > kMaxOptionReplyBytes) {
    return absl::InternalError("the NBD server sent an invalid option reply");
  }
  if (data.size() < length) return 0;
  if ((type & kReplyErrorBit) != 0) {
    return absl::NotFoundError(fmt::format("the NBD server refused export '{}' with error {}: {}",
                                           export_name_, type & ~kReplyErrorBit,
                                           AsStringView(data.first(length))));
  }
  if (type == kReplyInfo && length == kExportInfoLength &&
      TakeInteger<uint16_t>(data) == kInfoExport) {
    const auto size = TakeInteger<uint64_t>(data);
    const auto flags = TakeInteger<uint16_t>(data);
    if ((flags & (NBD_FLAG_READ_ONLY | NBD_FLAG_SEND_FUA)) == 0) {
      return absl::InternalError("the NBD server has no forced unit access for durable writes");
    }
    export_ = {size, (flags & NBD_FLAG_READ_ONLY) != 0};
  } else if (type == kReplyAck) {
    if (!export_.has_value()) return absl::InternalError("the NBD server sent no export size");
    state_ = State::kReplyHeader;
    handler_.OnNegotiated(*export_);
  }
  return kHeaderLength + length;
}

StatusOr<size_t> NbdConnection::ConsumeReplyHeader(ByteSpan data) {
  if (data.size() < sizeof(nbd_reply)) return 0;
  const auto magic = TakeInteger<uint32_t>(data);
  const auto error = TakeInteger<uint32_t>(data);
  reply_cookie_ = TakeInteger<uint64_t>(data);
  const std::optional<MutableByteSpan> buffer = handler_.FindReplyBuffer(reply_cookie_);
  if (magic != NBD_REPLY_MAGIC || !buffer.has_value()) {
    return absl::InternalError("the NBD server sent a reply that matches no request");
  }
  if (error == kErrorShutdown) return absl::UnavailableError("the NBD server is shutting down");
  if (error != 0) {
    // NBD's error values are those of Linux.
    handler_.OnReply(reply_cookie_, absl::ErrnoToStatus(static_cast<int>(error), "NBD error"));
  } else if (buffer->empty()) {
    handler_.OnReply(reply_cookie_, absl::OkStatus());
  } else {
    unfilled_buffer_ = *buffer;
    state_ = State::kReplyData;
  }
  return sizeof(nbd_reply);
}

size_t NbdConnection::ConsumeReplyData(ByteSpan data) {
  const size_t length = std::min(data.size(), unfilled_buffer_.size());
  std::copy_n(data.begin(), length, unfilled_buffer_.begin());
  unfilled_buffer_ = unfilled_buffer_.subspan(length);
  if (unfilled_buffer_.empty()) {
    state_ = State::kReplyHeader;
    handler_.OnReply(reply_cookie_, absl::OkStatus());
  }
  return length;
}

}  // namespace petal::bench
