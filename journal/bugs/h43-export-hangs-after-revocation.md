# H43: an export hung once its credential was revoked

**Found by.** An independent tester (a model) of the cloud integration.

**Symptom.** `disk export` lost its connections and waited forever, without a message.

**Cause.** The client library waits through every failure, as a gateway must. Diffs, imports and rollbacks use it too.

**Fix.** A temporary gateway asks the leader every 2 s whether its credential may still attach, and the command fails with the
leader's refusal. The leader removes its objects 30 s later.

**Rejected.** Using the client's list of revocations: a revoked node is disconnected before it receives that list.

**Cost.** One administration request every 2 s for each command.

**Tests.** `test_export_ends_when_its_credential_is_revoked`.
