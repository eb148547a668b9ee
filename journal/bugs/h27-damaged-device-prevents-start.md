# H27: one damaged or shrunken device prevented its server's start

**Found by** two independent tests, of the block store and of the deployment.

**Symptom.** A device file is truncated, or `open` fails with `EBADMSG` for a damaged inode. The server exits, with its healthy devices.

**Cause.** Both counted as mistakes in the configuration: a wrong size had the status of foreign data, and so had every unlisted `errno`.

**Fix.** A size error has its own status. The list now names the `errno` values that a wrong path causes, and any other is a fault of the device.
Such a device is left out unchanged, like one with malformed properties.

**Cost.** A new file below 4 MiB is reported as `device_unusable`, instead of preventing the start.

**Test.** `test_server_starts_without_a_shrunken_device` fails with 0.4.0. Both reproduction scripts pass.
