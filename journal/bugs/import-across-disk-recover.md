# An import continued across `disk recover`

**Found by** an independent test of the operator's tools.

**Symptom.** Two servers are lost while an import reads its trailing zeros. The operator detaches and recovers the temporary disk, as
`status` advises. The import exits with 0, and publishes a disk with zeroed blocks.

**Cause.** Zeros cause no request, so the import did not notice the detach.

**Fix.** The leader refuses to publish a disk on which `disk recover` has run. The import then deletes it.

**Cost.** None.

**Test.** `PartialLossTest.ImportDoesNotPublishARecoveredDisk` failed before.
