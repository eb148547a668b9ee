# late-1 and late-2: a reader starved a slow write of a client that may be a proxy

**Found by** an independent tester (a model) of the gateway's fixes. The fix of [W63](w63-proxy-delivers-abandoned-write.md) had caused both; 0.6.0 has neither.

**Symptom.** QEMU writes over TCP. Beside a reader on the other gateway of a `--shared` disk, 2 MiB writes under `disk limit --bandwidth 5M` did not end in 25 s.
Beside a reader of the same bytes on one gateway, neither did a 32 MiB write at 400 Mbit/s. Each ended when the reader stopped. No data was wrong.
Block status queries had the effect of reads. Dirty bitmaps had none, because only snapshots offer them.

**Cause.** A new connection kept the disk for 250 ms, and its repeated write preceded reads for 500 ms. A write that was still arriving, or waited for the disk's limit, missed that time, and was refused again.
The refusal of a second write also discarded the reply to the first, so a client could repeat both without end.

**Fix.** `WriteHold` extends both holds for the writes that begin during them, until each has arrived and, for the other gateway, passed the disk's limits. It ends once less than 64 KiB arrives in 1 s.
A refusal waits for up to 1 s for the replies to those writes. The holds only delay requests; the rules that refuse a write are unchanged.

**Open.** Nothing holds for a write whose header arrives later, as over a path with a round trip above 250 ms: that connection cannot be told from an idle one.
A hold that grows with the negotiation's duration was not attempted: any slow client, even a reader, would then stall the disk's other gateway.
The expected failure is `test_write_with_a_long_round_trip_passes_a_reader`.

**Cost.** The reader waits for as long as the write takes to arrive or to pass the limit. A client that falls silent within its payload delays it for 1 s, or 1.3 s on the other gateway.

**Tests.** `test_writer_beside_reader.py`. Its `test_slow_repetition_of_a_write_passes_a_reader` replaces an expected failure that awaited the read's reply before it sent the write's last byte, which W63's rule must refuse.
