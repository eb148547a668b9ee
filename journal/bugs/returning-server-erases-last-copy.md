# A returning server erased a segment's last copy

**Found by.** An independent test of the operators' tools.

**Symptom.** A server was away until its segments had been re-mirrored, and then both new copies were lost. The runbook says to
start that server. It deleted its replicas, and `disk recover` continued with zeros.

**Cause.** The first map update deletes every replica that the configs omit, whatever the segment's health.

**Fix.** If a registering store has missed a drop while some segment may be unavailable, the leader fetches its inventory. It
lists the store as `offline` in each such segment that it holds, before it answers. From there the ordinary rules apply: the
replica serves if a witness proves it complete, `disk recover` salvages it, and two current replicas drop it again. A new leader
that does not know yet lists it too. The change is a command of its own, because an ordinary one needs the disk's present
generation, which an unavailable segment cannot enter.

**Cost.** One request and one commit in such a registration. It needs feature level 2.

**Second fix.** The replica was still deleted in three cases, which the first fix listed:

| case | now |
|---|---|
| One current replica ran. | It is listed unless two run. |
| Its device hung, or its process paused for 2 s, as another test showed. | The store lists its segments from memory. Without an answer, the registration is repeated. |
| The metadata had been recovered since its last update. | It is listed, unless that recovery found a replica of a superseded history on the store. A replaced store that the state had forgotten is refused after a recovery, like a missing one, and keeps its data. |

A kept replica takes space that a spare or a copy may need. The leader then drops one each second, of a segment with a running current
replica, until that need ends. If its store is the only possible spare, it copies at once, because a replica with old records covers
no other. That costs a full copy where an empty spare took only new writes.

**Tests.** `ReturnedCopyTest` and `FullReturnedServerTest`.
