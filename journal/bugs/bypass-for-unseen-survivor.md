# A new leader bypassed a replica in favour of a dead peer

**Found by** an independent test of the core. It broke P4.

**Symptom.** After a power failure, one current replica never starts and the other starts shortly after the election. The segment waits for good.

**Cause.** A store that the leader had not seen counted as the survivor of a planned bypass. Without a covering spare, the bypassed replica then rejoined
before the bypass was confirmed, which ended the joint witness.

**Fix.** A planned bypass needs the survivor or the owner to be connected. A rejoin before the confirmation is a sealed change.

**Cost.** One more commit for those changes.

**Test.** `JointCopyTest.CurrentReplicaThatStartsLateServesWithoutItsSilentPeer`.
