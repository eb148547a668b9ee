# late-1 and late-2: a reader starves a slow write of a client that may be a proxy (open)

**Found by** an independent tester (a model) of the gateway's fixes. The fix of [W63](w63-proxy-delivers-abandoned-write.md) has caused both; 0.6.0 has neither.

**Symptom.** QEMU writes over TCP. Beside a reader on the other gateway of a `--shared` disk, 2 MiB writes under `disk limit --bandwidth 5M` did not end in 25 s.
Beside a reader of the same bytes on one gateway, neither did a 32 MiB write at 400 Mbit/s. Each ended when the reader stopped. No data was wrong.

**Cause.** A new connection keeps the disk for 250 ms, and its repeated write precedes reads for 500 ms. A write that is still arriving, or waits for the disk's limit, misses that time, and is refused again.

**Tried.** Nothing yet. Both holds could last, with a bound, until the first write that began during them is admitted. `nbd_multi_conn = true` avoids the wait where no proxy is used.

**Test.** The expected failure `test_slow_repetition_of_a_write_passes_a_reader`.
