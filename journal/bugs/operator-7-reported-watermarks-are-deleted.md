# operator-7: a restarted gateway deleted the watermarks that it had reported

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A gateway restarted, and gave its predecessor's watermarks to the leader, or to an empty cluster. The metadata was lost, and `metadata recover` served an old image of the attached disk.

**Cause.** As in [witness-4b](witness-4b-detached-disk-has-no-witness.md), only the lost state had them.

**Fix.** The gateway retains them too. That first left three gaps:

- After a clean stop and a reboot, it did not know their installation. `final-update` now names it.
- A gateway with unreported watermarks never registered with a recovery, so its retained ones were not read. The recovery now accepts those reports from a gateway of 0.7.0.
- The term of an empty cluster counted as a lost one, and stopped the recovery. A gateway now names the installation of its last update.

**Cost.** None.

**Tests.** The cases of `LoneWriteTest` that begin with `Gateway`, and `test_gateway_reveals_an_image_after_a_clean_stop_and_a_reboot`.
