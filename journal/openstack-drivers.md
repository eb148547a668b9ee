# The Cinder and Nova drivers

## Deleting a source that has clones

Cinder treats a clone as independent: a tenant may delete its source volume or snapshot at once. petal refuses that.

| option | result |
|---|---|
| Report the source as busy. | The tenant cannot fix it, because Cinder has no flatten. The image cache also clones a tenant's first volume, which could then never be deleted. |
| Flatten the clones at the deletion. | Deleting an image with 500 clones writes 500 copies, and a full cluster cannot delete at all. |
| Keep the source, and look up in Cinder's database whether it is deleted. | A restored or wrong database then deletes data. |
| **Rename it, and delete it with its last clone.** | Chosen. It needed `snapshot rename`. The names are the only state, and an operator sees them. |

A volume's clone needs a snapshot, and a disk has at most 512, so a cached image would have served 512 instances. The snapshot of an
ownerless disk is therefore named by its generation, and shared.

## Attachments

Nova's source has two sequences. A live migration creates a second attachment with its connector, so that is `--shared`. An evacuation or
resize deletes the old attachment first, so `terminate_connection` must fence a dead host, and cannot use `--if-unused`.
The first test used `attachment_update` for the second host, which Cinder refuses.

## What reading or running the real services found

- The `provisioner` role could not flatten a detached clone: `flatten-ID` was missing from its gateway names, and the command timed out.
- Registering the driver is not enough for Nova. It detaches a disk by parsing and rewriting its XML, and knows no host without a name.
- For thin volumes, Cinder's capacity filter ignores the free space, so a full cluster would get new volumes. The driver has a filter function.
  With `stats.free_capacity_gb` it would refuse a burst of thin volumes.
- A clone of a two-copy image with a three-copy type has two copies of most blocks. The driver flattens it.

The drivers run the `petal` command instead of speaking the protocol, which would be a second client to maintain.

## `disk detach --if-unused`

The command listed the clients and then detached, so it disconnected a client that arrived in between. Now the leader asks the gateway, which admits
no client from an empty answer on. A timeout cannot end that hold, because a new leader may commit the detach at any later time. A mark in the
global state would outlive a dead leader, and lock a VM out. So the hold ends with the leader's release, or with the first map of the gateway's next session.
