# witness-19: the original of a trusted copy served if its state listed no gateway

**Found by** an independent tester (a model) of the witnesses, as a lead from reading, and then shown in the simulator. It is a gap in [W70's fix](w70-moved-member-returns-as-intact.md#a-trusted-copy); 0.6.0 has it too.

**Symptom.** A cluster with two storage servers has a disk, but no gateway: none has started yet, or all have been forgotten. One server is down while an operator trusts a moved metadata server.
A new gateway writes the disk, and every node that knows of that fails or reboots. The member's original directory started beside the first server, and the disk read as zeros.

**Cause.** The proof needed a gateway in place of the missing server only if the state listed one. But the copy can register gateways that the original does not list, and library clients need none.

**Fix.** The proof needs a listed gateway in any case. `status` offers that remedy only if there is one.

**Cost.** The wait of [witness-16](witness-16-killed-processes-wait-for-a-gateway.md) also applies to a cluster without gateways. No guest runs in such a cluster.

**Test.** `ProofWithoutGatewaysTest.OriginalOfATrustedCopyWaitsForAWitness`.
