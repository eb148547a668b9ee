# `metadata recover` served old images that a witness refuted

## Problem

A client recorded versions under load, while devices were restored from images and the metadata was destroyed. In 13 of 17 combinations
the recovered disk returned old data. Only two of those are outside the fault model: images of both members, after a reboot of every machine.

| cause | fix |
|---|---|
| The owners' watermarks counted only if a device was missing, and those of an exited owner never. | A segment whose replicas are all below one waits for `disk recover`. |
| The verdict of a server's host memory was ignored. | The command refuses, as for a rollback that the backup shows. |
| Host memory did not refute an image of a clean stop. | It does. An image that is restored after an unregistered start now needlessly counts as rolled back. |
| A sole member counted as intact after a clean stop, below feature level 3, or if it had registered and was still waiting. | Only the lost state could prove those, so it waits for `server trust`. |

A leader below feature level 3 ignored host memory too, and the seeds avoided that case. It now passes the verdict as a commit counter, which 0.5.0 applies alike.

## Options

Treating every restarted store as unproven is simpler. But a write in flight often reaches only one replica, so ordinary recoveries after killed
processes would need trust. The rule therefore covers only a store that alone has *acknowledged* writes.

## Limits

A gateway that is down during the recovery is no witness. A sole member's image from before its peer left looks like an intact member beside that peer.
