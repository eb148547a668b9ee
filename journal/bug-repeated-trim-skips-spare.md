# A repeated trim does not reach a spare that missed the first (open)

**Found by** an independent tester (a model) of the fixes to `disk recover`.

**Symptom.** A spare takes a write, misses its trim, and rejoins. The guest trims the range again, and the survivor is lost. After
`disk recover --accept-data-loss`, the range holds its old data.

**Cause**, from reading. `RequestPipeline::FinishHoleQuery` sends no trim if a current replica has a hole there.

**Proposed fix.** Skip such a trim only while the spare covers the absent replica. It is not tried, and there is no test yet.
