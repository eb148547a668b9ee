# Growing a VM's NBD disk, and what real libvirt daemons showed

## Growth

`virsh blockresize` failed with `Cannot grow NBD nodes`. In QEMU's `block/nbd.c`, both 7.2 and 11.2, `nbd_co_truncate` accepts any size up to the
negotiated one, and a reconnection replaces that size without comparing it. So growth needs exactly one new negotiation.

| option | outcome |
|---|---|
| The monitor's `yank` | It sets `NBD_CLIENT_QUIT`, after which QEMU never reconnects. |
| Export a huge size, and limit it with the raw driver's `size` | `raw_co_truncate` refuses: `Cannot resize fixed-size raw disks`. Other clients would see a wrong size. |
| `blockdev-add` a second node, and `blockdev-reopen` the raw node onto it | Not tried. It replaces a node whose name libvirt has recorded. |
| Close the connections at every resize | It breaks clients that do not reconnect, such as `nbdcopy` and libvirt 9.0's `<disk>`. |
| Close them on request | Chosen: `disk resize --reconnect`. |

The request is a size in the attachment's record, not a call to the gateway. A gateway that is cut from the leader therefore acts when it returns, and a
command that is repeated after a timeout closes nothing.

QEMU reads its socket only while a request is in flight, so an idle disk does not reconnect, and `block_resize` sends no request. The gateway cannot change
that. One read through the monitor is enough.

## `--uid` on a local cluster

The socket had its ACL, but the cluster's directory has mode 0700. Opening that directory would not help below a private home directory. Shortened paths already
had a hard link in a public directory under `/tmp`, which fails across file systems. Now the socket itself is in that directory whenever an ancestor of the usual one is
private, and a symbolic link in the usual one lets the next process find it.

## A hot-plugged vhost-user disk on libvirt 9.0

After a gateway crash, the guest never saw the next resize. Wrong guess: a lost configuration interrupt. `info chardev` showed that the hot-plugged disk was
still disconnected, while the boot disk had reconnected. The same element reconnects if it is in the definition at the start, and when libvirt 11.3 hot-plugs it.
We infer that 9.0 leaves the timeout out of `chardev-add`; its source was not read. The gateway only listens, so it has no remedy.

## The fixture

- Each host is a session daemon in a user namespace, as `nobody`. As root, `libvirtd` would use the system's directories, and two could not coexist.
- Installing the backports would replace QEMU 7.2 and systemd. They are unpacked (19 MB, 4 s) and laid over `/usr` in the daemon's mount namespace.
- Under emulation, QEMU 7.2 can lose guest writes in a migration if the memory size is a multiple of 256 KiB, and libvirt rounds to whole MiB. The
  fixture passes another size on QEMU's command line.
