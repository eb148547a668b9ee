# H55: most releases of QEMU refused the `nbd-client` certificate

**Found by** an independent tester (a model), who read QEMU's source.

**Symptom.** QEMU up to 7.2.21 and 10.0.6 opens no disk over TLS. The tests used 7.2.22, which lacks the check.

**Cause.** Those releases refuse their own certificate if its key usage is critical and lacks `keyEncipherment`.

**Fix.** The key usage of an issued certificate is no longer critical. Adding `keyEncipherment` would be wrong for an elliptic curve key.

**Cost.** Credentials that 0.6.0 has issued for such a QEMU must be issued again.

**Test.** `test_nbd_over_tls` checks the extension, and runs QEMU 7.2 and 10.
