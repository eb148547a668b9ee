# W68: background commits hid an old image

**Found by.** An independent tester (a model) of the witnesses, and simulator seed 8103593.

**Symptom.** Two servers were restored from images that held an unfinished collection. Their second devices opened slowly, and the first ones then served old data, although no host had rebooted.

**Cause.** A store began its background work when it opened, but the server compared its commit counter only once all devices were open.
The collection had raised it to that of the host by then. The comparison with the counter in the global state had the same gap.

**Fix.** A server's store commits nothing before the record of its boot. That record holds the counter as it was found, and the verdict.

**Rejected.** Remembering the counter at the opening. A crash between the background commits and the boot record would leave a raised counter without the verdict.

**Cost.** None: the background work begins when the server does.

**Test.** `BackgroundCommitTest.SlowStartDoesNotRaiseTheCounterOfAnImage`.
