# An endpoint for each attachment

## Problem

In 0.3.0 a client named a disk at the gateway's one socket. QEMU with `reconnect-delay` retries that name for
ten minutes, so it reached whatever had the name next: a new disk, or its old disk after a takeover and a
return. Whoever could open the socket could open every disk.

## The identifier

| option | verdict |
|---|---|
| The disk's identifier | Does not cover a disk that leaves and returns. |
| The owner's generation | Changes at every gateway restart, and snapshots have none. |
| The epoch of the attach | Can recur after the global state is restored from a backup, and can be guessed over TCP. |
| 63 random bits from the leader | Chosen. |

`--force` toward a gateway that already has the disk keeps the identifier. That command is how an operator
fences a dead migration source, and a new socket would cut off the running VM.

A gateway can miss the time between two attachments, in a partition or because updates are merged. Comparing
export names, as before, then kept the old connection and the writes that waited for ownership. The client
library compares identifiers for both; `attachment_test.cc` has the case.

## Who may open a socket

| option | verdict |
|---|---|
| `chown` to the VM's user | The gateway would need `CAP_CHOWN`, which is close to root. |
| Mode 0666 and `SO_PEERCRED` | Any user could fill the backlog, and `getfacl` would not show who has access. |
| A POSIX ACL | Chosen. The owner may set one without a privilege. |

The option takes a number, because a name lookup can block the event loop on a directory service.

A directory of mode 0711 does not hide socket names: `/proc/net/unix` lists them to every user. It shows the
name at the time of `bind`, so the gateway binds a temporary name, sets the permissions, and renames it.

A restarted gateway does not know its attachments until it reaches the leader, and a refused QEMU doubles its
retry delay up to 16 s. The socket files therefore stay at an exit, and the next process listens on all of them
at once. Clients wait in the backlog, and the sockets of ended attachments are removed without an `accept`.

## Old connections within one attachment

The gateway discards a closed connection's unread requests when a new one arrives. Over TCP it could not see
the close: with a full receive window, the FIN waits in the client's kernel behind the requests. A test
showed an old write, and an old trim, replacing newer data.

| option | verdict |
|---|---|
| A new connection closes the older ones | Ends `CAN_MULTI_CONN`, and `nbdinfo` would disconnect a VM. |
| TCP keepalive | An orphaned socket still acknowledges it. |
| Send one byte of the write's reply early, and wait for its acknowledgement | Chosen. Linux answers data for a closed socket with a reset. It costs one delayed ACK after each new writer. |

## Users of the daemons

`LoadCredential=` would need no change of owner, but it changes the command line, so drop-ins that replace
`ExecStart` would break. The package changes the owner of each credential instead. It does not touch paths in
`ReadWritePaths`, because the old daemon still runs and creates files there.

## Tests under a long TMPDIR

Three tests of `test_endpoints.py` failed there. An independent review found the tests wrong: the gateway moves a default socket
whose path is too long, as documented, and refuses such a configured path with a clear error. One test now takes the
path from the gateway's log, and two configure a path under `/tmp`. Their assertions are unchanged.
