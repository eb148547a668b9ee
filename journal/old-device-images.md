# Old device images

## Problem

Release 0.5.0 took any restarted replica for a witness, unless a recorded counter or watermark refuted it. Three cases served old data:

- A device returned from a recent image while its peer was down and the gateway's machine had rebooted ([W12](bugs/w12-owner-witness-is-lost.md)).
- A gateway's watermark files were [reverted without a trace](bugs/restored-gateway-directory.md), and counted as exact.
- [A copy](bugs/4.1-copied-server-is-witness.md) of a segment's only member replaced it.

In each, the reachable nodes have the same bits as after a harmless power loss. No further witness separates all such
histories, so the segment has to wait. The work was to keep ordinary restarts from waiting too.

## Rule

A restarted replica is unproven. A seal needs a witness without an unproven replica, or two witnesses whose unproven replicas are on
different servers; it then takes the higher bound. That covers members, joint witnesses and sealed versions, for a write set of any
size. It replaced the special case for a store at a new address.

| option | outcome |
|---|---|
| Wait for the whole write set | Three copies would need an operator after a power loss with one lost server. |
| Two members, and the lower bound as before | Unsafe beside a spare: the image is complete and meets its own bound. Spin finds it (`higher_bound`). |
| A detected image does not count as the second member | An undetected image would serve where a detected one waits. The fault model allows one image, so the other member is intact. |
| **Two independent witnesses, and the higher bound** | Chosen. |

## Proving that a restart lost nothing

| option | outcome |
|---|---|
| The kernel's boot ID in the device | An image of the same boot has it too. |
| A file on tmpfs, checked by its change time | That was the second defect. A copy in place or a snapshot reverts it. |
| Files, with their digest in shared memory | The two cannot be updated atomically, and the files would add only a lower bound. |
| **The counters and watermarks themselves in System V shared memory** | Chosen. It costs one store to memory for each commit. |

Segments outlive their clusters, and Linux allows 4,096. So each names its configuration file, and a daemon that creates one removes those whose file is gone.
That was not enough: test clusters, whose directories stay, left 680 in 40 minutes. It now also keeps only the newest 512 unused ones.

The first version compared the counters when the server began its boot. By then, background work of the block store could have committed, and raised an
image's counter to that of the host. The block store now compares them before its first commit.

## Clean stops

A record at the leader alone fails if the metadata servers stop first, as when a whole site is shut down at once. A mark on the device itself
suffices: the store accepts no write after it, so every image with the mark has the whole boot, and the global state records any later boot.
The server still reports its last counters, which reveal images of *all* members. For that, `cluster down` now stops the metadata servers last.

## Cost

- In 300 seeds without an operator, 18 failed: 17 in the new wait, and one with an unfinished administrative change. None read old data. The seeds now have an
  operator, who acts only after the stall bound, and only if `status` names no node whose return would help.
- A gateway also stores a watermark of 0. Otherwise a segment that it had not written would wait after a restart of the gateway.
- The handover at `SIGTERM` has 1.4 s instead of 1.7 s, which leaves time for the record.
- Below feature level 3 the rule applies, but the global state records no proofs and no trust. Keeping the old rule there would have kept the defect.
- An original that returns after its copy has registered counts as rolled back. If it was the only member, `disk recover` is needed, and keeps its writes.
