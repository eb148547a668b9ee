# A restarted server found no tunnel through a gateway that used one itself (open)

**Found by** simulator seed 43004993 at `83ef8f5`.

**Symptom.** One of three servers is dead. The gateway and the second server are cut from the metadata servers, and the gateway's
tunnel runs through the third. The second server loses power and starts at once. It has not registered 6 s later, so a write waits.

**Cause.** Unknown. The same nested tunnel had opened within a second before the restart. No fix was tried, and there is no test.
