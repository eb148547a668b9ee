# Recoveries that refuse instead of guessing

Three defects of 0.5.0 had one cause: a recovery continued where its evidence fitted two histories.

## `disk recover` beside a gateway that still runs

A gateway that is partitioned with its write set [cannot be fenced](bugs/disk-recover-does-not-fence.md), and P8 lets it serve without
a time limit. The command now refuses until that process has released the disk, is connected and knows that it has lost the disk,
or is reported as exited by its successor in the same boot. Otherwise the operator passes `--gateway-stopped`.

A new process of the same name is no proof, because an operator who takes a rack for lost starts one elsewhere. After a metadata
recovery the last owner is not certain, so every known gateway must be connected too.

## Segments after `metadata recover --accept-data-loss`

A missing device [can have become current without a trace](bugs/recovery-overlooks-only-server.md) on the others.

| option | outcome |
|---|---|
| Serve if two complete replicas agree (0.5.0) | Wrong: both may have been replaced. |
| Serve if the last known write set still runs (0.5.0) | Wrong for an idle segment. An `offline` replica at the same version continues with the owner as its witness, while that write set is partitioned. |
| Require `disk recover` for every segment | Safe, but one dead drive would stop every VM. |
| **Ask the running owners** | Chosen. No write is acknowledged without the owner. |

The survey now answers gateways too, and each lists its segments with their write sets and watermarks. A segment serves if its
whole write set is fenced and has that write. This replaced three rules and the estimate of the number of missing servers.
The cost is a `disk recover`, which keeps the data, for each detached disk and each disk whose gateway has restarted.

## Devices without an installation ID

0.5.0 refused only if an unlinked device would overwrite another's replica, and `--accept-data-loss` overrode that. It
[missed](bugs/recovery-misses-old-fork.md) foreign and forked devices at equal versions. Refusing every such device without a backup
was the first idea, but a shared term ID is a random 64-bit value, and so as good as an installation ID. The command therefore
refuses only devices that share no term with the state or with the newest device, whatever their versions, until `--trust` names their servers.
