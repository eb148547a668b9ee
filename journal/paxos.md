# Paxos with members that lose their storage

## Problem

Paxos assumes that an acceptor never forgets. Our members return with empty or old storage and must
rejoin without an operator, while an ordinary restart may wait only for a majority. The options below
were compared by argument unless a figure is given; only the chosen ones were built.

## Decisions

**A new identity, not recovery of the old one.** A wiped acceptor may have a promise in flight. If it
recovered under its old identity it could then accept a lower ballot, and the candidate would count a
broken promise. The alternative is for candidates to discard such promises, but a candidate may not
have heard of the wipe. With a new identity, and ballots that carry the configuration version, the old
promise stays true, so it does not matter whether it arrives. Promises from an earlier *boot* of the same
identity are discarded.

**A vote count, not the highest accepted slot.** The highest slot does not change on a promise, or on
accepting a higher ballot in an old slot, so it misses those rollbacks. The boot count is incremented
only after a majority has compared the old one. Otherwise a few restarts in isolation would carry an
old image past its record.

**A restarting member copies its peers' unchosen entries.** The leader syncs in parallel with its
followers, so it can acknowledge a command before any peer has seen its new vote count. A rollback then
is invisible to every witness. Syncing before sending would close this at the cost of a second,
serial sync per commit. Copying costs nothing per commit.

**Barriers.** Plain Multi-Paxos can choose a leader's second command without its first, or after its
successor's commands. Values therefore carry their origin, and take effect only in an unbroken run after
that leader's barrier. In the first 300 seeds the rule skipped a batch 494 times, counted per member
and replay.

**Bootstrap in two rounds.** After one round, the bootstrapper can hold an old "empty" answer from a member
that has since bootstrapped a group and committed with another, now wiped. Two equal rounds prove an instant at
which all were empty.

**Two SQLite files.** One file has one writer, so a 20 MB snapshot would queue ahead of a failover's
commit.

## What the tests found

The first version passed 300 seeds, and failed in 11 of 12 runs of 2,000. No seed has violated
agreement, durability or read freshness; all failures were of liveness.

| Symptom | Cause | Fix |
|---|---|---|
| 160 rounds without a leader | Each page of a promise cost a sync, and a peer that had finished timed out and stood. | Only the first page counts as a vote; the candidate keeps writing to all peers; progress extends its timeout. |
| No leader with 1 s commits (scripted test) | Heartbeats carried retransmitted entries, so their replies waited for the sync, and the leader lost its quorum. | Heartbeats carry no entries. |
| A restarted member never voted | It waited for a chosen slot that only a since-wiped peer had known. | A peer's report is dropped when its identity changes or its chosen slot falls. |
| Two groups, one without a majority | A non-member copied a group whose bootstrapper was wiped before anyone else joined. | Non-members may join only a group that has chosen a value. |
| A member ignored for good | It was restored to an image from an abandoned bootstrap. | Storage that never voted or chose counts as empty. |

Nine of the first 11 failures were the test's: it wiped a member, restored its original storage, and took
it for repaired while the promotion of the wiped identity was still in flight. The next wipe was then a
second loss in a group of 3. Such a member now counts as damaged until it has a new identity.

After these fixes, seeds 1 to 42,000 pass.

## Planted bugs

One at a time, against the scripted tests and seeds 1 to 2,000 (1 to 500 for the last but one).

| Bug | First failing seed | Scripted test fails |
|---|---|---|
| Accept is acknowledged before the sync | 176 | yes |
| Candidate keeps the first value, not the highest ballot's | 1,402 | yes |
| Read skips the quorum | 22 | yes |
| Follower chooses an entry of another ballot | 18 | no |
| No barrier rule | 6 | yes |
| Old image is not retired | 5 | yes |
| Restart does not copy unchosen entries | none | yes |
| Promise of an earlier boot is counted | none | yes |
| Candidate does not catch up to its quorum | 307 | no |
| Restart keeps a wiped peer's report | 1,483 | yes |
| Votes are counted by address, not identity | 25 | yes |
| Candidate recovers entries of an earlier configuration | none | no |

The last survives because the barrier rule also voids those entries.

## Failover times of 0.1.0

| Failover, default options | Simulated time, worst of 200 |
|---|---|
| Silent leader, 3 members | 653 ms |
| Leader process exited, 5 members | 95 ms, including detection |

These come from `paxos_test --gtest_filter='ElectionTest.Replaces*' --gtest_output=json`, with a
one-way delay of 0.1 to 0.2 ms and commits of 0.2 to 2 ms.
