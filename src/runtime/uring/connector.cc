#include "runtime/uring/connector.h"

#include <poll.h>

#include <cerrno>
#include <cstring>

#include "runtime/uring/socket.h"

namespace petal {
namespace {

// TCP connects a socket to itself if nobody listens on a local port and the kernel selects that
// port as the source. The connection would keep a restarted server's peers talking to themselves.
bool IsConnectedToItself(int socket) {
  sockaddr_storage local{};
  sockaddr_storage peer{};
  socklen_t local_length = sizeof(local);
  socklen_t peer_length = sizeof(peer);
  return getsockname(socket, reinterpret_cast<sockaddr*>(&local), &local_length) == 0 &&
         getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &peer_length) == 0 &&
         local_length == peer_length && std::memcmp(&local, &peer, local_length) == 0;
}

}  // namespace

Connector::Connector(UringLoop& loop, const std::string& address, ResultCallback on_result)
    : on_result_(std::move(on_result)),
      writable_poll_(loop.GetRing(), [this](int) { OnWritable(); }),
      lookup_(loop, ParseAddress(address),
              [this](ResolveResult result) { OnResolved(std::move(result)); }) {}

void Connector::OnResolved(ResolveResult result) {
  if (!result.ok()) return Finish(result.status());
  candidates_ = *std::move(result);
  ConnectToNextCandidate();
}

void Connector::ConnectToNextCandidate() {
  while (next_candidate_index_ < candidates_.size()) {
    const SocketAddress& address = candidates_[next_candidate_index_++];
    socket_ = CreateSocket(address);
    if (socket_.IsOpen() &&
        (connect(socket_.Get(), address.Get(), address.length) == 0 || errno == EINPROGRESS)) {
      writable_poll_.StartPoll(socket_.Get(), POLLOUT);
      return;
    }
    // A family that this host lacks says nothing about the peer, unless no other is left.
    const bool is_family_unusable = errno == EAFNOSUPPORT || errno == EADDRNOTAVAIL;
    const bool is_last = next_candidate_index_ == candidates_.size();
    if (!is_family_unusable || (is_last && error_.ok())) RecordError(errno);
  }
  Finish(error_);
}

void Connector::OnWritable() {
  int error = 0;
  socklen_t length = sizeof(error);
  PETAL_CHECK(getsockopt(socket_.Get(), SOL_SOCKET, SO_ERROR, &error, &length) == 0);
  if (error == 0 && IsConnectedToItself(socket_.Get())) error = ECONNREFUSED;
  if (error == 0) return Finish(std::move(socket_));
  RecordError(error);
  ConnectToNextCandidate();
}

// The result is a refusal only if every candidate refused.
void Connector::RecordError(int error) {
  if (error_.ok() || absl::IsFailedPrecondition(error_)) error_ = MakeConnectionError(error);
}

void Connector::Finish(StatusOr<FileDescriptor> result) {
  std::exchange(on_result_, nullptr)(std::move(result));
}

}  // namespace petal
