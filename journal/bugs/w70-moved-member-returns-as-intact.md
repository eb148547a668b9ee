# W70: a member that had run on another machine returned as intact

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** A copy of a stopped metadata server ran on a second machine, and helped to bypass a storage server. Every node that knew of that then failed or rebooted.
The original started on its first machine, formed a proven majority with a member that had been down, and served old data.

**Cause.** The first machine's memory matched the directory, and that made the member intact. But host memory shows only what ran on that host.

**Fix.** Every restart puts a member in doubt. The running nodes of that history have the same bytes as after a plain crash, so the
crash must wait too, unless a node that would know answers. A copy has no host memory, so its leader was unproven. It could change only the
disks of running owners, until all storage servers but one had followed it. So a majority that matches its hosts now also needs those servers and the owners.

A restarted gateway counts as an owner if its instance lock shows that its machine has not rebooted, since its last update is then the newest that it has seen.
That keeps the case of killed processes without an operator, also if one metadata server and one storage server stay away.

A second round of testing found two faults in that rule:

- A killed `disk import` owned a disk and never returned, so the whole cluster waited for an operator. Library clients are no longer awaited.
  In exchange, a leader that may be a copy changes no config of their disks. `status` names the missing owners.
- Storage servers that had followed the copy kept no trace of it, since a term enters the history only with its first command. With two servers,
  the copy could then attach a disk and write it on one of them. Two servers now record a new epoch before they prove a state without a matched majority.

The first start after `metadata recover` on the same host stays proven, since the operator has just chosen that directory. The devices that a recovery has abandoned are not awaited.

**Rejected.** Recording a machine ID, so that only a moved member waits. Cloned machines and containers share or lack one, and the copy would then pass as a reboot.

**Cost.** These cases now wait for a missing node or for `server trust`, while disks with running owners continue, except as listed below:

- A metadata server's process restarts while another is down, or a sole one's restarts, and two storage servers are missing.
- The same with one storage server missing, and the gateway of an attached disk down or rebooted. A sole member with three storage servers needs no gateway.

While a rebooted member leaves the state unproven, a library client's requests wait if they need a bypass.

After any restart, commands wait for about one heartbeat.

**Tests.** The three `StateProofTest` cases with `AnotherMachine` or `KilledProcesses` in their names, `KilledLibraryClientIsNotAwaited`,
`StatusNamesAMissingOwner` and `TwoServerProofTest`.

## A trusted copy

Of two storage servers, one is down while an operator trusts the moved member. The copy then writes, on the other server, a disk that was detached. That server and every other node that knows of it fail or reboot.
The original proved its state with the first server, and served old data. No returning node has a trace, so this equals a restart without that server.

The first fix let a group with two storage servers wait for both, or for every member. An independent tester (a model) showed that this breaks a [promised case](../../docs/promises.md#old-images) if one machine runs both roles.
But in the promised case no machine has rebooted, and every gateway that was connected to the copy [has a new epoch](witness-12-idle-gateway-proves-old-state.md), even without disks. So with two storage servers, a matched majority now also needs one
gateway whose machine has not rebooted. An unproven leader registers no other, which would then pass for one. The rule is the same for a sole member, where the bug had been open (`OriginalOfATrustedCopyWaitsForAWitness`).

**Cost.** After a member's restart, commands wait if one of two storage servers is missing, a member of a group is too, and every listed gateway is down or has rebooted.

**Still open** if one gateway was stopped or cut off from the trust on, and is the only one to return without a reboot. `KnownBugTrustOnAnotherMachineLeavesNoWitness` and `KilledProcessesServeADetachedDiskWithoutAnIdleGateway`
end with the same data on the running nodes, and the second is promised: the machine that stays away may run an idle gateway. Waiting for every gateway would break it.
Refusing the trust [was tried](witness-16-killed-processes-wait-for-a-gateway.md): it leaves a lost server only `metadata recover`, which forks the history in the same way. Erase the original directory of a member that has moved.

## The waits of a restarted sole member

Two are removed:

- With two storage servers, a matched sole member registers a restarted gateway whose machine has not rebooted, before any storage server. A copy can have moved that gateway's disks only after a proof,
  which both servers have recorded, so the first one to register halts the original (`RestartedGatewayRegistersBeforeAnyStorageServer`, `StoreRefutesTheOriginalAfterTheGatewayHasRegistered`).
- A rolled-back device counts for a matched leader if its host remembers its last update, and no gateway has shown it a later epoch (`HostsOfRolledBackStoresProveAMatchedMember`, `HostOfARolledBackStoreRevealsABypassByACopy`).
  The second condition has no test.

Two cannot be removed safely:

- One of two storage servers is missing, or has a hung drive, and the gateway's machine has rebooted. A rebooted member bypasses a dead server for a running guest, and it cannot tell itself from a copy.
  After such a bypass by a copy, the original and the bypassed server have exactly the bytes of this case. Serving here would require stalling that guest instead, which is worse. It would not even suffice, since an operator then trusts the copy.
  `OriginalWaitsForARebootedOwnerAfterABypassByACopy` has that history. The reproductions of W73 meet this wait, which no promise excludes, and pass after a `server trust` of the metadata server alone.
- Only one of three or more storage servers is up, and the owner runs (`KnownBugRunningOwnerWaitsForASecondStorageServer`). A copy may have been proven by the other two, while that owner and server were cut off, and may have given
  the disk to another gateway. The original, the owner and the server are then in the same state as after a plain crash, and a bypass would serve old data. No promise covers two missing servers, so both wait.

Another wait concerned every group:

- A gateway started more than 16 times while it could not register. Its instance lock then no longer listed the registered instance, so it counted as rebooted.
  That is fixed, at no cost: the lock marks the last registered instance, and keeps it. The test is `test_gateway_restart_loop_keeps_the_proof`.
