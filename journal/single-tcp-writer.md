# One writer over TCP

The gateway drops the writes of a closed connection by asking the client's kernel whether it is open. Behind a
proxy, the proxy's kernel answers. A client could close, reconnect and have a write acknowledged, and the proxy
could then deliver an older write to the same block. NBD has no message that a client must answer, so there is no
end-to-end proof.

| rule | verdict |
|---|---|
| A new connection closes the older ones. | No: `nbdinfo` would disconnect a running VM. |
| A write supersedes every other connection. | No: the destination of a live migration connects while the source still writes. |
| The first write of a connection supersedes the older ones. | Chosen. A client that reconnects is always newer than its abandoned connection. |

The previous writer is closed at once, which also discards its stalled writes. An older reader may go on reading.

Several writers need `nbd_multi_conn`. It is a setting of the gateway and not of the attachment, for two reasons.
A proxy belongs to the gateway's network. And an attachment's option would need feature level 3, so clients with
several connections would have failed between their gateway's upgrade and the end of the cluster's.

This rule missed unix sockets, later reads and other gateways. [W63](bugs/w63-proxy-delivers-abandoned-write.md) covers them.
