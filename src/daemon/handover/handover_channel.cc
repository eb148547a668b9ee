#include "daemon/handover/handover_channel.h"

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "base/parse.h"
#include "runtime/file_passing.h"
#include "runtime/files.h"

namespace petal {
namespace {

constexpr int kMessageFileBlockSize = 128 * kKiB;
constexpr Duration kHandoverSendTimeout = 1s;

Status MakeEndedError() { return absl::AbortedError("the other process has ended the handover"); }

}  // namespace

StatusOr<FileDescriptor> WriteMessageFile(const google::protobuf::MessageLite& message) {
  FileDescriptor file(memfd_create("petal-handover", MFD_CLOEXEC));
  google::protobuf::io::FileOutputStream output(file.Get(), kMessageFileBlockSize);
  if (file.IsOpen() && message.SerializeToZeroCopyStream(&output) && output.Flush()) return file;
  return MakeFileError("write", "a handover message");
}

Status ReadMessageFile(const FileDescriptor& file, google::protobuf::MessageLite& message) {
  google::protobuf::io::FileInputStream input(file.Get(), kMessageFileBlockSize);
  if (lseek(file.Get(), 0, SEEK_SET) == 0 && message.ParseFromZeroCopyStream(&input))
    return absl::OkStatus();
  return absl::DataLossError("a handover message is malformed");
}

StatusOr<HandoverChannel> HandoverChannel::Create(FileDescriptor socket, int interrupt_descriptor) {
  HandoverChannel channel(std::move(socket), interrupt_descriptor);
  socklen_t length = sizeof(channel.peer_);
  if (getsockopt(channel.socket_.Get(), SOL_SOCKET, SO_PEERCRED, &channel.peer_, &length) != 0) {
    return MakeFileError("inspect", "the handover socket");
  }
  if (channel.peer_.uid == geteuid()) return channel;
  return absl::PermissionDeniedError(
      fmt::format("the other process has uid {}, and this one {}", channel.peer_.uid, geteuid()));
}

Status HandoverChannel::WaitForSocket(int16_t events, std::optional<Duration> timeout) const {
  std::array<pollfd, 2> requests = {{{socket_.Get(), events}, {interrupt_descriptor_, POLLIN}}};
  const int timeout_ms = timeout ? static_cast<int>(*timeout / 1ms) : -1;
  const auto ready_count = TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), timeout_ms));
  if (ready_count < 0) return MakeFileError("poll", "the handover socket");
  if (requests[1].revents != 0) return absl::CancelledError("this process is being stopped");
  if (ready_count != 0) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("the other process has not answered within {}", FormatDuration(*timeout)));
}

Status HandoverChannel::WaitWithoutMessage(Duration duration) const {
  const Status status = WaitForSocket(POLLIN, duration);
  if (status.ok()) return MakeEndedError();
  return absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
}

Status HandoverChannel::SendMessage(const pb::HandoverMessage& message, std::vector<int> files) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor message_file, WriteMessageFile(message));
  files.push_back(message_file.Get());
  for (std::span<const int> unsent = files; !unsent.empty();) {
    const std::span batch = unsent.first(std::min(unsent.size(), kMaxPassedFileCount));
    unsent = unsent.subspan(batch.size());
    const auto step = static_cast<uint8_t>(unsent.empty() ? message.step_case() : 0);
    PETAL_RETURN_IF_ERROR(WaitForSocket(POLLOUT, kHandoverSendTimeout));
    PETAL_RETURN_IF_ERROR(SendWithFiles(socket_, {&step, 1}, batch));
  }
  return absl::OkStatus();
}

StatusOr<HandoverChannel::Received> HandoverChannel::ReceiveMessage(
    pb::HandoverMessage::StepCase step, std::optional<Duration> timeout) {
  Received received;
  for (uint8_t received_step = 0; received_step == 0;) {
    PETAL_RETURN_IF_ERROR(WaitForSocket(POLLIN, timeout));
    const Status status = ReceiveWithFiles(socket_, {&received_step, 1}, received.files).status();
    if (absl::IsAborted(status)) return MakeEndedError();
    PETAL_RETURN_IF_ERROR(status);
  }
  if (!received.files.empty()) {
    PETAL_RETURN_IF_ERROR(ReadMessageFile(received.files.back(), received.message));
    received.files.pop_back();
  }
  if (received.message.step_case() == step) return received;
  return absl::DataLossError(fmt::format("expected handover step {}, but received step {}",
                                         static_cast<int>(step),
                                         static_cast<int>(received.message.step_case())));
}

}  // namespace petal
