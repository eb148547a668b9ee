# 3.2: a storage server accepts writes beyond the end of a disk (open)

**Found by** the developers, as a limit of the design.

**Symptom.** A host with the credential of a disk's owner can fill devices through a small disk.

**Cause.** A segment's view has no size, so `gateway_connection.cc` checks a request only against `kSegmentBlockLimit`.

**No fix was attempted.** The view would need the size. A resize would then have to reach each replica before the gateway
uses the new blocks, also on servers that are cut from the metadata servers.

**Expected failure.** `MirrorBugTest.KnownBugServerStoresAWriteBeyondTheEndOfTheDisk`.
