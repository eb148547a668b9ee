# KM3: several old images serve while the last owner is down (partly open)

**Found by** an audit (a model) of the documented limits.

**Symptom.** Both replicas of a segment return from images on rebooted machines, while the gateway that wrote them is stopped. An operator attaches the disk to another gateway
with `--force`, and it reads old data.

**Cause.** `CombineWitnesses` accepts two unproven replicas on different servers.

**Fix.** An independent tester (a model) accepted the argument below only in part. It holds only for a power loss of the whole site, and the leader can recognize the other cases:
its host remembers the first epoch since its boot. If that precedes the previous start of [either replica](witness-18-one-entry-ends-the-wait-for-the-owner.md), the site has not lost power. Two unproven replicas then wait
for their last owner to [answer](witness-15-silent-owner-is-not-awaited.md) or register again, or for `server trust`. A library client is not awaited.

At first, any reboot of the leader's machine disabled that wait until the storage servers restarted, which can take months. But a store that still runs also shows that the site has had power since its start.
So the leader lowers its host's epoch to the incarnation of each store that sends it a heartbeat. After a power loss or a recovery, every store has an incarnation above those in the configs.

**What failed.** An owner whose watermark a failed seal had recorded was not awaited at first, which [served old data](witness-22-earlier-watermark-counts-as-testimony.md).

**Cost.** If both servers of a segment lose power together with its gateway, while the leader's machine stays up, the disk waits for that gateway or for `server trust`, even after `disk attach --force`.
So do its snapshots and clones. `status` names both remedies.

**What remains.** The leader's machine has rebooted too, and has since led no storage server that started as early as either replica. Followers record no heartbeats, and the members do not exchange that epoch: a follower that applies old commands late could spread one from before a power loss. `WitnessLimitTest` runs the same steps with and without the images: the whole site loses power,
every server returns, and the gateway does not. The images are the devices as they were at the last write that the global state can know of, so the running nodes hold the same data in both runs.
Only the stopped gateway differs. [The promises](../../docs/promises.md#old-images) say that the run without images serves without an operator, so a wait would break that case. It would
also gain nothing once the gateway's machine has rebooted.

Without the forced attachment, no old data is served: the gateway reports its watermarks before it owns the disk again.

**Tests.** `TwoImagesWaitForTheOwnerUnlessTheSiteHasLostPower`, `TwoImagesWaitIfTheLeaderHasHeardTheirServersSinceItsBoot`, the two tests that end the wait, `PowerLossWithoutTheOwnerNeedsNoOperator`, and the expected failure `KnownBugTwoImagesServeWhileTheOwnerIsDown`.
