# Changing devices online, and maintenance

## Problem

A fleet of 12,000 drives replaces several a week. In 0.5.0 each replacement restarted a server, and a drive that still answered could
only be given up together with its copy: one stayed `up` with 552 checksum errors. After a restart with another path, the old store
counted as an announced outage, so its repair waited for the expulsion timeout.

## Where an added path is kept

| option | result |
|---|---|
| The server edits `storage.toml`. | Not built: the unit mounts `/etc` read-only, and configuration management would revert it. |
| The global state lists it. | Not built: `metadata recover` needs every store open without a leader. |
| The other stores' properties list it. | Not built: they have 2 KiB, and the last configured drive can die. |
| A file in the state directory (kept). | It is durable before the store registers. If it is lost, the store is re-mirrored, or `add-device` brings it back. |

A bad entry of that file never stops the server, unlike one of `devices`, because only a running server can delete it.

## Closing one store

Requests, repairs and scrubs hold plain pointers to a store. A retired store therefore stays allocated, without replicas, above a
device layer that fails every operation. The descriptor is closed once nothing is in flight, so a hung drive does not block its thread.

- My first version put that layer beside the block store instead of under it. The store then used the destroyed device, and could have
  committed the deletion of its replicas. `RetiredStoreKeepsItsDataOnTheDrive` covers that.
- I first kept a refusal of the leader on the thread that had opened the device. That thread is reconnecting just then, so one of two
  real runs repeated the request on another thread, and added the refused device again. The threads now share refusals and removals.

## When a drive is failing

The count of checksum errors is the wrong signal: each read of one lost block raises it, on every replica, and on each device
that the segment then moves to. The leader uses the blocks that a store has restored from a peer, of which none counts twice. The
threshold of 64 is a choice and not a measurement. A failing drive counts like an expelled one, so it uses the reserve and
leaves the usable capacity alone. An operator's drain lowers it.

## An enlarged device

The parity blocks of the log are at the end of the device. Moving them would need a recovery that can tell old parity from new. They stay instead, as
used blocks of the data area, so growth only rewrites the superblocks. The ring keeps its size, and a larger log overflows into the data area.

## Maintenance

It reuses the handover of an orderly stop, and the hold of a mass failure. Keeping the server out until the end would be simpler, but
leaves older blocks with one copy beside a running second one, and in a cluster of two servers it would stop all writes. So the exclusion
ends with the server's restart, and as soon as a segment needs it. It does not start again by itself, which rules out an oscillation.

The end is a wall-clock time in the global state. A skew between leaders shifts only that time.
