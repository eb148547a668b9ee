# witness-16: killed processes wait for a gateway that has no disk (open)

**Found by** an independent tester (a model) of [W70's fix](w70-moved-member-returns-as-intact.md#a-trusted-copy), which causes it. 0.6.0 serves.

**Symptom.** A cluster has two storage servers, and its only gateway runs on the machine of one, or [it has none](witness-19-proof-without-a-listed-gateway.md). Every process is killed, and that machine stays away. Commands wait until it returns, or for `server trust`.
With three metadata servers, one of them must stay away too. The promise that all but any one server suffice has no such exception.

**Cause.** With two storage servers, the proof needs a gateway whose machine has not rebooted in place of the missing server.

**The conflict.** Take a sole metadata server M, storage servers A and B, a detached disk, and a gateway on B's machine.

| step | promised to serve | must not serve (P2) |
|---|---|---|
| 1 | M and A are killed. | M and A are killed. |
| 2 | | M's directory is copied to another machine, and starts beside B. An operator runs `server trust`. |
| 3 | | The disk is attached, and written on B. |
| 4 | B's machine is lost. | B's machine is lost, and the copy stops. |
| 5 | M and A start on their machines. | M and A start on their machines. |

Steps 2 and 3 happen while M and A are down, so they can leave no evidence on either. At step 5 both have the same devices, host memory and messages in both histories, so they serve in both or in neither.
Only a refusal of step 2 or 3 could separate them. But there the copy and B have the same data as after a reboot of M's machine beside a lost A, for which `server trust` is the documented remedy.

**Tried.** `server trust` refused a member that is not matched while one of two storage servers is missing, and the proof needed no gateway. The promised case then served. Two things failed:

- A reboot beside a lost server had no remedy but `metadata recover --accept-data-loss` and `disk recover` (`TrustNeedsEveryRestartedMemberAndCoversOneStart` failed).
- That remedy is step 2 again. In the simulator, a disk was written after such a recovery on the other machine, and the original then served its old data.

So the attempt was dropped, and the wait stays.

**Rejected without an attempt.**

- A machine ID in the directory, so that only a moved member is refused. A cloned machine has the same ID, and a moved member still needs the recovery.
- A delay of the trust, so that a member that restarts within it needs no gateway. The promise has no time limit, and every trust would wait.

**Test.** The expected failure `TwoServerProofTest.KnownBugKilledProcessesWaitForAGatewayWithoutDisks` has the first history with three members, and `OriginalOfATrustedCopyWaitsForAWitness` the second.
