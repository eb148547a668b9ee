# A silent tunnel hides a server that the leader could reach (open)

**Found by** simulator seed 11001837 at `fb2200d0`.

**Symptom.** Two storage servers are left. One holds its session with the leader in a [tunnel](../../docs/failure-detection.md#tunnels), although the partition
that caused it has ended. A second partition then cuts it from the gateways and from the other server, but not from the leader. For about 2 s, the other server
acknowledges writes with one copy (P7). They are lost if that server is destroyed before the first has caught up.

**Cause.** A session can stay in its tunnel for 40 s after the direct path has returned. When the tunnel falls silent, `LeaderLink::WatchPath` looks only for another tunnel.
The server tries the direct path once its heartbeat has timed out, after 2 s. Meanwhile the leader declares it down, and the gateway's own silent connection confirms that verdict,
so the [sole-copy rule](../sole-copy-rule.md) admits the writes. When the server has registered again, writes wait for it.

| time in the seed | event |
|---|---|
| 84.20 s | `storage-1` registers through `gateway-1`. |
| 85.08 s | Its direct link to the leader returns. |
| 85.24 s | Its links to both gateways and to `storage-0` fail. |
| 85.42 s | The leader declares it down. Writes complete on `storage-0` from 85.77 s on. |
| 87.19 s | The direct link has worked for 2 s, so the checker requires two copies. |
| 87.60 s | `storage-1` registers on the direct path. |

**Not attempted.** `WatchPath` could test the direct path together with the tunnels. That would shorten the interval but not remove it, because a server suspects its path only after 0.6 s,
and the verdict comes after 0.2 s. The leader would also have to withhold `has_just_failed` for a session in a tunnel, as the gateway does for a relay. Both change the timing of failovers.

**Test.** `SilentTunnelTest.KnownBugWriteHasOneCopyWhileTheDirectPathToTheLeaderWorks` is the expected failure. It also requires that later writes wait.
