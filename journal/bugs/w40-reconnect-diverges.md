# W40: `disk resize --reconnect` during an upgrade made the metadata servers diverge

**Found by** an independent tester (a model) of upgrades.

**Symptom.** The command reaches a leader of 0.5.0, and succeeds. After the upgrade, the disk has its old size.

**Cause.** That leader ignores the unknown field, but copies it into the log. The state machine of 0.6.0 refused the command below feature level 3.

**Fix.** Below level 3 the state machine ignores the field too, so such a log replays as it was acknowledged. A leader of 0.6.0 never committed a command that
it refused. `GetRequiredFeature` lists the fields that must not be ignored. The client checks it before it sends a request, and the leader before it commits one.

The other fields that are new since 0.5.0 were compared. `copy_count` had such a check, and `parent` is refused for its size of 0. `is_for_restore` follows an unknown
action. `digest`, `is_gateway_stopped`, `includes_clones` and the two of `ShowDisk` have no effect on the state at level 2.

**Not repaired.** A member of 0.6.0 that has refused the command and then compacted its log keeps the old size. Repeating `disk resize` corrects it.

**Cost.** One more round trip for that command.

**Tests.** `test_mixed_releases.py`, with real leaders of 0.5.0.
