# Supervising a local cluster without a supervisor process

## Problem

Fault tests kill and pause nodes through `D/NODE/pid`, and then call `cluster start-node`,
`cluster up` or `cluster down` at once. The command must find out which nodes run, must never signal
an unrelated process that has reused an id, and must report a daemon's start-up error itself.

## Options

The first two were rejected on paper and not measured.

| option | result |
|---|---|
| A supervisor process that is the parent of all nodes | It knows every exit exactly, but it is one more process for a test to kill, after which the problem returns. |
| The pid file, checked against `/proc/PID/cmdline` or the start time | The process can exit between the check and the signal, and a zombie passes the start time check. |
| A POSIX record lock on the pid file | Chosen. `F_GETLK` returns the holder's id from the kernel. The command opens a pidfd, asks again, and signals through the pidfd. |

A lock alone is not enough directly after `kill -9`, because the dying process still holds it.
`start-node` therefore always stops the holder and waits for its pidfd. `cluster up` must leave
running nodes alone, so it reads the pending SIGKILL from `ShdPnd` in `/proc/PID/status`.

Readiness is one byte on an inherited pipe. If the pipe closes without it, the last line of the log
is the daemon's error. Polling the port was rejected: it also succeeds when another program owns
that port.

`cluster down` sends SIGINT, metadata servers first. SIGTERM would make each storage server hand
over, which demotes healthy replicas that then need a delta sync at the next start.

Device files are sparse: preallocating the default 4 GiB for 240 servers would take 960 GiB.

`add-servers` once failed on a port in use. It chose free ports, and the servers bound them later. In a
network namespace whose ephemeral range covered the cluster, beside a program that opened 100
connections a second, 1 of 20 commands failed that way, and left a node that could not start. Avoiding
the range would override `--base-port` and not exclude other listeners, so a new server that fails to
start now moves to other ports.

## Measurements

32 cores shared with compilers (load average about 30), ext4 on one virtio disk, one device file per
server, no disks. Wall time of `petal cluster up --dir D --servers N` and `petal cluster down`:

| servers | create | down | restart |
|---|---|---|---|
| 3 | 0.41, 0.39, 0.59 s | 0.12 s (one run) | |
| 240 | 4.7, 6.6, 2.5 s | 0.35, 0.39, 0.21 s | 1.6 s (one run) |
