# Log damage that parity misses is a device failure

**Problem.** Between a scrub and a restart, damage can hit two log blocks of one parity group, all commit blocks, both superblocks,
or [the start of an overflowing log](bugs/km17-one-damaged-log-block-fails-device.md). The device then does not open. 0.5.0 listed
that as a way to lose data.

| option | result |
|---|---|
| A second parity block for each open group | [Built later](bugs/km17-one-damaged-log-block-fails-device.md). It covers only parity that a power loss has torn. |
| Open the device up to the damaged block | Rejected. The store would serve an old state, whose blocks later writes may have reused. |
| Treat it like any dead device | Chosen. Every amount of parity has a damage that exceeds it, and the second copy exists for that case. |

**Evidence.** The product needed no change.

- Block store tests require `DataLoss` from `Open`, so that none of these cases serves old data.
- `UnopenableDeviceTest` damages a drive in four ways during a write. Every write has two copies. After an expulsion or a format, the other
  original copy is switched off, and the disk and its snapshot are verified.
- `test_log_damage.py` does the same on real processes under a verified load.

Such damage on both devices of a segment is the loss of two devices.
