# H20: QEMU waited for good after a remote gateway's host restarted

**Found by** an independent test of NBD.

**Symptom.** The gateway died while its reset was dropped. QEMU waited for a reply on a socket without a timer.

**Cause.** The printed options had no TCP keepalive, and QEMU's NBD client has no request timeout.

**Fix.** `--format qemu` and `--format libvirt` print `server.keep-alive=on` for TCP.

That was not enough: QEMU 7.2 cannot set the interval, and the host's default is two hours. So the gateway also lists its TCP
connections in `state_directory`. For each one that its kernel no longer has, `ConnectionResetter` connects between the same two ports.
The client's kernel answers that SYN with an ACK, and gets a valid RST. This needs no privilege, and also covers a connection that the
gateway's own keepalive dropped in a long partition.

An independent test found that a probe behind a firewall stayed open, and took a new connection from the same port. Probes now last 100 ms, and drop SYNs.

**Open.** A firewall that drops the SYN leaves QEMU waiting for its keepalive. A valid RST needs the sequence number, which only the client's kernel still has, and
any packet but a SYN needs a raw socket. The expected failure is `test_client_behind_a_firewall_is_reset_too`.

**Cost.** One thread in a gateway with TLS, one file write for each change of its connections, and one SYN after each ordinary close.

**Tests.** `test_restarted_gateway_resets_a_client_that_missed_its_end`, `test_unanswered_probe_takes_no_new_connection_from_its_port`,
`test_printed_options_enable_tcp_keepalive`.
