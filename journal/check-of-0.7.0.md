# The recorded check of 0.7.0

An independent tester (a model) ran the program of `fb2200d0`, whose source is that of 0.7.0. No acknowledged write was lost, and no read or snapshot was wrong, in 75 runs with 2,939,965 requests and 2,019 faults.

**Method.** Each run had 3 or 5 metadata servers, 2 to 6 storage servers and 3 gateways, in their own network namespaces, and about 60 s of faults. NBD clients recorded each request.
A checker that is no part of this repository verified linearizability, tearing, fences, block status and the cut of each snapshot and group. It first found 21 planted violations, and a real loss after `disk recover`.

**Covered.** Two and three copies, 4,650 snapshots, 662 clones, 555 flattens, 686 takeovers, 684 handovers, 4,449 damaged blocks, 50 old images, 119 power losses, 19 drains, and 7 upgrades from 0.6.0.

| promise | verdict |
|---|---|
| P1, P2, P5 to P8, and three copies beside two destroyed servers | held |
| P3 | held, as far as write sets, fences and the record show |
| P4 | One wait of over 15 s is probably [a new defect](bugs/record-1-abandoned-write-of-both-homes.md), which a script then showed. Another was the documented wait for a damaged block. |

Two further alarms came from the harness. A `NO_HOLE` zeroing of 20 MiB took up to 15 s on loaded clusters, which was not traced.

**Limits.** The machine's load average was 100 to 310, so the runs say nothing about latency. A stall was excused while the map showed no reachable current copy, and power losses used `server trust` where `status` asked for it.
Two runs ended before their final reads. QEMU, vhost-user, proxies, `metadata recover`, racks, imports and exports were not covered.
