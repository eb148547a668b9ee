# proof-1: on two storage servers, a hung drive keeps the global state unproven (open)

**Found by** an independent tester (a model) of the second fix of [W70](w70-moved-member-returns-as-intact.md), which caused it.

**Symptom.** The only drive of one server hangs. The sole metadata server then reboots, or one of three is dead and another reboots. Commands wait, and `status` names neither storage server.

**Cause.** `RecordProof` counts the hung server, and waits for its record.

**Why it stays.** The rebooted member cannot tell itself from a copy on another machine. If a record on the healthy server sufficed, the copy could attach a disk and write it there alone.
That server then fails, the other one's machine reboots and its drive recovers, and the original member starts on its first machine. The running nodes now have the bytes of a sole member that was
killed and starts without one storage server, which [must serve](../../docs/promises.md#old-images). They would serve old data.

**Test.** The expected failure `TwoServerProofTest.KnownBugHungDriveDelaysTheProof`.
