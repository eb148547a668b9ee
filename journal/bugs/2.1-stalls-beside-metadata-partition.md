# 2.1 (T7): stalls of a shared disk and of a snapshot beside a metadata partition

Found by the simulator, in three of 123,100 seeds at dd52197. Later changes shift every schedule, so the cases are now scenarios.
The third seed, 22451132, has the cause of [H6](h6-owner-change-during-sync.md), as [unreleased work](../defects-from-unreleased-work.md) found.

| seed | symptom and cause | fix | test |
|---|---|---|---|
| 22096001 | One of three sharing gateways never got the disk. The global state holds one successor, and the other two always asked first. | `SuccessorQueue` admits the requests in the order of their first arrival. | `SharedDiskTest.GatewayWithTheSlowestPathToTheLeaderGetsItsTurn` |
| 22292172 | A snapshot of a disk without an owner could not be read. The cut server was bypassed, and no relay brought it back. | The reading gateway connects to it, and it registers through [a tunnel](h17-restart-without-leader.md). | `TunnelTest.SnapshotWithoutOwnerIsReadAfterTheOtherDeviceHangs` |

The queue is in the leader's memory, so an election resets the order. A waiter that has died delays the next by the lifetime of its request.
Disks with two attachments bypass the queue.
