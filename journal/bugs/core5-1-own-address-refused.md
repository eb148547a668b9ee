# core5-1: a server behind a tunnel was refused its own address

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A storage server reached the leader only through a tunnel. It restarted after a path was removed from `devices`, or the list was reordered, so that one port had none of its earlier devices.
The leader refused it until the partition ended, because "its address belongs to another storage server". If a segment's other server failed meanwhile, requests waited (P4).

**Cause.** The [check for a copied address](e3-duplicate-address.md) counted the stores at an address as another server's unless the request claimed one of them. Without a session there, it then required a direct connection from the leader.

**Fix.** An address without a session is free for the server that owns all of its stores, if the process has one of that server's registered stores (`process_store_uuids`) and has not been refused as a duplicate.
A session that answers still keeps its address, also against a process of the same name.

**What failed.** The first fix (7f0e78c7) required only the server's name, and recorded its cost as none. An independent tester (a model) of that fix showed a regression on real processes.
A second process had the name, credential and `address` of a running server, and a blank device at another path. It was admitted when a change of leader left the original without a session.
The original's device was removed, and reads waited until the second process was killed. The test of that fix, a server with only a blank drive, required this wrong behaviour, so it was replaced.
The tester also found an [older variant](cut-2-second-process-takes-address.md).

**Cost.** Two servers are still refused until the leader reaches them directly, because nothing tells them from a second process:
one that has only blank devices, at new paths; and one that has inherited the address of another whose stores are still recorded there, and changes all devices of that port.

**Tests.** `SharedAddressTest.ServerWhoseDeviceChangesPortsBehindAPartitionKeepsItsAddress` for the bug, and `NameAloneDoesNotTakeAnAddressWithoutASession` for the regression.
