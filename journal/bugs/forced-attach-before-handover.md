# `disk attach --force` returned before the handover

**Found by** an independent test of the core.

**Symptom.** All metadata servers failed directly after a forced attachment of a detached disk, and the disk never served (P8).

**Cause.** The fix of item 2.14 left out `--force`, which waited for the handover only if the disk had an owner to fence.

**Fix and cost.** It now waits for the handover as every other attachment does.

**Test.** `UnusedDiskTest` with `force` failed before.
