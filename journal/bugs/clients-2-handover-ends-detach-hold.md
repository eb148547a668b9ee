# clients-2: a handover ended the hold of `disk detach --if-unused`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The metadata majority pauses before the commit, and the gateway is handed over. The successor admits a client, which the detach then disconnects.

**Cause.** `ExportTable::held_names_` is not saved, and a handover waits only 2 s for the hold.

**Fix.** The saved state has the held names. The successor releases them at the first update of its session, which the leader opens only once the outcome is known.

**Cost.** None.

**Test.** `HandoverStateTest.SuccessorKeepsTheHoldOfADetach`.
