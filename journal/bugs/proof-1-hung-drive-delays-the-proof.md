# proof-1: on two storage servers, a hung drive keeps the global state unproven (open)

**Found by** an independent tester (a model) of the second fix of [W70](w70-moved-member-returns-as-intact.md), which caused it.

**Symptom.** The only drive of one server hangs. The sole metadata server then reboots, or one of three is dead and another reboots. Commands wait, and `status` names neither storage server.

**Cause.** `RecordProof` counts the hung server, and waits for its record.

**Tried.** No fix yet. A record on the other server alone would probably bring W70 back.

**Test.** None yet.
