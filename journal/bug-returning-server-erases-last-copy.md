# A returning server erased a segment's last copy

**Found by.** An independent tester (a model) of the operators' tools.

**Symptom.** A server was away until its segments had been re-mirrored, and then both new copies were lost. The runbook says to
start that server. It deleted its replicas, and `disk recover` continued with zeros.

**Cause.** The first map update deletes every replica that the configs omit, whatever the segment's health.

**Fix.** If a registering store has missed a drop while some segment may be unavailable, the leader fetches its inventory. It
lists the store as `offline` in each such segment that it holds, before it answers. From there the ordinary rules apply: the
replica serves if a witness proves it complete, `disk recover` salvages it, and two current replicas drop it again. A new leader
that does not know yet lists it too. The change is a command of its own, because an ordinary one needs the disk's present
generation, which an unavailable segment cannot enter.

**Cost.** One request and one commit in such a registration. It needs feature level 2.

**What remains.** The replica is still deleted if a current one runs at that moment, if its device does not answer within
`device_timeout`, or if the metadata has been recovered since it left.

**Tests.** `ReturnedCopyTest`.
