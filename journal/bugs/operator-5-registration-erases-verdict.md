# operator-5: a recovery served an image that the leader had refuted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A server returned from an image and registered, and the disk waited. The metadata was then lost. `metadata recover` awaited no gateway, and served old data.

**Cause.** A registration erased the device's earlier boots, and with them both the verdict and the sign of a restart. No backup had the verdict for up to 10 minutes.

**Fix.** The device keeps the incarnation of its last rollback, whether its host or the leader found it. A recovery counts it as missing unless its state has that verdict, and a verdict starts a backup.
A device counts as restarted until every replica has been admitted again, so the gateways are awaited.

**Cost.** A recovery without any backup needs `--accept-data-loss` if a device has ever been rolled back.

**Tests.** `LoneWriteTest.DeviceKeepsTheVerdictOfItsHostAfterItsRegistration` and `RecoveryWaitsForTheGatewayAfterAnImageHasRegistered`.
