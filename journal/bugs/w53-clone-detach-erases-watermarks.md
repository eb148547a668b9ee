# W53: the detach of a clone erased the watermarks of its parent

**Found by.** Two independent testers (models), of the handover and of recorded histories.

**Symptom.** A gateway with two threads served a disk and a clone of it. After the clone's detach, the gateway's next process
knew of none of the disk's writes. Old images of both servers then served old data. Without images, the disk waited for `server trust`.

**Cause.** Each thread has a session for the parent, and both share one record in host memory. The first session to end freed it.

**Fix.** A record is freed only when no session refers to it, and the global state has recorded it. The same mistake was in three more places:

| place | now |
|---|---|
| A deposed owner tried to report its watermarks for 3 s, and freed them in any case. | Its session stays until a leader has confirmed the report. |
| A restarted gateway freed its predecessor's records once any leader had answered the report. A leader with an old state ignores it, and then refuses the registration. | They are freed after the registration. |
| A successor could give a freed record to another disk while a predecessor of 0.6.0 still stored to it. After a failed handover, one disk then had the final watermarks of another. | No record is reused while a second process has the memory attached. |

A successor also stores the watermarks that it has inherited, so an upgrade repairs what 0.6.0 has erased. It does so only after
the commit: a record that the continuing predecessor does not update would be reported as final, and be too low.

**Rejected.** A reference count in the shared memory. It changes the layout that a gateway of 0.6.0 hands over, and a killed process never lowers it.

**Cost.** One more call to the leader after each detach. A gateway whose registration is refused repeats its reports with each attempt.

**Tests.** `HostWatermarksTest.ArrayIsRemovedAndReusedOnlyAfterItsLastUser`, `SuccessorDoesNotReuseARecordThatItsPredecessorMayWrite`, and `GatewayWatermarkTest`.
