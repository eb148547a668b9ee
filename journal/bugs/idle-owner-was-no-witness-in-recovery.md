# An owner that had only read was no witness in `metadata recover`

**Found by** an independent test, on real processes.

**Symptom.** A gateway restarts and reads block B. The metadata is lost, and both replicas return from images that precede B.
After `metadata recover`, the same gateway process read the older data.

**Cause.** The owner reported its watermark, which was the start of its generation. The recovery ignored such a watermark, because
replicas need not have entered a generation without writes. A sealed segment was not reported at all.

**Fix.** The owner also reports the generation's base, the last write that it inherited, and keeps it in host memory for its next
process. A seal has seen that write on a device, so replicas that all lack it have lost it.

**Second fix.** An owner that was paused during the survey was never asked again. If every store of a segment has restarted, the command now
waits for the disk's gateways, and refuses without them. Comparing the watermark after the recovery was rejected: by then the replicas have
entered a new generation, and the rebuilt config may not know its base.

**Tests.** `InheritedWriteTest` and `RecoveryWaitsForTheGatewayIfEveryMemberHasRestarted`.
