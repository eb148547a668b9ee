# A catch-up waited for a hung source

**Found by** an independent review, from reading.

**Symptom.** The device of the source of a replay or merge hangs after its seal. The segment waits for up to 30 s, although the leader knows that the source is down.

**Cause.** `Sealer::CallServer` watched only the target.

**Fix.** It abandons the catch-up once the source is down, and the next seal does without it. **Cost.** None.

**Test.** `CatchUpSourceTest.TakeoverDoesNotWaitForASourceThatHangs`.
