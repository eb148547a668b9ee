# Pipelined BLOCK_STATUS requests stalled other disks

**Found by** an independent test of the gateway.

**Symptom.** One connection kept 256 such requests in flight for a fragmented disk of 2 GiB. Writes of another disk took up to 14 s, and the gateway used 543 MiB.

**Cause.** A request counted only as its reply of 32 KiB, but fetched every extent of its range.

**Fix.** It counts as one extent for each block of its range, up to 2 MiB, so a connection has four such requests in flight. The same script then showed at most 160 ms and 56 MiB.

**Cost.** Fewer long status queries run at once.

**Not changed.** `REQ_ONE` still fetches the whole range, and QEMU asks once for each extent. `qemu-img convert` of a disk with 131,072 extents therefore showed no progress
in 60 s. That breaks no promise, and a shorter first query is speed work; the NBD page names other tools.

**Test.** `NbdLimitsTest.CountsTheExtentsThatABlockStatusMayFetch`.
