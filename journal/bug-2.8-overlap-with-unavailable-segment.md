# 2.8: a reachable block waits behind a request for an unavailable segment (open)

**Found by** the [black-box checker](blackbox-checker.md), which excuses these waits.

**Symptom.** Both servers of one segment are down. A request crosses into that segment, and a later one that overlaps only
its reachable part waits too.

**Cause.** `RangeLock` orders whole requests, so the first holds all its blocks until its last part ends.

**No fix was attempted.** A request could release each stripe when that part ends. That is safe only for a part that is
never sent again or taken back, which a snapshot or a lack of space can cause for writes.

**Expected failure.** `OverlapBugTest.KnownBugReachableBlockWaitsBehindARequestForAnUnavailableSegment`.
