#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "daemon/handover.pb.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Returns a memfd that holds `message`.
StatusOr<FileDescriptor> WriteMessageFile(const google::protobuf::MessageLite& message);
Status ReadMessageFile(const FileDescriptor& file, google::protobuf::MessageLite& message);

// The unix socket between a gateway process and its successor. Its methods block.
//
// A message is a list of files, of which the last holds a HandoverMessage. Each batch of files
// accompanies one byte, which is 0 if more follow and otherwise the message's step.
class HandoverChannel {
 public:
  struct Received {
    pb::HandoverMessage message;
    std::vector<FileDescriptor> files;
  };

  // Fails unless the peer runs as this process's user. Receiving fails as soon as
  // `interrupt_descriptor` is readable, unless that is negative.
  static StatusOr<HandoverChannel> Create(FileDescriptor socket, int interrupt_descriptor = -1);

  pid_t GetPeerProcessId() const { return peer_.pid; }

  void SetInterruptDescriptor(int descriptor) { interrupt_descriptor_ = descriptor; }
  // The peer's later messages fail. Its earlier ones can still be received, without an interrupt.
  void StopReceiving() {
    shutdown(socket_.Get(), SHUT_RD);
    interrupt_descriptor_ = -1;
  }

  // After an error, the peer does not receive the message.
  Status SendMessage(const pb::HandoverMessage& message, std::vector<int> files = {});

  // Aborted means that the peer has closed the socket.
  StatusOr<Received> ReceiveMessage(pb::HandoverMessage::StepCase step,
                                    std::optional<Duration> timeout);

  // Sleeps for `duration`, in which the peer must send nothing. Fails as ReceiveMessage does.
  Status WaitWithoutMessage(Duration duration) const;

 private:
  HandoverChannel(FileDescriptor socket, int interrupt_descriptor)
      : socket_(std::move(socket)), interrupt_descriptor_(interrupt_descriptor) {}

  Status WaitForSocket(int16_t events, std::optional<Duration> timeout) const;

  FileDescriptor socket_;
  int interrupt_descriptor_;
  ucred peer_{};
};

}  // namespace petal
