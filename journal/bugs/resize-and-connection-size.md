# NBD connections had the wrong size around a resize

**Found by** an independent test of NBD.

**Symptom.** An old connection could write beyond the size that it was told. A connection that was opened right after
`disk resize` once got the old size.

**Cause.** Requests were validated against the disk's present size. The command returned at its commit, before the
gateways had the new view; so did `disk limit`.

**Fix.** A connection keeps its negotiated size. Both commands wait until every connected gateway of the disk has applied
the change.

**Cost.** One more round trip for those commands, and up to 2 s if a gateway has just fallen silent.

**Tests.** `NbdConnectionOrderTest.ConnectionKeepsItsSizeAfterAResize` and `ResizeTest`.
