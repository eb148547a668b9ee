# 2.5: a sealed segment waits for the metadata majority

**Found** during development, as a limit of the design. It breaks P8.

**Symptom.** The metadata majority fails between a seal and its commit. The segment's requests wait for its return,
although every storage server runs.

**Cause.** Only a committed config ends a seal. The storage servers and the owner are in the same state whether or not the majority chose that config before it failed.
They may resume the old config only if that is safe in both cases.

| reason for the seal | if the old config resumed |
|---|---|
| A member has died or restarted. | It could complete no write. |
| The owner changes. | The chosen config has fixed the generation's end, so later acknowledged writes would be lost. |
| A spare that only paused is replaced. | The chosen `sealed_version` would be too low, and a later merge could lose writes. Without that bound, [2.4](2.4-spare-without-owner-contact.md) returns. |
| One of two servers only paused. | Nothing: the seal merely showed that the survivor was alive. |

**Fix.** The last case now pings the survivor instead, and is a planned bypass, which the Spin model already allowed. It costs nothing.

**Open.** The third case. No timeout is safe there. The owner and the whole write set would have to refuse the chosen config durably, and every later leader would have to
ask one of them before it used that config, which is the wait of 2.4 again.

**Tests.** `LostMajorityWithTwoServersTest.SegmentServesAfterAnUnfinishedBypass`. The expected failure is
`LostMajorityWithFourServersTest.KnownBugSealedSegmentWaitsForTheMetadataMajority`.
