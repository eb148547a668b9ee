# H46: a handover stalls or fails beside many waiting writes (open)

**Found by** an independent tester (a model) of the gateway.

**Symptom.** It takes seconds, and fails above 2 GiB of waiting writes. The old process then continues.

**Cause.** All buffers of a thread are copied into one protobuf message.

**Tried.** No fix yet.

**Test.** None yet.
