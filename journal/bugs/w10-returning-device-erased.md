# W10: a device that was missing for one start lost a block's last copy

**Found by** an independent test of the block store.

**Symptom.** With `device_files.size`, a server starts before its file system is mounted, and creates a blank file. When the real file
returns, its replicas are deleted, although one holds the only intact copy of a block.

**Cause.** A new UUID under a known label marks the old store as replaced, and `MayHoldLastCopy` took that for proof that the store was gone.

**Fix.** `MayHoldLastCopy` exempts no store, which W8 needed too. The replica stays `offline` while a current one has unrestored damage, and
restores it on its return. The server still creates the missing file, because a node with an empty disk must rejoin by itself (P6).

**Cost.** If the device is really gone, reads of such a block wait until `disk recover --accept-data-loss`, instead of failing at once.

**Test.** `returning_device_test.cc` failed before. The reproduction script passes.
