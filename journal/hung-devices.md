# Starting beside a bad device

## A hung device

The report was that one hung device kept a restarted server's healthy devices down with `EBUSY`. The guess was
that treating `EBUSY` as a device failure would do. A frozen file system showed two different faults:

| the hung device | after `SIGKILL` | the new process |
|---|---|---|
| a loop device on the frozen file system | The process is gone, and the request keeps that device locked. | Refused to start because of that device. |
| a file on it | Three threads stay in uninterruptible sleep, with all 15 descriptors. | Found the *healthy* device locked. |

A flush of a raw device also runs on an io_uring worker, so the second case should not be peculiar to files.

| option | result |
|---|---|
| Close the descriptors in the shutdown timeout's handler | Not built: it misses `SIGKILL` and crashes. |
| Hold the locks in a separate descriptor table | Unsafe: a lock must outlast the last write in flight. |
| One process for each device | Not built: it multiplies connections by twelve. |
| A child that shares the descriptor table, and closes it when the parent dies | Chosen. A request in flight references its file, so exactly the hung device stays locked. |

The child starts only once an operation or a shutdown has taken 1 s. A permanent one would put a second process's
wake-up into every crash's failover, because sockets close only when the table's last user closes them. The price
is that a kill in the first 1.5 s of a hang finds no child.

A busy device gets five times `device_timeout`, not the former 1 s: it is no longer retried by a failed start, so
a merely slow last write must not leave it out.

## A device that looks damaged

Recovery reports I/O errors and damaged content with the same status, and local clusters reformatted on it. One
injected `ENOSPC` erased a healthy store. Separating the two was not enough, since a defect in recovery looks like
damage on every server at once. So nothing is erased without `--erase-data`. A file whose first megabyte was zeroed
also passed for blank, and now the whole file must be zeros.
