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
   if the spare then fails, a further rule to combine the two homes. Not built.
2. **Merge only the index**, with placeholders that are filled in later. The replica would be current
   without holding the data, and a dropped spare would take the last copy. Rejected.
3. **Catch up before the next pause.** Three seconds of writes take over two seconds of the device.
4. **Merge less, and during the 150 ms of probes.** An attempt that treats a silent server as down,
   and is superseded if it answers, is what the leader does anyway when its detector errs. So the model
   needed only the narrower merge. Chosen.

## Steps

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
target is still missed, and option 1 is what is left.
