# `status` did not report a write that waited for its silent client

**Found** during development, and listed as a known issue.

**Symptom.** A TCP client's host fell silent while its write had to be repeated. The write waited for up to 150 s, and `status` showed no problem (O2).

**Cause.** A suspended write gives up its `admission_time`, so that it does not postpone the release of its disk. `disk_stalled` used the same field.

**Fix.** `DiskSession::AddProblems` also reports a suspended write that arrived over 5 s ago, and names the client's host as the cause.

**Cost.** A host that dies with such a write causes a critical problem for up to 150 s.

**Open.** The wait remains. The client may have closed the connection and written newer data elsewhere, so the write [must not be issued](w4-abandoned-writes.md)
without an acknowledgement. Failing it at once would give a live client an error after a network outage.

**Tests.** `SilentClientTest.StatusReportsTheWriteUntilItsClientAnswers`, and the expected failure `KnownBugWriteWaitsForItsSilentClient`.
