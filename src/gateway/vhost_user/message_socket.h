#pragma once

#include <absl/functional/any_invocable.h>

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "gateway/saved_files.h"
#include "gateway/vhost_user/protocol.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/ring.h"

namespace petal::pb {
class SavedVhostUserConnection;
}  // namespace petal::pb

namespace petal::vhost_user {

struct Message {
  // Copies a struct from the payload at `offset`.
  template <typename T>
  StatusOr<T> ReadPayload(size_t offset = 0) const {
    if (payload.size() < offset + sizeof(T)) {
      return absl::InvalidArgumentError("the payload is too short");
    }
    return LoadStruct<T>(ByteSpan(payload).subspan(offset));
  }

  // Fails unless the message has exactly one file descriptor.
  StatusOr<FileDescriptor> TakeFile();

  Header header;
  std::vector<uint8_t> payload;
  std::vector<FileDescriptor> files;
};

// Sets `header.size`. It never waits: a peer whose socket is full does not read its replies.
Status SendMessage(const FileDescriptor& socket, Header header, ByteSpan payload = {},
                   const FileDescriptor* file = nullptr);

// Receives the vhost-user messages of a unix socket, for either end of the protocol.
class MessageSocket {
 public:
  // An error is the last call; Aborted means that the peer has closed the socket. The callback may
  // destroy the MessageSocket.
  using MessageCallback = absl::AnyInvocable<void(StatusOr<Message>)>;

  MessageSocket(Ring& ring, FileDescriptor socket, MessageCallback on_message);

  const FileDescriptor& GetSocket() const { return socket_; }

  // Defined in saved_device.cc.
  void SaveState(SavedFiles& files, pb::SavedVhostUserConnection& saved) const;
  void RestoreState(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files);

 private:
  void HandleReadable();
  // Returns whether `message_` is complete.
  StatusOr<bool> ReceiveMessage();
  // Returns the number of bytes, or 0 if none is ready.
  StatusOr<size_t> ReceiveBytes(MutableByteSpan buffer);

  FileDescriptor socket_;
  MessageCallback on_message_;
  Message message_;
  // Of the header and the payload of `message_`.
  size_t received_size_ = 0;
  Operation poll_;
};

}  // namespace petal::vhost_user
