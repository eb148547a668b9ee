# Journal

Each file records one design decision: the problem, the options and what failed. [bugs/](bugs/) has a file for
each defect. An *independent* test or review is one by a language model that did not write the code in question.

## Design and method

- [Baseline](baseline.md)
- [Design review](design-review.md)
- [Roofline of the I/O path](roofline.md)
- [What the kernel alone costs](kernel-floor.md)
- [The event loop and the NBD server](runtime.md)
- [Supervising a local cluster without a supervisor process](local-cluster.md)

## Replication and failover

- [A segment is a log, not a set of versioned blocks](replication-log.md)
- [Who sends the second copy, and where a write goes](write-path-trade-offs.md)
- [A bypass without a seal](planned-bypass.md)
- [Failover and repair with three copies](three-copy-failover.md)
- [Copies that consist of several replicas](joint-copies.md)
- [One copy only on the last reachable server](sole-copy-rule.md)
- [Keeping the last intact copy of a block](last-intact-copy.md)
- [A damaged write that may be unacknowledged](damaged-tails.md)
- [Design: a second copy of an adopted write (not implemented)](bugs/adopted-write-has-one-copy.md#design-of-a-fix-not-implemented)
- [Detecting failures](failure-detection.md)
- [Bypassing a late server early](early-bypass.md)
- [Stalls when neighbours pause in turn](short-pauses.md)
- [How long a running server stays out of its write sets](rejoin-delay.md)
- [The formulas behind the timers of 0.4.0](timer-formulas.md)
- [One routing layer that tries its routes in parallel](parallel-routes.md)
- [Where a failover's stall goes, and a regression against 0.5.0](failover-trace.md)
- [The stall at a server's return (goal missed)](stall-at-a-return.md)
- [Shifting reads along the chain](read-shifting.md)
- [Requests that wait for one block](hot-blocks.md)
- [Applying partial blocks on the servers](partial-blocks.md)
- [Fair queueing between disks](fair-queueing.md)
- [A clone's records on every path](clone-records.md)

## Metadata, old images and recovery

- [Paxos with members that lose their storage](paxos.md)
- [Proving the global state after a reboot](state-proof.md)
- [Clean stops of metadata servers and gateways](clean-stops.md)
- [Old device images](old-device-images.md)
- [Two processes under one name](duplicate-nodes.md)
- [Recovering the global state](metadata-recovery.md)
- [Recoveries that refuse instead of guessing](recovery-without-guesses.md)
- [The oldest peer is 0.5.0](oldest-peer.md)

## Block store

- [Block store: a dense log with checkpoints inside it](block-store.md)
- [The device requests of a lone commit](block-store-commit.md)
- [Acknowledging a write after one device round](one-round-commit.md)
- [Where new blocks go on a full device](block-allocation.md)
- [Undoing the effects of random overwrites](defragmentation.md)
- [Resident memory of a growing index](index-memory.md)
- [Paging the block index](index-paging.md)
- [Metadata space: one resource instead of two](metadata-space.md)
- [1 MiB requests and backup scans](large-requests.md)
- [Log damage that parity misses is a device failure](log-damage-is-a-device-failure.md)
- [Starting beside a bad device](hung-devices.md)
- [The scrub](scrub.md)

## Placement, capacity and repair

- [Placement: shared ring templates, moved one position at a time](placement.md)
- [Where the third copy goes](third-homes.md)
- [Data-block space: a reserve for one server](space-reserve.md)
- [Making the usable capacity true](true-usable-capacity.md)
- [Latency during re-mirroring](remirroring.md)
- [When to start re-mirroring a server that is down](early-remirroring.md)
- [How much of a device repair may take](repair-budget.md)
- [Sizing repair by feedback](repair-controller.md)
- [Repairing 40 TB in an hour](wide-repair.md)
- [Changing devices online, and maintenance](online-device-changes.md)

## Scale

- [What broke at 240 and 1,000 servers](scale.md)
- [The leader at 1,000 servers](leader-scalability.md)
- [What limits the leader at 30,000 disks](leader-profile.md)
- [Changing tens of thousands of segments at once](bulk-changes.md)
- [Failover in batches, on several threads](batched-failover.md)
- [Handshake storms](handshake-storms.md)
- [The fleet run of 0.6.0](fleet.md)
- [Where the time goes in the main job](time-breakdown.md)
- [The cost of the fixes of 0.7.0](cost-of-0.7.0.md)

## Gateways and VMs

- [An endpoint for each attachment](attachment-endpoints.md)
- [One writer over TCP](single-tcp-writer.md)
- [Gateway threads](gateway-threads.md)
- [One disk beyond one thread](worker-pool.md)
- [Polling for serial requests](polling.md)
- [Handing a gateway over to a new process](gateway-handover.md)
- [vhost-user-blk](vhost-user.md)
- [A VM with a vhost-user disk does not migrate](vhost-user-migration.md)
- [Growing a VM's NBD disk, and what real libvirt daemons showed](libvirt.md)
- [The Cinder and Nova drivers](openstack-drivers.md)

## Clones and backups

- [Clones: whiteouts, and a flatten that rewrites every layer](clones.md)
- [A boot storm of 500 clones](boot-storm.md)
- [Increments and rollback](increments-and-rollback.md)
- [Importing images that are not raw](image-formats.md)

## Security and operations

- [TLS and credentials](tls.md)
- [Bad input: fuzzers and limits](input-limits.md)
- [Audit of the documented limits](limits-audit.md)
- [Metrics and `top`](metrics.md)
- [Problems and log limits](problems.md)

## Testing

- [What the simulator checks, and when](simulator-checks.md)
- [Which test catches each planted bug](planted-bugs.md)
- [Which ordinary seeds catch a reverted fix](reverted-fixes.md)
- [A Spin model of the replication protocol](spin-model.md)
- [Why 130,000 seeds missed two wrong merges](repair-model.md)
- [Black-box checker](blackbox-checker.md)
- [The independent check of 0.6.0's promises](final-check.md)
- [The black-box checker's exemptions](blackbox-exemptions.md)
- [How the load generator verifies reads](bench-verifier.md)
- [Where the documents contradicted each other or the requirements](promises-against-documents.md)
- [The numbered bugs of 0.4.0](numbered-bugs.md)
- [Defects of 0.4.0 that unreleased work revealed](defects-from-unreleased-work.md)
- [The reproduction scripts of earlier bugs, run on 0.6.0](regression-cases.md)
- [Seed 44067025 destroyed a write's only copy](seed-damage-before-acknowledgement.md)
- [A failover beside an expelled server exceeds its bound (open)](seed-failover-beside-expelled-server.md)

## Measurements

- [Measurements against targets and earlier releases](targets-and-releases.md)
- [The I/O path of 0.6.0 against 0.5.0](io-path-results.md)
- [0.6.0 beside 0.5.0, the baseline and Ceph](final-comparison.md)
- [Measurements of earlier builds](earlier-measurements.md)
- [The failing seeds of 0.6.0](failing-seeds.md)
