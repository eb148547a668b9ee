# One copy only on the last reachable server

**Problem.** 0.5.0 acknowledged writes with one copy beside a running second server (P7). Six expected failures showed it: the only possible spare was slow, had
restarted in a partition or needed a relay, or no device had space. A seventh showed a write that failed with `EIO` after changing some blocks.

## Where to decide

| option | result |
|---|---|
| More timers in the leader, before it commits a write set of one server | Rejected. 0.5.0 had two (3 s and 20 ms), each with a gap. They cannot see a server that returns after the commit, and reads wait with them. |
| A flag in the config that permits one copy | Rejected. A gateway that finds a server would need a Paxos commit to stop. |
| Never acknowledge one copy | Rejected. It breaks P4. |
| The owner checks at the acknowledgement | Chosen. |

The leader commits such a write set at once, so reads continue. `SegmentWriter` completes a write on it only if `SecondServerWatch` knows of no second server.
A held write is an ordinary write in flight: the next member gets it again. The rule ignores why a member is missing, and the disk's copy count.
The leader still keeps an isolated member that answers through the owner, because that member goes on taking writes.

No node can tell a dead server from a slow one, so one timeout remains: 2 s without an answer on any path. A failover must end within 75 ms, or 300 ms after silence. So gateways
start to watch when only two servers are left, and accept the failure detector's fresh verdict once their own connection has failed or been silent for `probe_timeout`.

A server whose devices have all failed can hold no copy, and does not count.

## Space

With that rule alone, a trim in a full cluster would wait, and the guest could free nothing. So a device over 97.5% full now becomes the spare when no other can, while
`lacks_spare_space` refuses new writes. A spare that was chosen earlier keeps taking overwrites up to 99%, because re-mirroring may fill its device to 98%.
Two-server clusters lose their exception.

A write whose space repair has taken now waits for space if it may be partly stored. Removing the 3 s after which a merge takes granted space was rejected: a reservation also
ends with its connection, so the failure would remain, and a write and the merge that it waits for would block each other.

## The checker

The simulator required two copies only in chosen episodes. It now samples the injected faults, and requires them of every write while two healthy servers have been reachable for 2 s.
Before the fix, that failed 9 of 1,077 scenario tests. Four of them were not known as bugs: a gateway that reached one of two servers (twice), a write that a full spare
refused, and a seed of the repair model.

## What failed

- Searching relays to every watched server gave a paused server a second connection from each gateway. For a silent server with a verdict, the search now starts after 2 s.
- A shared disk's gateway took the disk back if at most two servers ran, and would now have held it with a waiting write. It yields, and returns alone only for the last server.
- The age of a verdict came from a server's first store, which had failed long before. Seed 70229 then missed its 300 ms.
- The leader first omitted servers without a working device from its list. In seed 70293, such a device recovered while no leader ran, and writes kept one copy. The gateway now asks the server.
- Any received byte first counted as an answer. A server that could only send kept asking for a tunnel, so writes waited for the whole partition. Now only a round trip counts.
- A gateway keeps a relay for 5 s after its direct path has returned. If the server then lost its peer and the leader, the relay's silence confirmed the verdict: 6 of 8 trials
  on real processes had one copy. Such a connection now needs the full 2 s of silence, and 0 of 10 had.
- A connection reset first confirmed a fresh verdict. In seed 60271, random resets gave a write one copy beside a server that answered the gateway. After a reset, it now needs a refused
  connection or the full 2 s.
- The rule first began at feature level 3, although the leader's timers were gone at level 2 too. It now applies under every leader that sends a report.
- The space check ignored whiteouts. At 90% fill, trims of 29 clones filled both devices, and the next failed with `EIO`, half applied. They now count as new space.
- In seed 70031, packets of a running server were delayed by up to 500 ms, towards the leader and the gateway at once, and a write had one copy. That is the same evidence as a pause.
  The checker counts a link as interrupted while it delays a packet by `probe_timeout` or more.
- In seed 502174, a cut of 38 ms silenced a server until its retransmissions, and a write had one copy. The gateway now waits 220 ms, one retransmission timeout of Linux, which
  adds 70 ms to a failover to the last server. The checker also sees a cut between two samples, if it delays a packet by 210 ms.
- In seed 11001837, the leader's verdict rested on a [silent tunnel](bugs/silent-tunnel-hides-server.md) while its direct path to the server worked. It now tests that path before the verdict.

**Cost.** Writes wait where they had one copy; [known issues](../docs/known-issues.md) lists those cases. A new gateway process waits up to 2 s before its first write with one copy.
While at most two servers are up, each gateway thread pings up to 16 addresses ten times a second, and all addresses if it writes to the last server.
