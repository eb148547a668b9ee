# H45: over TLS, replies to requests before `NBD_CMD_DISC` were lost

**Found by** an independent tester (a model) of the gateway.

**Symptom.** libnbd gets no reply to some reads that it sent before it disconnected.

**Cause.** The gateway closes the socket without reading the client's `close_notify`. The kernel then resets the connection, and discards the unsent replies.

**Fix.** `LingeringSockets` ends the output of such a socket, and discards its input until the client closes.

**Cost.** Up to 256 sockets per thread stay open for up to 60 s. A handover waits up to 2 s for them.

**Test.** `test_replies_before_a_disconnect_arrive_beside_later_input`.
