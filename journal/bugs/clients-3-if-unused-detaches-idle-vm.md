# clients-3: `disk detach --if-unused` takes the disk from an idle VM (open)

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After `disk resize --reconnect` or a gateway restart, the command succeeds beside a running VM.

**Cause.** QEMU reconnects only at its next request, and the gateway counts open sockets.

**Tried.** No fix yet.

**Test.** The expected failure `test_detach_if_unused_spares_an_idle_vm_after_a_reconnection`.
