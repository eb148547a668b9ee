# W49: a volume with a client was deleted while its gateway was paused

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** An operator reset the state of an attached volume. Its deletion succeeded during a pause of the gateway.

**Cause.** The driver ignored `unavailable` from `disk detach --if-unused`, and then detached without a condition.

**Fix.** A delete, revert or reimage removes no attachment, and so fails; a deletion leaves the volume `available`. An attach removes a forgotten
one only by `--if-unused`, and fails without an answer.

**Rejected.** The first fix let a delete rely on `--if-unused` too. Another independent tester showed that an idle VM has no connection after a
gateway restart, because QEMU reconnects only at its next request.

**Cost.** A forgotten attachment needs `petal disk detach`, or Cinder's forced detach.

**Test.** `test_forgotten_attachment_prevents_the_deletion` in `test_openstack_faults.py`.
