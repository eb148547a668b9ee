#include "runtime/file_passing.h"

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <utility>

#include "runtime/uring/socket.h"

namespace petal {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxPassedFileCount * sizeof(int))> bytes{};
};

}  // namespace

Status SendWithFiles(const FileDescriptor& socket, ByteSpan data, std::span<const int> files) {
  PETAL_CHECK(files.size() <= kMaxPassedFileCount);
  iovec vector{const_cast<uint8_t*>(data.data()), data.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (!files.empty()) {
    message.msg_control = &control;
    message.msg_controllen = CMSG_SPACE(files.size_bytes());
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(files.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), files.data(), files.size_bytes());
  }
  const ssize_t size = sendmsg(socket.Get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_equal(size, data.size())) return absl::OkStatus();
  return MakeConnectionError(size < 0 ? errno : EAGAIN);
}

StatusOr<size_t> ReceiveWithFiles(const FileDescriptor& socket, MutableByteSpan buffer,
                                  std::vector<FileDescriptor>& files) {
  iovec vector{buffer.data(), buffer.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  const ssize_t size = recvmsg(socket.Get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return 0;
  if (size <= 0) return MakeConnectionError(size < 0 ? errno : ECONNRESET);
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (ByteSpan data(CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0)); !data.empty();
         data = data.subspan(sizeof(int))) {
      files.emplace_back(LoadStruct<int>(data));
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    return absl::ResourceExhaustedError("the limit on open files (ulimit -n) is reached");
  }
  return size;
}

}  // namespace petal
