# witness-21: a disk waited for a connected gateway of 0.5.0

**Found by** an independent tester (a model) of [witness-17's fix](witness-17-deposed-owner-confirms-early.md), which caused it. No release has it.

**Symptom.** During an upgrade, both servers of a segment crashed while the disk left a gateway of 0.5.0. They returned intact, but a segment without a committed watermark waited for `server trust`, or for that gateway's upgrade.

**Cause.** The answer to `ListOwnedSegments` had become the only testimony of a deposed owner, and 0.5.0 does not know that request.

**Fix.** Such a gateway testifies as it did before, by confirming the update that has deposed it.

**Cost.** witness-17 remains for a gateway of 0.5.0, until it is upgraded. An independent tester (a model) showed that with real processes, and `KnownBugOwnerOfAnOlderReleaseConfirmsTwoImages` is its expected failure.
The alternative is the wait above, which needs only two killed processes, while `server trust` is unavailable below feature level 3. The old data needs two images and a lost report, and 0.5.0 and 0.6.0 serve it too.

**Test.** `test_deposed_gateway_of_0_5_0_confirms_restarted_replicas`.
 Its first version killed the servers one by one beside a running leader, and failed in the CI whenever the leader had time to bypass all but the last.
It now pauses the metadata servers for those kills, so the same leader continues, and the other history is an expected failure.

**Still open.** After such a bypass, a segment that its owner has not written has one restarted replica and no watermark. It waits, as it did before witness-17's fix.
The expected failure is `test_deposed_gateway_of_0_5_0_confirms_a_restarted_survivor`. No fix was tried.
