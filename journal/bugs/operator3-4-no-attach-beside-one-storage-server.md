# operator3-4: no command succeeded beside one storage server and a dead metadata server (partly open)

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** Three copies on three storage servers, and five metadata servers. After two storage servers and one metadata server died, `disk attach` and `disk export`
failed with "the change is committed, but too few servers have confirmed it". Attached disks kept serving.

**Cause.** A [state proof](../state-proof.md) may lack one storage server, so `InformWitnesses` required two of them, or every member.

**Fix.** It also suffices that every quorum includes two members that have stored the command: four of five. The fault model allows one old image in the group, so each
later election asks a member that still has the command, and Paxos keeps it. No proof needs to reveal its loss. With three members, the same condition means all three,
which was already accepted. The leader counts itself only once its own write is durable. Two storage servers are still asked first.

**Cost.** Such a command takes 100 ms longer. Two old images among five members can lose it while the other two members and its storage server are down, as two among three already could.

**Open.** Commands still fail with two of three members, or three of five, beside one of three or more storage servers. With members M0 to M2 and storage servers S0 to S2:

1. M2, S0 and S1 are cut off. M0, M1 and S2 acknowledge the attachment of a detached disk, and its gateway writes. M1, S2 and that gateway's machine die, M0 returns from an
   image that precedes the command, and the partition heals.
2. The same, but no command is sent, and M0 only reboots.

M0, M2, S0 and S1 have the same state in both. [The promises](../../docs/promises.md#old-images) require the second to serve, and the first would then serve old data.
So with three members, no rule can acknowledge that command.

With five members, the histories have one more dead member and one more that was cut off. The second then has four failures, and no promise lists it, although it serves today.
A proof that lacks a storage server could require four members, and commands could then succeed with three. That changes every such proof, needs a feature level, and makes the
second history wait. It was not attempted. Until then, starting one more metadata server of five, or one more storage server, ends the wait.

**Tests.** `LastStorageServerTest.DiskIsAttachedWithFourOfFiveMembers` and `CommandOnFourMembersSurvivesAnOldImageWithoutItsStorageServer`. The expected failures are
`KnownBugNoDiskIsAttachedWithThreeOfFiveMembers` and `KnownBugNoDiskIsAttachedWithTwoOfThreeMembers`.
