# H30: `server remove --device` never returned for a path that is not UTF-8

**Found by.** An independent test of the leader.

**Symptom.** The command repeated its request without end. `disk create --ring-of` timed out with pages of
protobuf errors.

**Cause.** The leader closes the connection at a request that it cannot parse, and `RemoveServer` took every
timeout for copying.

**Fix.** `CallAdminBlocking` refuses any request that cannot be parsed. The removal of a device, which waits
for no copying, is one request with the usual timeout.

**Cost.** None.

**Tests.** `test_argument_that_is_not_utf8_is_refused` in `test_command_results.py`.
