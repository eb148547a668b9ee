# gateway-6: after a network outage, `disk detach --if-unused` took the disk from an idle VM

**Found by** an independent tester (a model) of the gateway.

**Symptom.** The command succeeded beside an idle VM over TCP, once the network had been down for 90 s.

**Cause.** The gateway's TCP keepalive ended the connection. That counted as a close by the client, which removes [its record](clients-3-if-unused-detaches-idle-vm.md).

**Fix.** A stream that ends with an error other than an end of file or a reset keeps the record, unless the client has sent `NBD_CMD_DISC`.

**Cost.** The disk of a host that has died counts as in use. A plain `disk detach` still takes it.

**Test.** `KeepaliveTimeoutIsNoCloseByTheClient`.
