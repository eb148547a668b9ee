# KM3: several old images serve while the last owner is down (open)

**Found by** an audit (a model) of the documented limits.

**Symptom.** Both replicas of a segment return from images on rebooted machines, while the gateway that wrote them is stopped. An operator attaches the disk to another gateway
with `--force`, and it reads old data.

**Cause.** `CombineWitnesses` accepts two unproven replicas on different servers.

**Why it stays.** The proposed rule was to let those wait for the last owner, or for `server trust`. `WitnessLimitTest` runs the same steps with and without the images: the whole site loses power,
every server returns, and the gateway does not. The images are the devices as they were at the last write that the global state can know of, so the running nodes hold the same data in both runs.
Only the stopped gateway differs. [The promises](../../docs/promises.md#old-images) say that the run without images serves without an operator, so the rule would break that case. It would
also gain nothing once the gateway's machine has rebooted.

Without the forced attachment, no old data is served: the gateway reports its watermarks before it owns the disk again.

**Tests.** `PowerLossWithoutTheOwnerNeedsNoOperator`, and the expected failure `KnownBugTwoImagesServeWhileTheOwnerIsDown`.
