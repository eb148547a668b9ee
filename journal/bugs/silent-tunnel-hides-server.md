# A silent tunnel hid a server that the leader could reach

**Found by** simulator seed 11001837 at `fb2200d0`.

**Symptom.** Two storage servers were left. One held its session with the leader in a [tunnel](../../docs/failure-detection.md#tunnels), although the partition
that caused it had ended. A second partition then cut it from the gateways and from the other server, but not from the leader. For about 2 s, the other server
acknowledged writes with one copy (P7). A session through a follower's relay had the same bug.

| time in the seed | event |
|---|---|
| 84.20 s | `storage-1` registers through `gateway-1`. |
| 85.08 s | Its direct link to the leader returns. |
| 85.24 s | Its links to both gateways and to `storage-0` fail. |
| 85.42 s | The leader declares it down. Writes complete on `storage-0` from 85.77 s on. |
| 87.19 s | The direct link has worked for 2 s, so the checker requires two copies. |
| 87.60 s | `storage-1` registers on the direct path. |

**Cause.** A session can keep its tunnel or relay for 40 s after the direct path has returned, and both ends took its silence for that of the other node.
The leader probed the server only on the session, and the [sole-copy rule](../sole-copy-rule.md) trusted the verdict. `LeaderLink` looked only for another tunnel, and tried the direct path
once its heartbeat had timed out, after 2 s. For that time, a gateway with such a session also kept an outdated list of the reachable servers.

**Fix.** Silence on an indirect path proves nothing, so each end tests the direct path.

- A hello now declares its tunnel; a relay was already visible. For such a session, `FailureDetector` pings the server on a new direct connection while the peers probe it.
  An answer keeps the server up, so writes wait for it. If the server's host accepts the connection, the verdict waits up to 2 s for the handshake. A failed session causes a new round on the direct path.
- A server before 0.7.0 does not declare its tunnel. It gets the same ping if fewer than two other servers are usable, so the leader alone fixes the case above.
- `LeaderLink::WatchIndirectSession` asks the leader directly after 0.6 s of silence, and ends the session if the leader answers.

| alternative | result |
|---|---|
| Only the node tests the direct path. | Rejected without a trial. It suspects its path after 0.6 s, and the verdict comes after 0.2 s. |
| The leader also withholds `has_just_failed`. | Rejected without a trial. The gateway's 2 s would have to outlast the server's `heartbeat_interval`, which is configurable. Every dead server behind a tunnel would stall writes for 2 s. |
| The direct ping gets only `probe_timeout`. | Failed: at a round trip of 100 ms, the connection was not ready in time, and the write had one copy. |
| Every probe opens a direct connection. | Rejected without a trial. Under overload, each late server would cost the leader a TLS handshake. |

**Cost.** Sessions of 0.7.0 on the direct path are unaffected, and a dead server behind a tunnel is declared down as soon as before. A server that is paused while it keeps a needless tunnel or relay
is declared down after 2 s instead of 0.2 s, and writes without a spare wait that long. Each probe of a late indirect session costs the leader a connection attempt. The hello has a new field, which older nodes ignore.

A new connection gets only `probe_timeout`, including its handshake, if the server has no session or may be in an undeclared tunnel. The wait would otherwise delay the ordinary failover from a paused server.

**On real processes.** An independent tester (a model) of the fix saw writes with one copy in 16 of 16 trials before it, and in none of 22 with it. It found two more things:

- **Open during an upgrade.** The leader counts the usable servers only when its probe starts. If a third server fails within the next 2 s, a server before 0.7.0 in an undeclared tunnel is already down, and writes get one copy
  until it registers directly. No fix was tried: a direct ping of every late server of an older release would cost the overloaded leader a handshake each. The expected failure is `KnownBugUndeclaredTunnelAdmitsAWriteWithOneCopy`.
- **A further cost.** Behind a firewall that blocks only a server's own connections to the metadata servers, the leader's ping succeeds, but the server cannot register. If it also loses its tunnel and only one other server is left,
  writes wait 15 to 17 s instead of having one copy at once.

**Test.** `silent_path_test.cc` runs each case with a tunnel and with a relay. Without the fix, its ten cases in `SilentPath...` suites that expect a write to wait fail. The others bound the failover from a server that is
powered off, paused or killed, and end a relay during the probe.
