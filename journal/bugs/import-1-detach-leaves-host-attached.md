# A Cinder detach succeeded and left its host attached

**Found by** an independent tester (a model) of the fixes to the Cinder driver.

**Symptom.** With a second, reserved attachment, `os-initialize_connection` and then the deletion of the first attachment left the host writing. That was a regression of
the fix for a late `terminate_connection`. In 0.6.0 too, `attachment_update` with another host left the earlier host attached for good.

**Cause.** The driver stored a connector in the only unconnected row, guessing that the call was for it. In the second case Cinder overwrote the earlier host's connector.

**Fix.** The driver guesses no row: its next call waits until Cinder has stored the connector. It refuses a second host unless there is an unconnected attachment for it.

**Cost.** An attachment cannot be moved to another host; Nova creates a new one.

**Test.** `test_no_host_stays_attached_after_its_attachment` in `test_openstack_faults.py`.
