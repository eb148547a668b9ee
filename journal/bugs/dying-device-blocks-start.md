# One slow device kept a restarted server's other devices down

**Found by** an independent test of the operators' tools and devices.

**Symptom.** Each read of one device took 3 s. The healthy devices of its thread were still down 151 s after the start.

**Cause.** `WaitForStore` gave up only after one silence of five times `device_timeout`.

**Fix.** On a server with several devices, silences above `device_timeout` may total four times that limit. Such a device would be offline once open, too.
A first version allowed 10 s and counted failed reads; an independent test showed that one slow bad log sector then kept a recoverable store from opening.

**Cost.** If the device recovers, the server needs a restart to use it.

**Test.** `test_slow_device_delays_no_other_thread_for_long[1]`.
