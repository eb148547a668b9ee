# A replica that was kept for its blocks could be a witness after a rollback

**Found by** an independent review of the core, from reading. It was shown only in a unit test.

**Symptom.** A replica is bypassed during a move, is kept because it may hold a block's last intact copy, and returns from an old image. If both
current replicas and the owner then fail, it and the move's target count as a joint witness of too old a version.

**Cause.** `DropSurplusReplicas` raises that entry's incarnation to publish a new view. `IsTrusted` takes the incarnation as the time at which the replica entered its state.

**Fix.** Raising it ends the joint witness.

**Cost.** In that case the segment also waits if the replica merely restarted.

**Test.** `BypassRulesTest.ReplicaThatIsKeptForItsBlocksIsNoWitnessAfterARollback` failed before.
