# W39: a repeated detach passed for a fence

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** A compute host was cut off together with two storage servers. Nova's first `attachment_delete` failed, and its second succeeded.
The evacuated instance then completed writes, which the new instance later read.

**Cause.** `disk detach` removes the attachment and then waits for the fence. After a timeout, a repetition with a new request ID found no
attachment and answered `not_found` at once. The driver took that for a fenced host.

**Fix.** The leader gives `not_found` only after the same wait as a success, also with `--if-unused`. This needs no new feature level.
The driver had three more forms of the mistake. A forced detach without a connector did nothing once the attachments were removed. Every
`invalid_argument` counted as fenced. So did the `not_found` of a missing `petal.toml` or credential, with which a delete also
succeeded and left its disk.

**Rejected.** A request ID that is derived from the attachment helps only the driver, and only for 4,096 changes.

**Cost.** While any former owner of a disk is not fenced, a detach from a gateway that never had it gives `unavailable`, not `not_found`.

**Tests.** `RepeatedDetachTest`, and `test_detach_succeeds_only_after_the_fence` in `test_openstack_faults.py`.
