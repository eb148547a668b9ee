# T2: a TLS test polled for a state that could pass unseen

**Found by** a run of the tests on a loaded machine.

**Symptom.** `IsHandshakingFromTheConnectionUntilTheAuthentication` timed out.

**Cause.** The whole handshake could run between two polls of the test.

**Fix.** The client leaves the server's reply unread until the test has seen the state. No assertion was removed.
