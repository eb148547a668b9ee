# A host's shutdown took the disks from its VMs

**Found by** a model that read the units; a developer (a model) showed it under systemd.

**Symptom.** At `systemctl reboot`, the gateway exited at once, before `libvirt-guests` had asked the guests to shut down. A guest paused, so
libvirt refused that request, and systemd killed its QEMU. Such a guest loses whatever it has not yet written, as in a power loss.

**Cause.** The units had no order relative to libvirt's or to each other. systemd stops such units simultaneously (`systemd.unit(5)`, `Before=`).

**Fix.** Units stop in the reverse of their start order.

| unit | is `Before=` | reason |
|---|---|---|
| all three | `libvirt-guests` | The guests may need the servers of their own machine too. |
| gateway | `libvirtd`, `virtqemud` | libvirt orders each VM's scope after its daemon, which covers a host without `libvirt-guests`. |
| metadata | `petal-storage` | A storage server is bypassed before it exits, which needs a leader. The package's `prerm` has the same order. |

No daemon waits for another machine before it reports its start, so the order cannot block a cluster's start.

**Not done.** The gateway is not ordered after the storage server, because a slow recovery of devices would then delay every VM of that machine.
The cluster [tolerates any order](../clean-stops.md) of those two.

**Tests.** `test_systemd_shutdown.py`, which CI skips, and `verify_units` in `test_package.py`.

**Cost.** At boot, libvirt's daemon waits for the network and the gateway, and `libvirt-guests` also for the machine's storage server.

**At boot.** An independent tester (a model) of the operator's tools found no cycle in the units. It noted that the gateway is ready before it has a leader, so a VM with a `libvirt-disk` can fail to start then.
Waiting for a leader would hold up the boot of a host without one. The documents now say what the order gives.
