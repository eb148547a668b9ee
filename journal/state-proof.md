# Proving the global state after a reboot

## The problem

Members 0 and 1 acknowledge a bypass and a command while member 2 is down. Everything stops, and member 0 returns from an older
image, together with member 2 and the bypassed storage server. Each running node has exactly the bytes that it would have after
a power loss at the time of the image. 0.5.0 [served in that state](bugs/w13-old-paxos-image.md), because P4 asked for it, and
so returned old data. P2 now comes first. The task was to wait there, and nowhere else.

## What counts as a proof

| evidence | why it suffices |
|---|---|
| A majority of intact voters | It meets every earlier quorum. A member is intact if it has kept running, or if host memory has the checksum of its last commit. |
| Every voter, of at least two | Each value was on two, and the fault model allows one old image. |
| Every store | An acknowledged command is on a store. A lost bypass has left its writes on one, and a seal finds them. |
| All storage servers but one, and every owner, none of them restarted | A command is on two servers, unless every voter has it, or every quorum has it twice. Writes are known to their owner. |
| One owner, for its own disk | It has seen every config under which it wrote. |

## Options

| option | outcome |
|---|---|
| Elect no leader without a proof | Rejected. Nobody could collect the stores' evidence, give a status, or bypass a server for a running gateway. |
| Decide once, at the election | Wrong. A leader that was paused while others replaced it resumes without an election, and an old image votes for it (`PausedLeaderDoesNotVouchForAnOldImage`). A leader now becomes unproven at the first vote of such a start, and asks every witness again. |
| Count any voter that returns | Wrong twice. An empty replacement is promoted and knows nothing. A true witness may hold the lost value as merely accepted, and the new leader overwrites it. Both now mark themselves durably as unable to testify. |
| Mark a voter for any overwritten entry | Too strict. After a power loss, two candidates can each append a barrier, and the cluster then waited although every voter had returned. Only commands and configurations count now. |
| Promote no learner while unproven | Replaced by that mark, which does not delay the repair of the group. |
| Accept all storage servers but one, without further conditions | Wrong; see below. |
| Wait for every listed store | Seeds 70420 and 81043 waited for a store that had been replaced before the power loss. Its successor now testifies, if it joined while the state was proven. |
| Treat host memory only as proof of intact storage | Incomplete. Three old images on hosts that had not rebooted passed as "every voter". A mismatch now excludes the member, and `server trust` refuses it. |

## Why a missing storage server needs the owners

The first plan was to confirm each command on two servers, and to accept all servers but one. That covers commands, but not
writes: P4 lets the last reachable server acknowledge alone, and then only it, the owner and a Paxos majority know the config.
If that server and one metadata server are lost and the gateway's machine has rebooted, the others look as they would after a plain
power loss. So that case waits. It needs two lost servers, because with one, either every voter or every store answers. The
exception is a sole metadata server, which has no other voter.

The remaining stores must not have restarted either, since the second confirmation could be on an old image. The state
records where its unproven commands begin, so that a later leader does not take a restart for continuity. For the same reason,
an unproven leader registers no new process of a gateway with disks, and forgets no replaced store. A store that joined in the
lost history would not be asked, so it confirms commands only once older witnesses know of it.

## Cost

- A command waits for a second round of device commits if some voter has not yet stored it.
- With three or more storage servers, a command fails after taking effect while all storage servers but one are down, and [one metadata server of three, or two of five](bugs/operator3-4-no-attach-beside-one-storage-server.md).
- A rebooted member waits 350 ms for a peer that refuses connections, so that the peer's accepted entries are copied instead of overwritten.
- A voter that returns later than that, with an entry that was never chosen, cannot tell it from one that an old image has lost. The proof then needs every store.
- After a follower's reboot, the leader is unproven for about one heartbeat.

## What remains outside the fault model

Several old images on rebooted machines pass as "every voter" until a store or gateway that knows more registers.

A running owner that was partitioned, together with every running store and voter, does not know that it was replaced meanwhile.
If every node that knows is then down or restored, the survivors are in the state of a gateway whose storage server died while a
metadata server rebooted. That state must serve, so no rule can refuse only the first.
