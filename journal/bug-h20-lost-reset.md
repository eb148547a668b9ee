# H20: QEMU waited for good after a remote gateway's host restarted

**Found by** an independent tester (a model) of NBD.

**Symptom.** The gateway died while its reset was dropped. QEMU waited for a reply on a socket without a timer.

**Cause.** The printed options had no TCP keepalive, and QEMU's NBD client has no request timeout.

**Fix.** `--format qemu` and `--format libvirt` print `server.keep-alive=on` for TCP.

**Left.** QEMU 7.2 cannot set the interval, so the host's `net.ipv4.tcp_keepalive_time` applies: two hours unless it is
lowered. The restarted gateway knows nothing of the old connection, so it cannot end it.

**Test.** `test_printed_options_enable_tcp_keepalive`.
