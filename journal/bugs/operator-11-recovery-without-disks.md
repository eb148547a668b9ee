# operator-11: a recovery that found no disk awaited no gateway

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A server returned from an image from before the only disk, and its peer had been down. `metadata recover` reported 0 disks, without a warning.

**Cause.** The fix of [witness-4a](witness-4a-image-without-disk.md) still asked the images whether any disk existed.

**Fix.** That condition is removed.

**Cost.** A cluster without disks also needs its gateways for a recovery after a restart, or `--accept-data-loss`.

**Test.** `RecoveryWaitsForTheGatewayIfNoDeviceHasADisk`.
