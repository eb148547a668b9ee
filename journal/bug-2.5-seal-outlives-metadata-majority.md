# 2.5: a sealed segment waits for the metadata majority (open)

**Found by** the developers, as a limit of the design. It breaks P8.

**Symptom.** The metadata majority fails between a seal and its commit. The segment's requests wait for its return,
although every storage server runs.

**Cause.** Only a committed config ends a seal. A replica cannot tell whether one was committed, possibly for another owner.

**No fix was attempted.** A timeout would be unsafe. The owner and the whole write set would have to cancel the proposal
together, and every later leader would have to learn of that before it uses the seal's reports.

**Expected failure.** `SealBugTest.KnownBugSealedSegmentWaitsForTheMetadataMajority`.
