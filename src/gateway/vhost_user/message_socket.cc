#include "gateway/vhost_user/message_socket.h"

#include <fmt/format.h>
#include <poll.h>

#include <cerrno>
#include <utility>

#include "runtime/file_passing.h"

namespace petal::vhost_user {

StatusOr<FileDescriptor> Message::TakeFile() {
  if (files.size() == 1) return std::move(files[0]);
  return absl::InvalidArgumentError(
      fmt::format("expected one file descriptor, but got {}", files.size()));
}

Status SendMessage(const FileDescriptor& socket, Header header, ByteSpan payload,
                   const FileDescriptor* file) {
  header.size = payload.size();
  std::string bytes(AsStringView(GetStructBytes(header)));
  bytes += AsStringView(payload);
  const int descriptor = file != nullptr ? file->Get() : -1;
  return SendWithFiles(socket, AsBytes(bytes), std::span(&descriptor, file != nullptr ? 1 : 0));
}

MessageSocket::MessageSocket(Ring& ring, FileDescriptor socket, MessageCallback on_message)
    : socket_(std::move(socket)),
      on_message_(std::move(on_message)),
      poll_(ring, [this](int) { HandleReadable(); }) {
  poll_.StartPoll(socket_.Get(), POLLIN);
}

void MessageSocket::HandleReadable() {
  const StatusOr<bool> is_complete = ReceiveMessage();
  if (!is_complete.ok()) return on_message_(is_complete.status());
  poll_.StartPoll(socket_.Get(), POLLIN);
  if (!*is_complete) return;
  received_size_ = 0;
  on_message_(std::exchange(message_, {}));
}

StatusOr<bool> MessageSocket::ReceiveMessage() {
  Header& header = message_.header;
  // It never reads beyond the message, because the next one's file descriptors would arrive too.
  while (received_size_ < sizeof(header) + message_.payload.size()) {
    const MutableByteSpan header_bytes(reinterpret_cast<uint8_t*>(&header), sizeof(header));
    const MutableByteSpan buffer =
        received_size_ < sizeof(header)
            ? header_bytes.subspan(received_size_)
            : MutableByteSpan(message_.payload).subspan(received_size_ - sizeof(header));
    PETAL_ASSIGN_OR_RETURN(const size_t size, ReceiveBytes(buffer));
    if (size == 0) return false;
    received_size_ += size;
    if (received_size_ != sizeof(header)) continue;
    if ((header.flags & kVersionMask) != kVersion || header.size > kMaxPayloadSize) {
      return absl::InvalidArgumentError(
          fmt::format("invalid message flags {:#x} or size {}", header.flags, header.size));
    }
    message_.payload.resize(header.size);
  }
  return true;
}

StatusOr<size_t> MessageSocket::ReceiveBytes(MutableByteSpan buffer) {
  StatusOr<size_t> size = ReceiveWithFiles(socket_, buffer, message_.files);
  if (message_.files.size() > kMaxRegionCount)
    return absl::InvalidArgumentError("a message has over 8 file descriptors");
  return size;
}

}  // namespace petal::vhost_user
