# operator-6: a second old image passed after the members had got new identities

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** As [proof-2](proof-2-second-image-passes-host-memory.md), but each member had rejoined with an empty directory since the backups. The second backup served old data.

**Cause.** The commits of the refuted image replaced the identity and the counts in host memory by its own.

**Fix.** A refuted image changes neither. The host's [last change](witness-5-recovery-ignores-refuting-hosts.md) also refutes both images; it depends on no identity.

**Cost.** None.

**Test.** `SecondImageTest`, with new identities.
