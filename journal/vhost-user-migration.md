# A VM with a vhost-user disk does not migrate

## Problem

The gateway writes guest memory, and logged those pages for QEMU during a migration. At a disconnection, QEMU discards the
pages that it has not collected, and completes the migration. 0.5.0 marked the rings at a clean stop, and its destination kept a
guest without those marks from running. Each fix added a kind of mark, and guests could still run with incomplete memory.

## Experiment

A Linux guest with two disks migrated between gateways of 0.5.0, under emulation, with `queue-size=1024`. It read 1 MiB requests
at a limit of 1 MiB/s, so one was in flight at the stop. A relay on the socket of the disk that QEMU stops last ended the connection
at an exact message. `pmemsave` then compared both memories. Each figure is from one run.

| event at the source | pages that differ, QEMU 7.2.22 | QEMU 10.0.13 |
|---|---|---|
| none | 0 | 0 |
| The gateway stops during the migration, and so does the destination's. | 2 | 2 |
| The connection ends in place of the last reply to `GET_VRING_BASE`. | 256 | 256 |
| The connection ends directly after that reply. | 0 | 256 |

Every migration reported `completed`, and every destination ran its guest.

Our first runs of the third row lost nothing. Without the bandwidth limit, no read completed between QEMU's last collection and the
stop. Nothing is lost either if only the disk that stops first is disconnected, because all disks share one log.

## Options

| option | verdict |
|---|---|
| Run the destination only on a proof that the source finished. | Impossible on both sides. In the second row no gateway runs that could check it: `vhost_user_blk_set_status` skips a disconnected device, and the guest starts. In the last two rows, the source's gateway has done all that it does in the first. |
| Write the proof after the last reply. | It races with QEMU's final copy, and with a driver that frees its rings after a reset. The second row remains. |
| Let another process hold the socket, so that QEMU sees no disconnection. | Not built. That process can be killed too. |
| Complete a read only after QEMU has collected its pages. | Not built. QEMU collects once in each pass over the memory, so each read would wait that long. |
| Keep migration behind an option. | It keeps a known way to corrupt a guest, and all the code. |
| Offer no dirty logging. | Chosen. QEMU then refuses `migrate` and `savevm`. VMs that migrate use NBD. |

That removed the dirty log, the stop and idle marks, the stop records, the locks on the memory file and the polling for paused guests.

## What the rule ensures

QEMU's migration blocker exists only while the device is connected, so a migration can start while the gateway is down. But
`vhost_dev_init` then fails until the migration ends, because it cannot add the blocker. So the gateway writes no guest memory
during any migration, and the copy is complete (`test_migration_without_either_gateway_copies_all_memory`).

Such a state lacks the inflight tables. A gateway therefore refuses rings that are in use and have no table, and withholds its
reply to `GET_STATUS`, as in [W15](bugs/w15-incomplete-migration.md). The same rule refuses a state from a gateway of 0.5.0, whose marks prove nothing.

## Cost

- No live migration and no saved state. Through NBD, a request costs 183 µs of CPU time in QEMU and the gateway, against 107 µs.
- QEMU 7.2 crashes if it reconnects during a migration. Its source frees the rejected blocker in `vhost_dev_init`, and again in
  `vhost_dev_cleanup`. No message before that shows the migration. 10.0.13 survives.
- A QEMU 7.2 that has not initialized a connection since 0.5.0 has no blocker. The gateway refuses its log, and it aborts.

## What would allow migration again

A QEMU that fails a migration if a back end was disconnected at any time between the start of logging and the last collection.
The gateway must also be able to recognize it, by a protocol feature, before the reply to `GET_FEATURES` that sets the blocker.

## No `--shared` with vhost-user

QEMU does migrate while its gateway is down. When that gateway returned, the source QEMU, 7.2 and 10 alike, submitted its
unfinished write over newer data of the `--shared` disk. The gateway cannot tell a VM that has left from one that is paused.
Without migration, `--shared` has no use with vhost-user, so the leader refuses it. Another gateway then gets the disk only by a
detach or `--force`, and both end the old socket for good.

A disk that 0.5.0 had shared remained exposed after the upgrade. Refusing all its connections would stop a VM that runs alone on it.
Instead, its vhost-user attachments never acquire the disk: a gateway that is still the owner has the proof that no other has written.
The last attachment must acquire it, though, so the leader refuses a detach that would leave only a vhost-user attachment which is not
the owner. `--force` on that gateway is the operator's statement that its QEMU is the current one.
