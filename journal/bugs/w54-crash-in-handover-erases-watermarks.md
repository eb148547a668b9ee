# W54: a gateway that crashed during a handover erased its watermarks

**Found by.** An independent tester (a model) of the handover.

**Symptom.** A gateway was killed while its successor prepared, and restarted at once. Old images of both servers then served old data.

**Cause.** The successor still had the host memory attached. The restarted gateway waited 1 s, and then deleted the segment.

**Fix.** A daemon never replaces a segment: it attaches it beside the other process. What the deletion had protected against is a
gateway with the same configuration path that still acknowledges writes, since its watermarks would be reported as final. So a
gateway that shares the memory starts only if its instance lock shows that every recorded instance has exited. Otherwise it fails with an error, and changes nothing.

Three more places deleted a witness:

| place | now |
|---|---|
| A segment whose 24-bit key collided with that of another daemon was deleted. | The next free one of eight keys is used. |
| Any daemon's first start deleted the segments whose configuration file it could not see, as during a restore or in a container. | Those are only the first to go beyond 512 unused segments. |
| `final-watermarks` was deleted at the start, so a second reboot before the report lost it. | The next clean stop replaces or removes it. Any copy of it is exact. |

**Rejected.** A longer wait, since a process in a hung system call has no bound. Private memory while the segment is in use, since the segment would then be outdated.

**Cost.** Two daemons of one machine need different configuration paths, also in containers. Up to 512 segments of deleted clusters keep a few pages each.

**Tests.** `HostWatermarksTest.ArraysSurviveASuccessorThatOutlivesItsPredecessor`, `MemoryOfAnInstanceThatMayRunIsRefused`, and `HostMemoryTest`.
