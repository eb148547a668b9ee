# clients-3: `disk detach --if-unused` took the disk from an idle VM

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After `disk resize --reconnect` or a gateway restart, the command succeeds beside a running VM.

**Cause.** QEMU reconnects only at its next request, and the gateway counts open sockets.

**Fix.** `ClientRecords` keeps a file in the runtime directory for each QEMU that connects, until that client itself closes the connection. A record counts as a client while its process runs.
A client without a visible process is recorded by its host or uid. Waiting for a fixed time was rejected, because a VM can be idle for any time.

**Cost.** A disk that QEMU closes while it is disconnected counts as in use until that process exits. A plain `disk detach` still takes it. A gateway that replaces one of 0.6.0 by a restart has no records.

**Test.** `test_detach_if_unused_spares_an_idle_vm_until_it_exits`, and the next test in `test_disconnections.py`.
