# commands-4: a pause during `server remove` re-mirrored the paused server

**Found by** an independent tester (a model) of the commands. The fix of [KH38](kh38-removal-waits-for-another-server.md) had caused it.

**Symptom.** While a removal waits, another server pauses for 3 s or restarts cleanly. All of its slots start to move.

**Cause.** Each attempt of the removal ended the delay of every peer that was down at that moment.

**Fix.** It does so only after an unplanned absence of an eighth of the delay, which is 15 s.

**Cost.** A removal waits 15 s for a dead peer, and 10 minutes for one that has stopped cleanly.

**Test.** `ThreeCopyTest.RemovalDoesNotReplaceAServerThatIsBrieflyDown`.
