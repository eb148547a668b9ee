# After a gateway's restart, a spare counted as covering although it did not

**Found by** an independent test of the fix for [H8](h8-abandoned-write.md). A second one showed the trim.

**Symptom.** A server and the gateway crash with a request in flight, and the gateway restarts. The spare never copies, so the segment depends on its survivor until
the expulsion. If only the survivor has a trim, its repetition is acknowledged without being sent, and has one copy (P7).

**Cause.** The takeover took `is_lease_free` for an orderly release, but a provable exit sets it too.

**Fix.** A restart ends the cover of a spare without a completed write, if the survivor has a write above the gateway's watermark, or if the old process had not confirmed
the bypass. The spare copies at once in the first case, and after a tenth of the expulsion timeout in the second.

The cover also ends if the spare could not replay the last writes (`SealRulesTest.SpareThatLacksTheLastWriteOfAGenerationStopsCovering`).

A first fix ended the cover at every restart, and was undone because [all spares of a failed rack then copied](spare-copies-despite-hold.md).

**Cost.** An orderly restart within about 2 s of the bypass or of a change of leader can cause needless copies.

**Tests.** `JointCopyTest.TrimThatIsRepeatedAfterARestartOfTheGatewayHasTwoCopies`, `AbandonedWriteOfReplicaTest.SpareCopiesTheBlockAfterARestartOfTheGateway`
and `OnlySpareTest.RestartOfAnIdleGatewayStartsNoCopy`.
