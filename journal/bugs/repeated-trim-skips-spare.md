# A repeated trim did not reach a spare that had missed the first

**Found by** an independent test of the fixes to `disk recover`.

**Symptom.** A spare takes a write, misses its trim, and rejoins. The guest trims the range again, and the survivor is lost. After
`disk recover --accept-data-loss`, the range holds its old data.

**Cause.** `RequestPipeline::FinishHoleQuery` sends no trim if a current replica has a hole there.

**Fix.** Such a trim is skipped only if the hole has a second copy: the spare covers the absent replica, or two replicas are current. That
also covers a `syncing` replica that missed the first trim.

**Cost.** A spare without cover, and the target of a copy from a sole survivor, store a tombstone for each trim of a hole.

**Test.** `RecoveryContentTest.RepeatedTrimReachesASpareThatMissedTheFirst`.
