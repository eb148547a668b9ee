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

**A gateway that no record names.** It registers for the first time while one server is down, and after the image of the other. It writes, and stops, and the metadata is lost with its hosts' memory.
An independent tester (a model) rejected the argument that nothing can reveal this. Indeed the other gateways had run beside it, and were told nothing.
The first registration of a gateway now begins a new term, which the leader sends to every device and gateway. The new gateway [waits for the latter](witness-12-idle-gateway-proves-old-state.md). Each gateway keeps its last term over a restart, and the recovery already refuses if no device has that.

Sending the new gateway's name instead was rejected: it needs a new file on each gateway, and a rule for forgetting names.

**What remains.** Every other gateway is also stopped, or its machine has crashed. `WitnessLimitTest` runs that history (`KnownBugRecoveryAwaitsNoUnrecordedGateway`) beside one in which the machines only reboot (`RecoveryAfterARebootNeedsNoOption`).
No memory or device of a running node then dates from that gateway's time. Only the operator could tell, for example with a count of the gateways, and every recovery after a power loss would need that option.

**Cost.** After the restart of a storage server, a recovery needs every known gateway, or `--accept-data-loss`. The record's field needs feature level 4.
A new gateway costs one commit on each device, and one update to each gateway, unless the cluster has no disk.

**Tests.** `StoppedGatewayTest`, `OtherGatewaysRevealAnUnrecordedGateway` and `NewGatewayIsNoSignOfOldImages`.
