# Clean stops of metadata servers and gateways

**Problem.** After an orderly shutdown and a reboot, the cluster must serve although one server never returns. An integration test of that failed once on a loaded machine.
Running all six orders of the roles, a simultaneous stop and `cluster down`, with one and with three metadata servers, showed three separate waits.

## The last leader stopped with an uncommitted entry

If it returned after the election, that entry was overwritten, and the member [could no longer testify](state-proof.md): the entry might have been chosen with the vote of an old image.

| option | outcome |
|---|---|
| Wait longer for the last member | It still depends on timing. |
| Drop uncommitted entries at the stop | Wrong. A peer may have accepted one. |
| Count a member with a clean-stop mark as intact | Wrong. An image of a stopped member, the usual backup, has the mark too. |
| The mark, and all voters agree on each other's boots | Chosen. |

A marked image lacks only whole boots. A quorum records each boot before it votes, and never replaces that record by another boot with the same number.
So the leader compares a digest of the boots that each voter has recorded. It cannot rely on the image's own detection, because the witness may have no link to it.
A second start before the proof voids the mark, since a higher boot number would replace the record.

## A sole metadata server

It has no peers, so two storage servers record each of its starts before it changes anything, and all servers but one then include a witness. That must also hold
for a start without a reboot, and for the disks of a running gateway. Otherwise such a start could write to the one server that is missing later.

**Cost.** After a clean stop or a reboot, a sole metadata server waits for a second of three or more storage servers, or for `server trust`.
After that command, one server may be the only witness of the start.

**With two storage servers, no rule suffices.** Shut down, and save an image of the metadata server. In one run, it starts with server B. In the other, it starts with server A, which
takes writes, and then returns from the image with server B. The running nodes have the same bytes in both. P2 comes first, so both wait.

## The storage servers stopped before the gateway

Each stop was a bypass, so the last server was alone in its write sets, and only the gateway knew that it had taken no write. Its watermarks were in host memory.
It now copies them to a file once its threads have ended. Unlike the [earlier files](bugs/restored-gateway-directory.md), this one has only final values of an ended instance, so a restored copy is exact too.
Reporting them to the leader would have failed if the metadata servers had stopped first.

Writes that the last server did acknowledge alone are lost with it, as P4 implies.
