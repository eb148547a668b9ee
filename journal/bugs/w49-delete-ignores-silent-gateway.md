# W49: a volume with a client was deleted while its gateway was paused

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** An operator reset the state of an attached volume. Its deletion succeeded during a pause of the gateway.

**Cause.** The driver ignored `unavailable` from `disk detach --if-unused`, and then detached without a condition.

**Fix.** An attachment that Cinder has forgotten is removed only by `--if-unused`. Without an answer the operation fails, and a deletion leaves the volume
`available`. An attachment that Cinder lists is removed only by `terminate_connection`.

**Cost.** A forgotten attachment of a dead host needs `petal disk detach`, or Cinder's forced detach.

**Test.** `test_forgotten_attachment_of_a_silent_gateway_prevents_the_deletion` in `test_openstack_faults.py`.
