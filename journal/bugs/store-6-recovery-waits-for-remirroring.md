# store-6: `disk recover` refuses, or recovers only a part, while `status` asks for it (open)

**Found by** an independent tester (a model) of the block store. 0.6.0 has it too.

**Symptom.** A replica has lost leaves, and the other copy's server is dead. `status` reports `blocks_unavailable`, and advises `disk recover`. That answers "has a usable copy of every segment" until
a segment is re-mirrored. Its first success covers only the re-mirrored segments, and reads of the others wait until it is repeated. No read was wrong.

**Cause.** `DiskRecoverer::AdmitCommand` selects the unavailable segments, but `StatusReporter::GetSegmentHealth` reports too few copies as degraded before it considers the damage.

**Tried.** Nothing yet. **Test.** None.
