# H3: one hung device took its thread's healthy devices offline

**Found by** an independent test of the block store.

**Symptom.** A raw device hangs during a long read of scattered blocks. The other devices of that thread go offline after 2 s.

**Cause.** Each read that finds the device's queue full blocks an io_uring worker. A thread had at most 128, and every flush needs one.

**Fix.** A device has at most 128 requests in the kernel, and queues the others. Each device raises the ring's limit on workers by that number.

**Cost.** A queue depth of 128 for each device, and up to 128 sleeping kernel threads for each hung one.

**Test.** `test_reads_on_a_hung_device_block_no_other` fails with 0.4.0. The reproduction script passes.
