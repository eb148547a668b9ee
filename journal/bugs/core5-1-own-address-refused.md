# core5-1: a server behind a tunnel was refused its own address

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A storage server reached the leader only through a tunnel. It restarted after a path was removed from `devices`, or the list was reordered, so that one port had none of its earlier devices.
The leader refused it until the partition ended, because "its address belongs to another storage server". If a segment's other server failed meanwhile, requests waited (P4).

**Cause.** The [check for a copied address](e3-duplicate-address.md) counted the stores at an address as another server's unless the request claimed one of them. Without a session there, it then required a direct connection from the leader.

**Fix.** An address without a session is free for the server that owns all of its stores. A session that answers still keeps its address, also against a process of the same name.

**Cost.** None. The refusal remains for a server that has inherited the address of another whose stores are still recorded there, and that changes all devices of that port during a partition.

**Test.** `TunnelTest.ServerThatRestartsWithAnotherDriveBehindThePartitionKeepsItsAddress`.
