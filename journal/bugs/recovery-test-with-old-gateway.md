# A test of recovery failed now and then, beside a gateway of 0.3.0

**Found by** a CI run on a loaded machine.

**Symptom.** In `test_devices_of_0_3_0_without_a_common_term_need_accepted_data_loss`, the recovered cluster refused its old gateway.

**Cause.** Devices of 0.3.0 record no attachment. As documented, only a gateway that is connected or has an attachment holds the feature level back, so
the test depended on the gateway reconnecting before the level rose.

**Fix.** That test, and two others with the same race, upgrade the gateway before the recovery. Their assertions are unchanged.

**Another race.** `replace_dead_device` in `test_systemd.py`, which CI skips, waited for any problem that names the device. It once matched
`device_slow`, and `server remove --device` then rightly refused. It now waits for `device_down`.
