#include "gateway/nbd/lingering_sockets.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace petal {
namespace {

constexpr size_t kMaxLingeringSocketCount = 256;
constexpr Duration kLingerTimeout = 60s;
constexpr Duration kLingerPollInterval = 10ms;

// Returns false at the end of the input.
bool DiscardInput(const FileDescriptor& socket) {
  std::array<char, 4096> buffer{};
  const ssize_t length = recv(socket.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  return length > 0 || (length < 0 && errno == EAGAIN);
}

}  // namespace

void LingeringSockets::AddSocket(FileDescriptor socket) {
  if (shutdown(socket.Get(), SHUT_WR) != 0 || !DiscardInput(socket)) return;
  if (sockets_.size() >= kMaxLingeringSocketCount) sockets_.pop_front();
  sockets_.push_back({std::move(socket), loop_.GetTime() + kLingerTimeout});
  timer_.StartIfIdle(kLingerPollInterval, [this] { PollSockets(); });
}

void LingeringSockets::PollSockets() {
  std::erase_if(sockets_, [now = loop_.GetTime()](const Entry& entry) {
    return !DiscardInput(entry.socket) || now >= entry.deadline;
  });
  if (!sockets_.empty()) timer_.Start(kLingerPollInterval, [this] { PollSockets(); });
}

}  // namespace petal
