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

The first start after `metadata recover` on the same host stays proven, since the operator has just chosen that directory. The devices that a recovery has abandoned are not awaited.

**Rejected.** Recording a machine ID, so that only a moved member waits. Cloned machines and containers share or lack one, and the copy would then pass as a reboot.

**Cost.** These cases now wait for a missing node or for `server trust`, while disks with running owners continue:

- A metadata server's process restarts while another is down, or a sole one's restarts, and two storage servers are missing.
- The same with one storage server missing, and the gateway of an attached disk down or rebooted. A sole member with three storage servers needs no gateway.

After any restart, commands wait for about one heartbeat.

**Tests.** The three `StateProofTest` cases with `AnotherMachine` or `KilledProcesses` in their names.
