#include "gateway/vhost_user/event_fd.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/uio.h>

#include <filesystem>
#include <utility>

namespace petal::vhost_user {

Status CheckIsEventFd(const FileDescriptor& file) {
  std::error_code error;
  const std::filesystem::path target =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.Get()), error);
  if (target == "anon_inode:[eventfd]") return absl::OkStatus();
  return absl::InvalidArgumentError("the file descriptor is not an eventfd");
}

EventSender::EventSender(Ring& ring, FileDescriptor file)
    : file_(std::move(file)), write_(ring, [this](int) {
        if (std::exchange(needs_another_write_, false)) Signal();
      }) {}

void EventSender::Signal() {
  static constexpr uint64_t kIncrement = 1;
  if (write_.IsPending()) {
    needs_another_write_ = true;
  } else {
    io_uring_prep_write(write_.Start(), file_.Get(), &kIncrement, sizeof(kIncrement), 0);
  }
}

EventReceiver::EventReceiver(Ring& ring, FileDescriptor file, Callback on_event)
    : file_(std::move(file)),
      on_event_(std::move(on_event)),
      poll_(ring, [this](int) { HandleReadable(); }) {
  poll_.StartPoll(file_.Get(), POLLIN);
}

void EventReceiver::HandleReadable() {
  uint64_t count = 0;
  const iovec vector{&count, sizeof(count)};
  // The other process can clear O_NONBLOCK.
  static_cast<void>(preadv2(file_.Get(), &vector, 1, -1, RWF_NOWAIT) < 0);
  poll_.StartPoll(file_.Get(), POLLIN);
  on_event_();
}

}  // namespace petal::vhost_user
