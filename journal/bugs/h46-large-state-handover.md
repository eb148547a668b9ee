# H46: a handover stalls or fails beside many waiting writes (open)

**Found by** an independent tester (a model) of the gateway.

**Symptom.** It takes seconds, and fails above 2 GiB of waiting writes. The old process then continues.

**Cause.** All buffers of a thread are copied into one protobuf message.

**Tried.** No fix yet.

**Test.** The expected failure `test_handover_message_excludes_the_payload_of_waiting_writes`. It checks the size of the message, because the stall depends on timing and the failure needs 2 GiB.
