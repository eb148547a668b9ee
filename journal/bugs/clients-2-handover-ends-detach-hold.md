# clients-2: a handover ends the hold of `disk detach --if-unused` (open)

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The metadata majority pauses before the commit, and the gateway is handed over. The successor admits a client, which the detach then disconnects.

**Cause.** `ExportTable::held_names_` is not saved, and a handover waits only 2 s for the hold.

**Tried.** No fix yet.

**Test.** The expected failure `HandoverBugTest.KnownBugSuccessorLacksTheHoldOfADetach`.
