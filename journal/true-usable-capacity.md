# Making the usable capacity true

## Problem

On 5 servers with 4 devices of 410M, an import of 2 GiB failed, and `status` then showed "0 B of 2.7 GiB usable". I expected uneven
devices. A status right after the failure showed "1.8 GiB of 1.9 GiB" instead: the disk's 32 slots had grown to a third of a device,
and the slack for [re-mirroring such slots](space-reserve.md) had lowered the figure. Three more causes refused writes below it:

- A device at its share refused while others had quota. Nothing is lent in the last 5%.
- A device at 90% refused, although a move was under way or possible.
- After two expulsions among nine servers, the mean fill itself was above 90%.

## Large slots

| option | result |
|---|---|
| Drop the slack. | Not built: 32 slots of 42% of a device fit on 16 devices and not on 15, so the reserve would be false. |
| Split a segment online. | Not built: the stripe-to-segment mapping is in every record, snapshot and clone. It is the only complete fix. |
| Choose the slot count at creation, so that the filled disk needs no slack (kept). | The import gets 256 slots, succeeds, and leaves "2 GiB of 2.7 GiB". |

Thin disks can each be larger than the cluster, so the extra slots have a budget of 64 for each device. A disk of 200 GB on devices of 4 TB
keeps 32. An explicit count, a later resize, snapshots and strided writes can still make large slots, and [known issues](../docs/known-issues.md) lists those cases.

## Quota and moves on demand

Lending more ahead of time had overshot the capacity by up to 41%, because reports are old. So the write that is about to fail asks
instead, through a storage server of its segment. The leader withholds the amount from all other shares, has every server report and apply its limit, checks the total again, and
only then grants it, with half of the remaining space as a surplus. That is one message to each storage thread, and only for a write that would have failed.

My first version took every refusal as final. The claims of writes in flight count twice once their data is stored, so an import of 99% of the capacity
failed in 5 of 30 real runs. A refusal beside such claims is now repeated, and none of 60 runs failed.

If the device itself is full, the leader moves one position to a device where the write would fit too, and the write waits. Above 80% of
the usable capacity there may be no such device, so the limit of a device that a write needs rises from 90 to 96%. It then gives no allowances,
so each write reserves its space.

In the simulator, six shapes of 3 to 16 servers with two and three copies have their first refusal between 99 and 100% of the figure of the
empty cluster, and between 98 and 102% with a server down (`ClusterFillTest`).

## A blocked move below 85%

A full cluster of 16 stayed `rebalancing`, with two moves whose target had no space. The planner sheds from such a target, but only if it
was over 85% full, and a device can be below that and still lack room for one large segment. It now sheds at any fill.
