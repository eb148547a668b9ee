# The reproduction scripts of earlier bugs, run on 0.6.0

Independent tests left 98 scripts for the entries of `bugs/` that begin with W (lost or wrong data), H (hangs) and E (others). They drive real processes, and are not in
this repository. On `3cd160c0`, 82 passed unchanged, among them H4, H17 and H25. Of the other 16, ten are inapplicable, five pass with an adapted script, and E6 fails.
On `88bdc675`, 80 passed: H8 and W17 ended early too. None showed lost or wrong data.

## Inapplicable

| cases | reason |
|---|---|
| W14, W28, W29, E15 | They run 0.3.0 beside the new release, which [refuses it](oldest-peer.md). |
| W15, W21, H24, E7, E8, and E6 with `--saved` | They migrate or save a vhost-user VM, which QEMU [now refuses](vhost-user-migration.md). |

## The script expects the behavior of 0.5.0

| case | what happens | with an adapted script |
|---|---|---|
| W3, sole survivor | It waits for health `ok`. The only copy of the block is damaged, and `blocks_lost` degrades the health. | Without that wait it passes: the read fails with `EIO`. |
| W12, reattach | It needs a rollback that the leader misses, but host memory reveals all eight. | With that memory cleared it passes: no block has old data. |
| W13 | It expects `disk list` to succeed, but the leader with the old image refuses. | With the refusal accepted it passes: the read waits. |
| E5, H19 | They write on several TCP connections. By default a new writer supersedes the older connections, which are closed at their next write, without an acknowledgement. | With `nbd_multi_conn = true` both pass. |
| W17 | On a loaded machine, its write can fail with the [documented `EIO`](../docs/promises.md#exact-limits) of a replaced shared owner. | Unchanged, it passed 9 of 13 runs on `88bdc675`. Side by side, it and 0.5.0 each passed 7 of 8. |
| H8 | It assumes that a write cannot pass a partition before the gateway is killed. A relay now often carries it. | Of 30 runs, 14 passed, 14 ended because the write was acknowledged, and 2 read that unacknowledged write, which P2 allows. None waited. |

## Failures

| case | result |
|---|---|
| E6, without `--saved` | The [known defect](bugs/e6-resize-notification.md) with QEMU 7.2. |
| H23, slow server link | It passed on both commits. Earlier, it failed 2 of 6 runs on a heavily loaded machine; 0.5.0 failed none of 4. In both failures, the link's queue got the bypassed server declared down. That ended its bypass for slowness, as in 0.5.0, so it returned without the bandwidth test. That is [fixed](bugs/kh29-congested-server-returns-untested.md). |
