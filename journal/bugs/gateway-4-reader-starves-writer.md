# gateway-4: a reader starved the writes of a client that is not direct

**Found by** an independent tester (a model) of the gateway.

**Symptom.** Beside `qemu-img map` or `convert`, a VM over TCP finished 7 to 11 batches of writes in 20 s, instead of about 250.

**Cause.** Since [W63](w63-proxy-delivers-abandoned-write.md), a write is refused if another connection has requested its bytes. `qemu-img` queries up to the end of the disk hundreds of times a second, so the repetitions were refused too.

**Fix.** An answered query counts only with the bytes that its reply describes. Until then these are unknown, so an overlapping write waits for the reply, and is refused if the query is over 1 s old.
For a client that reads the same bytes in a loop, a connection that opens within 5 s of a refusal delays the others' reads and queries of the refused bytes, until the write is repeated or for 500 ms.

**Cost.** Those delays.

**Tests.** `test_writer_beside_reader.py`, `WriteOfAPossibleProxyDoesNotFollowAnUnansweredQuery`.
