# 4.2: a server that was cut from the metadata servers kept a deleted disk's data

Found by the black-box checker: 243 writes got `ENOSPC` after the disk that filled the devices was deleted.

- **Cause:** only a map update tells a server of a deletion, and the owner relayed none.
- **Fix:** the server gets its updates through [a tunnel](h17-restart-without-leader.md). One that no gateway is connected to
  keeps the data until a gateway connects, which it does before it writes there.
- **Cost:** that of tunnels.
- **Test:** `TunnelTest.PartitionedServerFreesTheSpaceOfADeletedDisk`.
