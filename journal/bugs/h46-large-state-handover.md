# H46: a handover failed beside many waiting writes

**Found by** an independent tester (a model) of the gateway.

**Symptom.** It takes seconds, and fails above 2 GiB of waiting writes. The old process then continues.

**Cause.** All buffers of a thread are copied into one protobuf message.

**Fix.** Payloads of 64 KiB or more are copied once, into a memory file that the successor maps.
The old process makes that copy before the pause, in steps between which it serves. The data of such a write never changes, so the pause only looks up its offset, by the request's address, ID and start time.
The successor gets only copies, so its failure cannot damage the writes that the old process then continues.

**Rejected.** Refusing the handover would break H1, which holds beside an unavailable segment. Receiving every large payload into shared memory would change the IO path.

Beside 64 waiting writes of 32 MiB, in two handovers each at a load average of 140 on 32 cores:

| copy | pause (ms) | longest `FLUSH` of another disk (ms) | handover (s) |
|---|---|---|---|
| in the pause | 704, 1,027 | 710, 1,039 | 1.2, 2.0 |
| before it | 12, 12 | 81, 123 | 1.9, 2.5 |

**Cost.** The copy of a write that ends before the pause stays in memory until the successor has finished the other copied writes. Writes that arrive during the copy are still copied in the pause.

**Tests.** `test_handover_payloads.py`. Its `test_pause_copies_no_payload_of_waiting_writes` was an expected failure that limited the size of the memory file, which does not show when it was filled.
It now reads both amounts from the log, and checks the data after two handovers. `test_gateway_serves_after_it_has_copied_the_payloads` checks the order from outside the process.
