#include "gateway/vhost_user/message_socket.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <utility>

#include "runtime/uring/socket.h"

namespace petal::vhost_user {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxRegionCount * sizeof(int))> bytes{};
};

}  // namespace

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
  iovec vector{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (file != nullptr) {
    const int descriptor = file->Get();
    message.msg_control = &control;
    message.msg_controllen = CMSG_SPACE(sizeof(descriptor));
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(sizeof(descriptor));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &descriptor, sizeof(descriptor));
  }
  const ssize_t size = sendmsg(socket.Get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_equal(size, bytes.size())) return absl::OkStatus();
  return MakeConnectionError(size < 0 ? errno : EAGAIN);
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
  iovec vector{buffer.data(), buffer.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  const ssize_t size = recvmsg(socket_.Get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return 0;
  if (size <= 0) return MakeConnectionError(size < 0 ? errno : ECONNRESET);
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (ByteSpan data(CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0)); !data.empty();
         data = data.subspan(sizeof(int))) {
      message_.files.emplace_back(LoadStruct<int>(data));
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0 || message_.files.size() > kMaxRegionCount) {
    return absl::InvalidArgumentError(
        "a message has over 8 file descriptors, or the limit on open files is reached");
  }
  return size;
}

}  // namespace petal::vhost_user
