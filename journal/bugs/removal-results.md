# The results of `server remove` misled

**Found by** an independent test of the operators' tools.

| symptom | cause | fix |
|---|---|---|
| After the removal of a server's last device, `status --wait` returned with "3 of 4 up". | A server without devices was counted. | It is no longer counted. |
| `server remove --no-wait` expelled the server, exited with 1, and did not mention the expulsion. | The copy met a damaged block, and the repeated request was refused. | The refusal says that the server is expelled. It stays an error, because that server may hold the block's last copy. |
| The removal of a dead, draining server with an only copy waited without end. | A drain skipped the guard. | The guard applies to every device that is down. |

**Cost.** None.

**Tests.** `RecoveredStateTest.ServerWhoseLastDeviceWasRemovedIsNotCounted` and `LossAcceptanceTest.RemovalOf...`.
