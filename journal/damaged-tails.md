# A damaged write that may be unacknowledged

## Problem

An unacknowledged write reached one server, and was damaged there. If the peer missed the next seal, the write took effect, and its damage replaced
the peer's older block ([W11](bugs/w11-unreadable-torn-sector.md)). Only a failed replay revealed such damage, and that needs the peer.

## Options

| option | outcome |
|---|---|
| Return to the older block when the peer arrives | A read or snapshot may have seen the write, and nothing records that. |
| Let only that block wait | Each config would have to name blocks whose version is undecided. |
| **Read the writes above the watermark under the seal, and wait if one is damaged** | Chosen. |

The leader omits the damaged replica if the others can continue without it. Otherwise it waits while any replica has not reported, or until
`disk recover`. A failover under a connected owner reads nothing, because that owner sends its last writes again.

## What no rule can decide

Take two histories that end in a power loss, with the last write damaged on server A. In the first, B never received that write. In the second, B
acknowledged it, and was restored from an image. Every node has the same bits in both. The first must return B's block, so the second does too.
The second has an old image, no witness and no intact member, so it is outside the [fault model](../docs/promises.md#old-images).

## Cost

A takeover or a restart reads each segment's last writes once. Damage to an acknowledged last write makes the whole segment wait for the peer, and not only that
block, unless a watermark shows the acknowledgement.
