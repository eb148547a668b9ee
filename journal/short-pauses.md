# Stalls when neighbours pause in turn

## Problem

With a random server paused for 3 s every few seconds, requests stalled for 730 to 844 ms. The target
is 400. A server that returns needs seconds to catch up. If its neighbour pauses meanwhile, no complete
replica is left, and the returning one must merge the spare's records under a seal.

Figures are from `bench/flapping --servers 24 --device-iops 700 --scenario random-pauses` with the same
35 pauses in 200 s, one run each on 8-core virtual machines. Two runs of one version differ by about
70 ms, so only the large steps are significant. A block takes 1.4 ms on these devices.

## Options on paper

1. **Serve during the merge**, reading from the spare what the replica lacks. It is the only option
   whose stall does not grow with the amount missed. It needs configs without a current replica, and
   if the spare then fails, a further rule to combine the two homes. Built second; see below.
2. **Merge only the index**, with placeholders that are filled in later. The replica would be current
   without holding the data, and a dropped spare would take the last copy. Rejected.
3. **Catch up before the next pause.** Three seconds of writes take over two seconds of the device.
4. **Merge less, and during the 150 ms of probes.** An attempt that treats a silent server as down,
   and is superseded if it answers, is what the leader does anyway when its detector errs. So the model
   needed only the narrower merge. Built first; the early start has since been removed.

## First design: merge less and earlier

| change, cumulative | longest stall in ms |
|---|---|
| none (120 s) | 704 |
| the merge starts with the gateway's report, skips what the replica has, and commits once | 409 |
| other repair pauses during a merge; transfers are limited to 40 ms | 476; 3,249 in a run of 32 s |
| deltas take two latencies per transfer, and those without a covering spare go first | 499 |
| the same with three latencies (not kept) | 558 |
| every seal starts with the gateway's report | 446; 443 with one latency |
| a covered delta yields to a backlog | 363 |
| reads also follow the difference of queue lengths, with a gain of 0.25, 0.5 or 1 (not kept) | 417, 402, 516 |

The 3,249 ms was the third failure that had only been guessed before. A delta shared its transfer size
with long copies, and that size sat at its floor of two blocks, so a server was still catching up after
7 s. Its spare paused and was replaced, and then the survivor paused.

The logs showed that the early merges were small (3 to 24 blocks for a segment) and mostly done before
the verdict. The rest of the stall was two write latencies in a row on the busiest device: the seal, and
then the write that is sent again. That is why all seals now start early. It costs an epoch change when
the server answers after all, so false alarms are remembered.

The queue term in the read balancer lowered p99 before a fault from about 35 to 32 ms, and left it
unchanged after one. It did not shorten the longest stall, so it was dropped.

What remains is detection (230 ms) plus one write on the busiest device. That is a neighbour of both
absent servers, which is overloaded for about half a second.

Runs of 600 s have longer tails than this table: on 24 servers, 402, 499, 551, 585 and 678 ms, leaving
out one on a starved machine. The five long stalls that were traced all came 1.4 to 3.6 s after another
server's return, three of them with a rejoin delay. On 48 servers the runs gave 392 to 436 ms. So the
target was still missed, and option 1 was what was left.

## Where the time went

Real runs take ten minutes and differ from each other, so the experiment was copied into the simulator
with a throwaway driver: 24 servers, `ClusterConfig::drive_rate_limit` at 700 blocks a second, 9,120
requests a second, and 108 pauses in 600 s. It gave the same picture as real processes, and replays.

| stall | report | sealed | verdict | new config | answered, in ms after the pause |
|---|---|---|---|---|---|
| ordinary, 283 ms | 91 | 106 | 230 | 230 | 282 |
| 490 ms, three segments merge | 96 | 120 | 235 | 339 | 519 |
| 456 ms, two merge | 68 | 106 | 207 | 274 | 455 |
| 463 ms, due 164 ms before the pause; only other segments merge | 52 | 65 | 191 | 192 | 299 |
| 394 ms; only another segment merges | 82 | 133 | 222 | 222 | 396 |

The guess that a long stall is the wait for the merge was half right. The merge ended only 70 to 100 ms
after the verdict. Another 180 ms went to the first write after it, on a device that had just taken the
merge in one piece and the absent server's reads. That also delays segments that merge nothing.

## The early seal broke P8

Only a committed config ends a seal. A server paused for 200 ms, the metadata servers failed, and the
server resumed: every storage server was running, and the disk took no write again
(`FalseAlarmTest.DiskServesIfTheMetadataServersFail`). Two repairs failed on paper. A seal that
expires, or that the silent server lifts by answering, is unsafe: the replica cannot know that the
leader has not activated the bypass, and the bypassed server would complete writes (P3).

So nothing is sealed before the verdict. What the early start had hidden was the seal's wait for a
commit, and that wait is mostly unnecessary. A current replica already holds every acknowledged write
durably, and a spare's position is only an upper bound. Only a change of owner, or a replica that becomes
current by its report, needs the commit. The cost is that the leader's own work for a silent failure
now follows the verdict, as it does after a kill. That was not measured on a large cluster.

## Second design: serve during the merge

| choice | rejected | why |
|---|---|---|
| The replica serves every read, and fetches what it lacks. | The owner reads from the spare. | The owner would need the list of missed blocks, and the spare lacks the older layers of a block. |
| `merging` is a current entry with a join epoch. | A new state or field. | Version 0.2.0 re-encodes configs. It would drop the field, which breaks a view's signature. |
| The run starts at the sealed owner's watermark. | At the spare's last write, as a merge under a seal does. | The replica would acknowledge repeated writes that it lacks, and the bypassed replica would not reach the start of the run. |
| The bypassed replica stays offline until the merge is durable. | It rejoins at once. | It would skip writes. If the spare then failed, each home would hold what the other lacks, with no rule to combine them. |
| A read of a missing block is refused and retried. | The server holds it. | Held reads count against the connection's flow control, so a lost spare would stop other segments. |

The first version had two faults that its scenarios showed. The retry delay of a segment grew to 100 ms
under a steady stream of refusals, so an accepted request now resets it. And the background merge
fetched the same blocks as the reads, 1.4 MiB for 1 MiB, so it now starts after the requested ones.

A review found two ways in which that version lost a segment whose bytes all still existed:

- The merging replica restarts, the returned survivor begins to merge in its place, and the spare dies. Both
  homes then have a gap; 5 of 6,000 random fault sequences in mid-merge ended so. But the survivor still holds
  everything up to its gap's base, and the merging replica's change log lists every later write. The merging
  replica now syncs from it at that base. Merging in the other direction was rejected: the merging replica's
  lower layers are stale. A write in flight that the survivor had already merged may take effect.
  Of 4,500 sequences aimed at this case, 1,447 used the rule and none failed. The Spin model lacks the rule.
- The merging replica trimmed its change log when metadata space ran short, after which it could not tell its
  own writes from the survivor's older data. It now refuses writes instead, and merges the rest under a seal.

## Each change's gain

Simulated, seeds 1 to 3, 324 pauses in all. Each row adds to the one before. The third predates the
two corrections above.

| change | median stall | longest of each run | pauses over 400 ms |
|---|---|---|---|
| first design | 289 to 293 | 541, 519, 439 | 7 |
| seal after the verdict, without a commit | 297 to 301 | 817, 564, 750 | 32 |
| serve during the merge | 291 to 297 | 355, 504, 386 | 3 |
| the survivor is not sent writes that it has acknowledged | 288 to 295 | 411, 395, 352 | 2 |
| evenly spread spares and declined reads, measured together ([read shifting](read-shifting.md)) | 270 to 273 | 329, 341, 353 | 0 |

The fourth row is within the noise of its tail. It was kept because traces showed a duplicate waiting
135 and 186 ms for the survivor's commit, and because with pauses only 1 to 2 s apart it lowered the
median in five of six seeds, by 2 to 10 ms. What the merge left were single writes of 150 to 200 ms on an
overloaded neighbour or spare, which the last row removes. The target needs both.

With real processes and every change, the longest stalls of 600 s runs were 322, 343 and 383 ms on 24
servers, 347, 351 and 363 ms skewed, and 309, 347 and 353 ms on 48. These were the only runs.
