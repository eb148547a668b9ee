# A device whose reads all failed stayed `current`

**Found by** an independent test of the core, from an earlier test's lead.

**Symptom.** Every read of a device fails, and its writes succeed. `disk scrub` reports all blocks as restored, health stays `ok`, and nothing is re-mirrored.

**Cause.** A block counted as restored once it was written, and `DeviceMonitor` knew only failed writes and timeouts.

**Fix.** The scrub reads restored blocks back. After a checksum or read error, the monitor reads the six blocks before the log. While all fail, the device is
down, unless it holds an only copy. The scrub of the metadata finds an idle device within a minute.

**Cost.** One more read for each restored block.

**Test.** `unreadable_device_test.cc` failed before. The reproduction script passes.
