# H56: large reads got healthy servers bypassed as unreachable

**Found by** an independent tester (a model) of overload. A tester of the core later found the livelock (core-4).

**Symptom.** Under 1 MiB reads on slow devices, segments had one copy, and requests took 27 s. On devices of 200 IOPS, one read of 16 MiB never finished.

**Cause.** A server stops reading a connection with over 8 MiB of pending requests, pings included. The gateway took the silence for a broken path. It replaced
the connection and sent its reads again, behind those of the old one, so the new connection fell silent too.

**Fix.** While it does not read a connection, the server sends a keepalive every 8 ms, as often as a waiting gateway would ping it. That is a response that
matches no call, which gateways of every release ignore.

**What failed.** With unconditional keepalives, the requests of a hung device blocked the connection for ever (`test_hung_devices.py`). They now stop while a
request of the connection waits for a device that is offline, so that the gateway opens another one. They also hid a slow device, so
[reads no longer stop the connection](core3-1-slow-drive-stalls-healthy-drives.md), and only writes cause keepalives.

**Cost.** 125 frames a second on each such connection. If a device hangs with 8 MiB of one connection's writes, that connection's other requests wait for `device_timeout`.

**Tests.** `OverloadTest.LargeReadsMakeNoHealthyServerUnreachable`, which was an expected failure, and `HardDiskOverloadTest.LargeReadOfScatteredBlocksFinishes`.
