#include "runtime/uring/uring_listener.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <cerrno>

#include "runtime/uring/socket.h"
#include "runtime/uring/uring_stream.h"

namespace petal {
namespace {

constexpr int kMaxAcceptsPerIteration = 32;
constexpr Duration kAcceptRetryDelay = 50ms;

Status MakeListenError(const std::string& address, int error) {
  const auto describe = [&](const char* remedy) {
    return fmt::format("cannot listen on {} ({}): {}", address, DescribeErrno(error), remedy);
  };
  switch (error) {
    case EADDRINUSE:
      return absl::AlreadyExistsError(
          describe("stop the process that uses it, or choose another address"));
    case EEXIST:
      return absl::AlreadyExistsError(describe("it is not a socket; choose another path"));
    case EADDRNOTAVAIL:
    case EAFNOSUPPORT:
      return absl::InvalidArgumentError(describe("choose an address of this host"));
    case ENOENT:
      return absl::NotFoundError(describe("create its directory"));
    case EACCES:
      return absl::PermissionDeniedError(
          describe("choose a port above 1023, or a directory that this user can write"));
    default:
      return absl::UnavailableError(
          describe("check the address and the limit on open files (ulimit -n)"));
  }
}

// Removes the socket file at `path` if nobody listens on it. Returns an errno, or 0.
int RemoveStaleSocket(const std::string& path, const SocketAddress& address) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) != 0) return 0;
  if (!S_ISSOCK(attributes.st_mode)) return EEXIST;
  const FileDescriptor probe = CreateSocket(address);
  if (!probe.IsOpen()) return errno;
  if (connect(probe.Get(), address.Get(), address.length) == 0 || errno == EAGAIN) {
    return EADDRINUSE;
  }
  return errno == ECONNREFUSED && unlink(path.c_str()) == 0 ? 0 : errno;
}

// Returns an errno, or 0.
int BindAndListen(const Address& address, const SocketAddress& socket_address,
                  FileDescriptor& socket) {
  socket = CreateSocket(socket_address);
  if (!socket.IsOpen()) return errno;
  if (address.IsUnix()) {
    if (const int error = RemoveStaleSocket(address.unix_path, socket_address)) return error;
    // bind creates the file with the socket's mode, so it is never accessible to others.
    if (fchmod(socket.Get(), S_IRUSR | S_IWUSR) != 0) return errno;
  }
  if (bind(socket.Get(), socket_address.Get(), socket_address.length) != 0) return errno;
  return listen(socket.Get(), SOMAXCONN) == 0 ? 0 : errno;
}

// The ring polls an epoll instance instead of the socket. A request on the socket would keep it
// listening after a SIGKILL until the kernel's deferred teardown of the ring; epoll holds no
// reference to it. See journal/runtime.md.
class UringListener final : public Listener {
 public:
  UringListener(UringLoop& loop, FileDescriptor socket, std::string address, std::string bound_path,
                SocketCallback on_accept)
      : loop_(loop),
        address_(std::move(address)),
        on_accept_(std::make_shared<SocketCallback>(std::move(on_accept))),
        bound_path_(std::move(bound_path)),
        socket_(std::move(socket)) {}

  ~UringListener() override {
    if (!bound_path_.empty()) unlink(bound_path_.c_str());
  }

  Status Start() {
    epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{.events = EPOLLIN};
    if (!epoll_.IsOpen() || epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, socket_.Get(), &event) != 0) {
      return MakeListenError(address_, errno);
    }
    WaitForConnection();
    return absl::OkStatus();
  }

 private:
  void WaitForConnection() { readable_poll_.StartPoll(epoll_.Get(), POLLIN); }

  void AcceptConnections() {
    const std::shared_ptr<SocketCallback> on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      FileDescriptor socket(accept4(socket_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.IsOpen()) {
        if (errno == EAGAIN || errno == ECONNABORTED) break;
        return RetryAfterError(errno);
      }
      is_failing_ = false;
      EnlargeUnixSendBuffer(socket);
      (*on_accept)(std::move(socket));
      if (on_accept.use_count() == 1) return;  // The callback destroyed the listener.
    }
    WaitForConnection();
  }

  // After EMFILE the connection stays in the backlog, so polling again at once would spin.
  void RetryAfterError(int error) {
    if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept on {} ({}), retrying: check the limit on open files (ulimit -n)",
                   address_, DescribeErrno(error));
    }
    retry_timer_.Start(kAcceptRetryDelay, [this] { WaitForConnection(); });
  }

  UringLoop& loop_;
  std::string address_;
  std::shared_ptr<SocketCallback> on_accept_;
  std::string bound_path_;
  bool is_failing_ = false;
  FileDescriptor socket_;
  FileDescriptor epoll_;
  Timer retry_timer_{loop_};
  Operation readable_poll_{loop_.GetRing(), [this](int) { AcceptConnections(); }};
};

}  // namespace

StatusOr<FileDescriptor> OpenListeningSocket(const std::string& address) {
  PETAL_ASSIGN_OR_RETURN(const Address parsed_address, ParseAddress(address));
  PETAL_ASSIGN_OR_RETURN(const auto candidates, ResolveAddress(parsed_address));
  int error = 0;
  for (const SocketAddress& candidate : candidates) {
    FileDescriptor socket;
    error = BindAndListen(parsed_address, candidate, socket);
    if (error == 0) return socket;
    if (error != EADDRNOTAVAIL && error != EAFNOSUPPORT) break;
  }
  return MakeListenError(address, error);
}

StatusOr<std::unique_ptr<Listener>> StartAccepting(UringLoop& loop, FileDescriptor socket,
                                                   std::string name, SocketCallback on_accept,
                                                   std::string bound_path) {
  auto listener = std::make_unique<UringListener>(loop, std::move(socket), std::move(name),
                                                  std::move(bound_path), std::move(on_accept));
  PETAL_RETURN_IF_ERROR(listener->Start());
  return listener;
}

StatusOr<std::unique_ptr<Listener>> OpenUringListener(UringLoop& loop, const std::string& address,
                                                      Network::AcceptCallback on_accept) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor socket, OpenListeningSocket(address));
  auto on_socket = [&loop, on_accept = std::move(on_accept)](FileDescriptor connection) mutable {
    on_accept(std::make_unique<UringStream>(loop, std::move(connection)));
  };
  return StartAccepting(loop, std::move(socket), address, std::move(on_socket),
                        ParseAddress(address)->unix_path);
}

}  // namespace petal
