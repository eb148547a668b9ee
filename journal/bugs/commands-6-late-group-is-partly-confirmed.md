# commands-6: a group snapshot succeeded with only its first member confirmed

**Found by** an independent tester (a model) of the commands. 0.6.0 has it too.

**Symptom.** The servers of one member pause, and `snapshot create` of a group times out, but exits with 0. After `metadata recover`, that member has no snapshot.

**Cause.** At its timeout the command cancels the first member. That reports a finished group as created, and the leader confirmed only the disk that the request named.

**Fix.** Such a cancellation waits for a metadata backup, or else confirms each member.

**Cost.** That backup. The members of a group are still confirmed one after the other, each on two servers, so 64 disks on saturated devices reach the timeout and take this path.

**Test.** `LateGroupTest.CancellationThatFindsTheGroupFinishedConfirmsEveryMember`.
