# KL6, KL12 and KL13: three limits of a recovery (open)

**Found by** an audit (a model) of the documented limits.

These were examined by reading; no fix was built.

**KL6: `server trust` of an old image, or a wrong `--gateway-stopped`.** Both options exist only for states in which no running node can tell the two histories apart; where one can, `server trust` is refused or has no effect.
A rule that refused the wrong use would refuse the right one, and leave a lost witness without a remedy. When the witness returns, its writes are kept and reported, now also from a [removed device](operator-3-removed-device-hides-conflict.md).
The expected failures are `KnownBugTrustedImageServesOldData`, whose running nodes have the same data as in `TrustOfARebootedServerEndsTheWait`, and `KnownBugRecoveryBesideARunningGatewayLosesItsWrite`.

**KL12: a clone whose parent the recovery does not find.** Its reads of the parent's blocks fail with `EIO`, and an event names the remedy. No device that answers has those blocks, so the alternatives are zeros, which
would be a wrong answer and need `disk recover`, or a wait without an end, since missing devices cannot rejoin. The expected failure is `KnownBugParentThatARecoveryMissedStaysLostAfterItsServersReturn`.

**KL13: a disk that a leader of 0.3.0 has resized.** That release stored the size only in the global state, and its gateways answer no survey. Two resizes to different sizes above the last written block leave the same bytes
on every device. The recovery keeps all data, and `disk resize` restores the rest. The expected failure is `test_disk_that_a_leader_of_0_3_0_resized_keeps_its_size`.
