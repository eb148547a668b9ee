# 2.17: a full file system aborted the metadata server

**Found by.** A review, among the limits in the documents.

**Symptom.** The process ended with `SIGABRT` at its next commit.

**Cause.** Every error was treated like a failed `fsync`, after which the file's content is unknown.

**Fix.** A refused write leaves the earlier commits intact, so the transaction is rolled back and repeated every 200 ms.
Meanwhile the member behaves like one with hung storage: the others continue, and it stops on a signal.

**Cost.** None. A failed `fsync` still ends the process, because a repetition would prove nothing.

**Tests.** `FullSqliteStorageTest`. It replaces `AbortsOnAFailedCommit`, and keeps its check that a failed commit leaves
nothing.
