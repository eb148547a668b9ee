#pragma once

#include "base/check.h"
#include "base/status.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/resolver.h"

namespace petal {

// Returns a non-blocking stream socket for the family of `address`, with TCP_NODELAY, keepalive and
// SO_REUSEADDR, which accepted sockets inherit. On failure it is not open and errno is set.
FileDescriptor CreateSocket(const SocketAddress& address);

// As Stream::GetPeerHost.
std::string GetPeerHost(const FileDescriptor& socket);

// Returns "LOCAL REMOTE", each as ParseAddress takes it; empty unless `socket` has a TCP peer.
std::string FormatConnectionAddresses(const FileDescriptor& socket);

// Both periods end a connection to a silent host after 90 s. With kShort, a host that has lost the
// connection answers with a reset within 2 s. It has no effect on a unix socket.
enum class KeepalivePeriod { kNormal, kShort };
void SetKeepalivePeriod(const FileDescriptor& socket, KeepalivePeriod period);

// Sets SO_REUSEPORT.
void SharePort(const FileDescriptor& socket);

// Lets a unix socket hold a whole long reply, if net.core.wmem_max allows. Unlike a TCP socket's,
// its buffer does not grow by itself.
void EnlargeUnixSendBuffer(const FileDescriptor& socket);

// Converts the errno of a connection to the status that StreamHandler::OnClosed specifies.
Status MakeConnectionError(int error);

// Returns the numeric host of `address`; empty for a unix socket.
std::string FormatHost(const SocketAddress& address);

// Returns whether both directions of a connection have ended, even if input is still unread.
bool IsDisconnected(const FileDescriptor& socket);
// As IsDisconnected, but also true if the peer has closed only its sending side.
bool IsPeerClosed(const FileDescriptor& socket);

// Returns the size of the socket's send queue.
size_t GetUnacknowledgedBytes(const FileDescriptor& socket);

}  // namespace petal
