# H36: after a restart of the substitute, returned homes could not merge

**Found by** an independent tester (a model) of three-copy disks and placement.

**Symptom.** Two homes of a three-copy segment are down. The substitute restarts during its copy, and a second one joins. The survivor fails and the two homes
return, but the segment waits, although the running servers hold every write.

**Cause.** `AddReturnedSources` took the first substitute for the source of a move, and let it rejoin. That started a new run, and a merge can use only a replica's present run.

**Fix.** A substitute that is bypassed before it is current gets incarnation 0, like a former spare. It stays `offline`, and the homes merge both substitutes in turn.

**Cost.** Its partial copy is not continued. If no other server can be a substitute, it still rejoins, and the wait remains, as for [a reused spare](h9-reused-spare.md).

**What remains.** That wait, in a cluster with one server beside the homes, if the substitute has missed a write. Without one, its run continues, and the homes merge it.
A missed write had one copy, since only the survivor ran, so the wait is necessary until the substitute has copied that block. It is a defect from then until the end of the copy.
[P7](../../docs/promises.md) requires the substitute to take new writes, and a store records one run, so the new run replaces the old. Merging both needs a replica format with several runs,
and proof that the writes between them have been copied; a merge without it would serve old data. No such change was attempted. The case [after a seal](takeover-1-sealed-substitute-rejoins.md) is fixed.

**Tests.** `SubstituteTest.HomesMergeTheWritesOfARestartedSubstitute` and `OnlySubstituteTest.HomesMergeASubstituteThatMissedNoWrite`. The remaining wait is the expected failure
`OnlySubstituteTest.KnownBugHomesCannotMergeASubstituteThatRejoined`.
