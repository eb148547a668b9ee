# Two releases applied one registration differently

**Found by** an independent test of the fix for renumbered devices. No release had it.

**Symptom.** A drive was renumbered during an upgrade. Under the first upgraded leader, a new disk no longer existed.

**Cause.** Only a new leader removed the new fields of a registration below feature level 2. A leader of 0.4.0 copies unknown fields into its
command, and the new state machine applied them.

**Fix.** They apply only with a flag in the command, which a new leader sets at that level.

**Cost.** None.

**Test.** `RegistrationReplayTest.FieldsThatTheLeaderDidNotKnowHaveNoEffect`.
