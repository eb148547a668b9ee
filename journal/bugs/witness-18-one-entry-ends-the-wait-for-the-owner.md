# witness-18: one entry of a config ended the wait for the owner

**Found by** an independent tester (a model) of the witnesses, as a lead from reading, and then shown in the simulator. It is a gap in [KM3's fix](km3-images-beside-stopped-owner.md); 0.6.0 never waits.

**Symptom.** Two replicas returned from images beside a paused owner, and a forced attachment read old data, although the leader's machine had stayed up. Either of these sufficed:

- The config listed a retired substitute of a three-copy segment. A former spare and a returned replica have the same kind of entry.
- One of the two servers had last started before the leader's machine booted, and the other after it.

**Cause.** `AwaitsOwnerWitness` assumed a power loss of the site if any unproven entry was older than the leader's boot. An entry with incarnation 0 always is.

**Fix.** Such entries do not count, and one unproven store that the leader's host has outlasted suffices. After a power loss of the site, no entry has an incarnation from after the leader's boot until a seal has readmitted it, so that case still serves.

**Cost.** The wait of KM3 applies to these configs too.

**Tests.** `RetiredSubstituteTest.TwoImagesWaitForTheOwner` and `TwoImagesWaitIfOneServerHasStartedSinceTheLeadersBoot`.
