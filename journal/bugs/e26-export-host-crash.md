# E26: an export's snapshot outlived the crash of its host

**Found by.** An independent tester (a model) of deployment.

**Symptom.** After a power loss of the host that ran `disk export`, the temporary snapshot stayed for up to 948 s instead of 30 s.

**Cause.** The leader skipped a gateway that still had a session, and a silent connection keeps its session until TCP gives up.

**Fix.** Only the time since the gateway's last message counts.

**Cost.** A command that is suspended for over 30 s loses its objects, and fails.

**Tests.** `AbandonedCopyTest.LeaderRemovesTheObjectsOfACommandWhoseHostHasLostPower`.
