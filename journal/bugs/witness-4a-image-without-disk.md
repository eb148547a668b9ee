# witness-4a: a recovery served an image that predates its disk

**Found by** an independent tester (a model) of the witnesses. It is a variant of [W64](w64-recovery-without-gateway.md).

**Symptom.** A server acknowledged a write alone while its peer was paused, and returned from an image without any disk.
`metadata recover` succeeded while the gateway was stopped, and the peer served old data.

**Cause.** `ListWitnessGateways` took the disks from the inventories of the restarted stores, and so from the image itself.

**Fix.** If any store has restarted, the recovery waits for the gateways of every disk.

**Cost.** The restart of a server without data also makes a recovery need every known gateway, or `--accept-data-loss`.

**Test.** `RecoveryWitnessTest.RecoveryWaitsForTheGatewayIfAnImageHasNoDisk`.
