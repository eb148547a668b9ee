# H45: over TLS, replies to requests before `NBD_CMD_DISC` are lost (open)

**Found by** an independent tester (a model) of the gateway.

**Symptom.** libnbd gets no reply to some reads that it sent before it disconnected.

**Cause.** The gateway closes the socket without reading the client's `close_notify`. The kernel then resets the connection, and discards the unsent replies.

**Tried.** No fix yet.

**Test.** The expected failure `test_replies_before_a_disconnect_arrive_beside_later_input`.
