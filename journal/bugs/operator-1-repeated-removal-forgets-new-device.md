# A repeated device removal made the server forget a newer drive

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `server remove --device` with a request ID, `add-device` at the same path and a repetition, the next restart did not open the new drive.

**Cause.** The leader told the server to release the path also when the removal was a repetition.

**Fix.** It releases no path that a device in use has. It costs nothing.

**Test.** `test_device_removal_keeps_a_newer_device` in `test_request_ids.py`.
