# TLS and credentials

## Problem

Every connection needs mutual authentication and encryption, on the data path too, where the budget
is about 40 µs of CPU per 4 KiB operation. The kernel has no kTLS. A gateway shares its host with
guests, so it must be assumed to send anything.

## The stream

`TlsStream` wraps a `Stream`. Writes collect in a record, which is encrypted when full and at the end
of the loop iteration, so a header and its payload, or many requests, share one.

`build/tls_cost`, three runs on a 32-core AMD EPYC VM with a load average of 22, OpenSSL 3.0.22. One
thread runs both ends over a unix socket, so each figure is the CPU time of both. An exchange is a
4,176-byte request and an 80-byte reply.

| | plain | TLS |
|---|---|---|
| exchange at depth 1 | 12.2, 11.6, 11.3 µs | 21.5, 21.5, 21.0 µs |
| exchange at depth 4 | 3.5, 2.9, 3.1 µs | 10.0, 7.9, 8.6 µs |
| exchange at depth 32 | 1.4, 1.1, 1.5 µs | 6.7, 3.9, 6.1 µs |
| new connection | 41, 31, 36 µs | 1,718, 1,746, 1,521 µs |
| heap of an idle connection | 1.7 kB | 40.5 kB |

`openssl speed` gives 3.6 GB/s for AES-128-GCM, so encrypting and decrypting 4 KiB costs at least
2.3 µs. TLS adds 2.9 to 5.3 µs at depth 32, and 9.3 to 9.9 µs at depth 1, where each message is a
record of its own. A 60/40 mix has 1.4 exchanges per operation, which predicts 4 to 7 µs.

The whole system, before (58babdd) and after, alternately: three servers on prewritten files, and
`petal bench --gateway gateway-0 --disks 8 --depth 32 --working-set 16M --duration 4s --warmup 0s`.
The CPU time of the gateway and the servers, set-up included, was 43, 45 and 46 µs per operation
before, and 62, 46 and 54 µs after. Other work shared the machine (load average 30) and IOPS varied
from 24,000 to 64,000, so this agrees with the prediction but is no more exact. Depth-1 runs were
too noisy to show a difference.

### Our own record layer

The figures above are for OpenSSL's record layer, which was the first version. At 256 requests in flight
libcrypto and libssl were 12% of the servers' profile and 15% of the gateway's, and most of `malloc` and
`strcmp` was theirs too: OpenSSL 3.0 looks parameters up by name for each record, and has no VAES code.

| option | outcome |
|---|---|
| kernel TLS | The kernel lacks it. |
| an OpenSSL provider around intel-ipsec-mb | Not built. It is as much code, and keeps the cost per record and 39 kB per connection. |
| **records framed by `RecordCipher`, on secrets from OpenSSL's key log callback** | Chosen. The wire format is unchanged. |

`build/tls_cost`, three alternating runs on one core, what TLS adds:

| | OpenSSL's records | ours, with VAES |
|---|---|---|
| exchange at depth 1 (µs) | 6.9, 6.3, 6.1 | 2.8, 1.1, 2.1 |
| exchange at depth 32 (µs) | 3.1, 2.9, 2.9 | 0.6, 0.8, 0.7 |
| new connection (µs) | 1,084, 1,107, 1,113 | 1,298, 1,218, 1,274 |
| idle connection (kB) | 38.8 | 5.6 |

The whole system, with fio at 60/40 and depth 256, four gateway threads and three alternating runs on an
idle machine, went from 61, 72 and 72 µs of CPU per operation to 65, 64 and 63. With one thread it went
from 43, 49 and 46 to 38, 43 and 44. The two parts of the change were not measured apart.

It is security-critical, so the tests put OpenSSL's record layer at the other end, with key updates in
both directions, padding and a reduced record size; the NBD tests add GnuTLS.

### Not built

- A switch that turns TLS off. The benchmark and the earlier commit give its cost without one.
- Session resumption. It brings lifetimes, and so the wall clock, and does not help a first contact.

## Handshakes

A handshake costs about 1.7 ms over both ends, far more than its few elliptic-curve operations
suggest. A new leader that 1,000 servers contact at once thus has about a second of work. The
listener starts at most four handshakes a millisecond, so that Paxos messages pass between them, and
drops waiting connections whose peer has timed out. This rule follows from the cost above; it has
not been measured with 1,000 servers.

Wrong guess: `SSL_want_read` was taken to mean "no error". After a fatal alert during the handshake
it is still true, so the server never reported the close. The error queue is now checked first.

## Idle connections

Connections without a hello counted toward a listener's 16,384, and a full listener closed the new
one. With 18,000 idle connections from two other addresses, reopened when closed, 19 of 40 runs of
`petal --timeout 1 status` failed, and the others took 0.5 to 1.1 s. A first attempt from one address
hardly reproduced it, because the client's search for a free port was slower than the timeout.

Closing the oldest handshake, as the NBD server does, was rejected on paper: a peer that reopens each
closed connection would fill the queue in front of the handshake limiter instead. Both that queue and
the handshakes are now kept by remote address (`HostQueues`). With the same load, 40 of 40 runs succeeded
in 0.03 to 0.12 s, although the peer now opened about 15,000 connections a second instead of 3,400.

## Authorization

The hello stays, as a claim that is checked against the certificate, because an administrator acts
as a gateway in `petal bench` and a metadata server's name is its address. Simulated sockets carry
an identity, so the same checks run in the simulator.

A review of what a gateway can send found five gaps, each now a scenario in
`authorization_test.cc`:

| gap | fix |
|---|---|
| A forwarded segment view could name any owner. | Views carry an HMAC. |
| A snapshot attachment allowed reading every live layer, the writable disk included. | Readers are listed per layer. |
| A write could name a snapshot's layer. | Replicas know the lowest writable layer. |
| A gateway that registered with another's instance could release that one's disk. | Instances are unique across gateways. |
| A stale-epoch reply gave any gateway any view. | Others get the result without the view. |

A signature costs 0.74 to 0.81 µs, or 0.3 s of the leader's time for 400,000 views at a cold start.
A storage server verifies only views ahead of its own updates: 8,527 in 300 simulator seeds, all
authentic. Dropping forwarded views would have been simpler, but a failover would then stall if the
leader died between telling the gateway and telling a server. Each revocation replaces the key.

## The cost before 0.3.0

`build/tls_cost` measures both ends of a connection together. These are three runs on an AMD EPYC VM with VAES, from
before 0.3.0.

| | added by TLS |
|---|---|
| 4 KiB request and its reply, 32 in flight | 0.6 to 0.8 µs of CPU time |
| the same, one in flight | 1.1 to 2.8 µs |
| new connection | 1.2 to 1.3 ms |
| idle connection | 5.6 kB |
