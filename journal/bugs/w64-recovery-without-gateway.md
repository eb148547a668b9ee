# W64: a recovery beside a stopped gateway served an old image

**Found by.** An independent tester (a model) of takeovers. [An earlier fix](recovery-ignores-witnesses.md) had named the case as a limit.

**Symptom.** A server returned from an image that was taken while the disk was detached. It had acknowledged a write alone since.
`metadata recover` succeeded while the gateway was stopped, and the disk had old data.

**Cause.** The recovery waited only for the gateways that the devices named as attached, and only if every member of a write set had restarted.
An image does not know of later attachments, and one restarted member can have continued alone.

**Fix.** If any store has restarted ([at first](witness-4a-image-without-disk.md), only one with data), the recovery waits for every gateway that it can know of: those of the state or backup, and the
last one of each disk, which the disk's record now keeps. A new gateway renews the backup, as a new disk does.

**Rejected.** Accepting a gateway's watermarks after the recovery. The disk may have served by then, and the recovered state cannot check
that the gateway owned it, so one gateway could stop the disks of others.

**What remains.** A gateway registers for the first time while one server is down, and after the image of the other. It writes, and stops, and the metadata is lost with its hosts' memory.
`WitnessLimitTest` runs that history (`KnownBugRecoveryAwaitsNoUnrecordedGateway`) beside one in which the server only reboots (`RecoveryAfterARebootNeedsNoOption`).
No node that runs during the recovery has existed beside that gateway, so no record can differ between them. The only rule left is to refuse every recovery after a reboot,
which would make `--accept-data-loss` routine, and with it disable the checks that do have evidence. If a metadata host has not rebooted, [it now stops the recovery](witness-5-recovery-ignores-refuting-hosts.md).

**Cost.** After the restart of a storage server, a recovery needs every known gateway, or `--accept-data-loss`. The record's field needs feature level 4.

**Test.** `StoppedGatewayTest`.
