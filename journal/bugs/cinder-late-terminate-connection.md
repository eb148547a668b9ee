# A late `terminate_connection` detached a newer attachment

**Found by** an independent tester (a model) of the cloud integration, as a lead. The test below confirmed it.

**Symptom.** A call for a deleted attachment closed the socket of the host's next one. Two concurrent calls for two attachments of one host both
left it attached.

**Cause.** Cinder passes no attachment ID, so the driver counted the host's rows. Cinder changes those only after the driver has returned.

**Fix.** The driver adds a token to the connector, which Cinder stores and passes back. The next call waits until Cinder has stored it. Under the
volume's lock, the driver marks a connector as terminated. A host is detached once it has no other attachment.

**Cost.** One more database write for each detach, and a wait of up to 5 s after `os-initialize_connection`. A connector without a token, from an operator or from 0.6.0, stands for any one attachment of its host.

**Test.** `test_terminate_connection_ends_only_its_own_attachment` in `test_openstack_faults.py`.
