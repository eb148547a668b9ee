# W65: a failed flush lost acknowledged writes of the other writer

**Found by** an independent tester (a model), who checked the block store against fsync(2) with a FUSE file system.

**Symptom.** The host's file system is briefly full, and reports that at the flush. Acknowledged blocks are lost, with health `ok`.

**Cause.** The fix of [H13](h13-full-host-file-system.md) repeats a batch whose flush fails, and assumed that the batch holds all writes that are not durable.
The intent log is a second writer. Its flush could take the error of a batch's writes, or the reverse, and the other flush then succeeded.

**Fix.** Both write through one `FlushMonitor`. An attempt succeeds only if no flush or durable write has failed since its first write. Completions can
be reordered, so the result of a flush is reported only after those that were concurrent with it.

**Rejected.** A file descriptor for each writer: Linux reports a writeback error once to each, but a FUSE server or a lower block layer reports it only once.
Making `ENOSPC` permanent would bring H13 back.

**Cost.** A frame's acknowledgement waits for a concurrent flush of a batch.

**Tests.** `FullHostTest.FailedFlushRepeatsTheWritesOfTheOtherWriter`, for which a simulated drive now discards its cache at such an error, and `FlushMonitorTest`.
