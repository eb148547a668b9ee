# H46: a handover failed beside many waiting writes

**Found by** an independent tester (a model) of the gateway.

**Symptom.** It takes seconds, and fails above 2 GiB of waiting writes. The old process then continues.

**Cause.** All buffers of a thread are copied into one protobuf message.

**Fix.** Payloads of 64 KiB or more are copied once, into a memory file that the successor maps.

**Open.** The pause still includes that one copy: 4.9 s for 2 GiB on a saturated machine. The expected failure is `test_pause_copies_no_payload_of_waiting_writes`.
Without that copy, every large payload would have to be received into shared memory, and a successor that fails before the commit could damage the writes that the old process then continues. That was not attempted.

**Cost.** None.

**Test.** `test_handover_message_excludes_the_payload_of_waiting_writes`. It checks the size of the message, because the failure needs 2 GiB.
