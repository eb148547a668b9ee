# Journal

Each file records one design decision: the problem, the options and what failed. [bugs/](bugs/) has a file for
each defect. An *independent* test or review is one by a language model that did not write the code in question.

- [1 MiB requests and backup scans](large-requests.md)
- [A Spin model of the replication protocol](spin-model.md)
- [A VM with a vhost-user disk does not migrate](vhost-user-migration.md)
- [A boot storm of 500 clones](boot-storm.md)
- [A bypass without a seal](planned-bypass.md)
- [A damaged write that may be unacknowledged](damaged-tails.md)
- [A failover beside an expelled server exceeds its bound (open)](seed-failover-beside-expelled-server.md)
- [A segment is a log, not a set of versioned blocks](replication-log.md)
- [Acknowledging a write after one device round](one-round-commit.md)
- [An endpoint for each attachment](attachment-endpoints.md)
- [Applying partial blocks on the servers](partial-blocks.md)
- [Audit of the documented limits](limits-audit.md)
- [Bad input: fuzzers and limits](input-limits.md)
- [Baseline](baseline.md)
- [Black-box checker](blackbox-checker.md)
- [Block store: a dense log with checkpoints inside it](block-store.md)
- [Bypassing a late server early](early-bypass.md)
- [Changing devices online, and maintenance](online-device-changes.md)
- [Changing tens of thousands of segments at once](bulk-changes.md)
- [The fleet run of 0.6.0](fleet.md)
- [The Cinder and Nova drivers](openstack-drivers.md)
- [Clones: whiteouts, and a flatten that rewrites every layer](clones.md)
- [Copies that consist of several replicas](joint-copies.md)
- [Data-block space: a reserve for one server](space-reserve.md)
- [Defects of 0.4.0 that unreleased work revealed](defects-from-unreleased-work.md)
- [Design review](design-review.md)
- [Detecting failures](failure-detection.md)
- [Failover and repair with three copies](three-copy-failover.md)
- [Failover in batches, on several threads](batched-failover.md)
- [What limits the leader at 30,000 disks](leader-profile.md)
- [Fair queueing between disks](fair-queueing.md)
- [Gateway threads](gateway-threads.md)
- [Growing a VM's NBD disk, and what real libvirt daemons showed](libvirt.md)
- [Handing a gateway over to a new process](gateway-handover.md)
- [Handshake storms](handshake-storms.md)
- [How long a running server stays out of its write sets](rejoin-delay.md)
- [How much of a device repair may take](repair-budget.md)
- [How the load generator verifies reads](bench-verifier.md)
- [Importing images that are not raw](image-formats.md)
- [Increments and rollback](increments-and-rollback.md)
- [Keeping the last intact copy of a block](last-intact-copy.md)
- [Latency during re-mirroring](remirroring.md)
- [Log damage that parity misses is a device failure](log-damage-is-a-device-failure.md)
- [Making the usable capacity true](true-usable-capacity.md)
- [Measurements against targets and earlier releases](targets-and-releases.md)
- [Metadata space: one resource instead of two](metadata-space.md)
- [Metrics and `top`](metrics.md)
- [Old device images](old-device-images.md)
- [One copy only on the last reachable server](sole-copy-rule.md)
- [One disk beyond one thread](worker-pool.md)
- [One routing layer that tries its routes in parallel](parallel-routes.md)
- [One writer over TCP](single-tcp-writer.md)
- [Paging the block index](index-paging.md)
- [Paxos with members that lose their storage](paxos.md)
- [Placement: shared ring templates, moved one position at a time](placement.md)
- [Polling for serial requests](polling.md)
- [Problems and log limits](problems.md)
- [Proving the global state after a reboot](state-proof.md)
- [Clean stops of metadata servers and gateways](clean-stops.md)
- [The reproduction scripts of earlier bugs, run on 0.6.0](regression-cases.md)
- [Recoveries that refuse instead of guessing](recovery-without-guesses.md)
- [Recovering the global state](metadata-recovery.md)
- [Repairing 40 TB in an hour](wide-repair.md)
- [Requests that wait for one block](hot-blocks.md)
- [Resident memory of a growing index](index-memory.md)
- [Roofline of the I/O path](roofline.md)
- [Seed 44067025 destroyed a write's only copy](seed-damage-before-acknowledgement.md)
- [Shifting reads along the chain](read-shifting.md)
- [Sizing repair by feedback](repair-controller.md)
- [Stalls when neighbours pause in turn](short-pauses.md)
- [Starting beside a bad device](hung-devices.md)
- [Supervising a local cluster without a supervisor process](local-cluster.md)
- [TLS and credentials](tls.md)
- [The I/O path of 0.6.0 against 0.5.0](io-path-results.md)
- [The black-box checker's exemptions](blackbox-exemptions.md)
- [The device requests of a lone commit](block-store-commit.md)
- [The event loop and the NBD server](runtime.md)
- [The formulas behind the timers of 0.4.0](timer-formulas.md)
- [The leader at 1,000 servers](leader-scalability.md)
- [The numbered bugs of 0.4.0](numbered-bugs.md)
- [The oldest peer is 0.5.0](oldest-peer.md)
- [The scrub](scrub.md)
- [The stall at a server's return (goal missed)](stall-at-a-return.md)
- [Where a failover's stall goes, and a regression against 0.5.0](failover-trace.md)
- [Two processes under one name](duplicate-nodes.md)
- [Undoing the effects of random overwrites](defragmentation.md)
- [What broke at 240 and 1,000 servers](scale.md)
- [What the kernel alone costs](kernel-floor.md)
- [What the simulator checks, and when](simulator-checks.md)
- [The failing seeds of 0.6.0](failing-seeds.md)
- [When to start re-mirroring a server that is down](early-remirroring.md)
- [Where new blocks go on a full device](block-allocation.md)
- [Where the documents contradicted each other or the requirements](promises-against-documents.md)
- [Where the third copy goes](third-homes.md)
- [Who sends the second copy, and where a write goes](write-path-trade-offs.md)
- [Why 130,000 seeds missed two wrong merges](repair-model.md)
- [vhost-user-blk](vhost-user.md)
