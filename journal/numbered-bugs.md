# The numbered bugs of 0.4.0

The work on 0.5.0 began with a list of the bugs of 0.4.0. Most have a file `bugs/ID-*.md`.

| identifiers | kind | source |
|---|---|---|
| W1 to W32 | lost data or a wrong answer | independent tests, on real processes |
| H1 to H33 | a hang or a crash | the same |
| E1 to E15 | another broken promise | the same |
| T1 to T7 | a flaky test or a failing seed | runs of the tests |
| 1.x to 4.x | wrong data, hangs, security and other promises, in that order | a review of the journal, the documents and the history |
| 6.x | any | [unreleased work](defects-from-unreleased-work.md) |

## Items in another file

| item | file |
|---|---|
| T7 | [2.1](bugs/2.1-stalls-beside-metadata-partition.md) |
| 1.1 | [W3](bugs/w3-damaged-last-batch.md) |
| 1.2 | [W12](bugs/w12-owner-witness-is-lost.md) |
| 1.3 | [W13](bugs/w13-old-paxos-image.md) |
| 1.4 | [W19](bugs/w19-lowered-read-lease.md) |
| 1.8 | [W4](bugs/w4-abandoned-writes.md) |
| 1.10 | [W15](bugs/w15-incomplete-migration.md), [H24](bugs/h24-migration-before-reconnection.md) and [E7](bugs/e7-pause-in-migration.md) |
| 1.11 | [W23](bugs/w23-race-for-space.md) |
| 1.12 | [W24](bugs/w24-scrub-exit-code.md) |
| 2.3 | [H17](bugs/h17-restart-without-leader.md) |
| 2.10 | [2.8](bugs/2.8-overlap-with-unavailable-segment.md) and [the checker's exemptions](blackbox-exemptions.md) |
| 2.16 | [H32](bugs/h32-damaged-log-block.md) |
| 4.5 | [4.3](bugs/4.3-placement-limits.md) |
| 6.1 | [T1](bugs/t1-migration-test-race.md) |
| 6.3 | [the stalls of unreleased work](defects-from-unreleased-work.md#requests-that-wait-although-their-data-is-reachable) and [joint copies](joint-copies.md) |
| 6.4 | [joint copies](joint-copies.md#options). No release has the rule that lost a write. |

## Items without a fix in 0.5.0

| item | subject | state |
|---|---|---|
| 1.13 | Checksums have 32 bits, clocks must run at similar rates, and devices must honour flushes. | [Stated assumptions](../docs/promises.md#exact-limits). |
| 1.14 | Both copies of a block can be lost before its repair. | A [limit](../README.md#limits). |
| 2.12, 4.8 | Unlike NBD, vhost-user writes wait in a full cluster, and QEMU's monitor waits for an unreachable copy. | [Documented](../docs/vhost-user.md#what-the-guest-sees). The README now lists the open stalls that 4.8 found missing. |
| 2.19 | Handshakes stalled a cold start of 1,000 servers. | The fix of 0.4.0 is [not proven](handshake-storms.md), and the run has not been repeated. |
| 2.20 | Health took 17 to over 60 s after a server's return. | 0.4.0 fixed [the likely causes](repair-controller.md#slow-returns), which are not proven. |
| 2.21 | A first relay stayed silent, a healthy server was bypassed beside a paused one, and a saturated host stalled requests for 15.4 s. | [Not explained](blackbox-checker.md). |
| 3.5, 3.8 | A compromised storage server reaches every disk, and a deleted disk's blocks stay on the device. | [Documented](../docs/security.md). |
| 4.4 | An overloaded host caused 37 bypasses in an hour. | [Documented](earlier-measurements.md#stragglers-and-false-alarms). |
